// Sends structs whose padding differs in each process, as records or as replies. Its commits could be journals.
#define _POSIX_C_SOURCE 200809L
#include <unistd.h>

#include "expect.h"

struct payment {
    uint32_t account;
    double amount;
};

// It is large, so that a journal is the cheaper way to commit.
HF_TYPE(
    progress, struct {
        uint64_t step;
        double totals[20000];
    });
static progress state;

static int ignore(void* context, size_t count, const void* data, const uint32_t* marks) {
    (void)context, (void)count, (void)data, (void)marks;
    return 0;
}

int main(int words, char** word) {
    const bool replies = words > 1 && strcmp(word[1], "replies") == 0;
    hf_world* world;
    OK(hf_join("stray padding", 13, &world));
    OK(HF_DESCRIBE(world, progress));
    OK(hf_name_region(world, "state", "progress"));
    if (hf_is_resumed(world)) OK(hf_restore(world, "state", 0, &state, sizeof state));
    while (state.step < 6) {
        struct payment payment, answer;
        memset(&payment, getpid(), sizeof payment);
        payment.account = 7, payment.amount = 0.5;
        const uint32_t hash = hf_hash_for_rank(1 - hf_rank(world), 2);
        hf_records records = {
            .count = 1, .hashes = &hash, .data = &payment, .width = sizeof payment, .type = "payment"};
        if (replies) records.width = sizeof payment.account, records.type = "uint32_t";
        hf_route* route;
        OK(hf_open_round(world, &records, false, ignore, NULL, &route));
        if (replies) OK(hf_backward(world, route, HF_U8, sizeof payment, &payment, 1, &answer, 1));
        hf_route_free(route);
        state.step++;
        for (size_t at = 0; at < 20000; at++) state.totals[at] += payment.amount;
        const hf_region region = {"state", &state, sizeof state, HF_REWRITTEN};
        OK(hf_safe_point(world, &region, 1, NULL, NULL));
    }
    return hf_finish(world);
}
