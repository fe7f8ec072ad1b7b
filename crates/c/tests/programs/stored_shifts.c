// Shift rounds of more records than a pass takes. With STOP set, it fails after its third.
#define _POSIX_C_SOURCE 200809L
#include <unistd.h>

#include "expect.h"

enum { RECORDS = 70000, ROUNDS = 5 };

static int tally(void* total, size_t count, const void* data, const uint32_t* marks) {
    (void)data, (void)marks;
    *(uint64_t*)total += count;
    return 0;
}

int main(void) {
    static uint32_t hashes[RECORDS];
    // The rounds that are done, the records that have come, and enough besides that a journal is the cheaper cut.
    static uint64_t state[256];
    const hf_region region = {"state", state, sizeof state, HF_REWRITTEN};
    hf_world* world;
    OK(hf_join("shifts", 6, &world));
    OK(hf_name_region(world, "state", "uint64_t"));
    if (hf_is_resumed(world)) OK(hf_restore(world, "state", 0, state, sizeof state));
    const int rounds_of_the_image = (int)state[0];
    for (size_t at = 0; at < RECORDS; at++) hashes[at] = hf_hash_for_rank(1 - hf_rank(world), 2);
    while (state[0] < ROUNDS) {
        const hf_records records = {.count = RECORDS, .hashes = hashes, .data = "", .width = 0, .type = "nothing"};
        OK(hf_shift_round(world, &records, 1u << 31, tally, &state[1], NULL));
        state[0]++;
        OK(hf_safe_point(world, &region, 1, NULL, NULL));
        if (state[0] == 3 && getenv("STOP")) return sleep(2), 1;
    }
    if (hf_rank(world) == 0) printf("%d %d\n", rounds_of_the_image, (int)state[1]);
    return hf_finish(world);
}
