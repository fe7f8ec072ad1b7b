// A solver with its own safe points fills a shelf with 48 MB a rank, reads it both ways, and rewrites its second half.
#include "expect.h"

enum { ARRAYS = 200, MOST = 60000 };

static hf_world* world;
static hf_shelf* shelf;
static uint64_t values[MOST];

static size_t fill(uint64_t number, uint64_t pass) {
    const size_t count = number % 50 == 7 ? 0 : (number * 7919 + pass) % MOST;
    for (size_t at = 0; at < count; at++) values[at] = ((at * 1000 + number) * 10 + pass) * 100 + hf_rank(world);
    return count;
}

static uint64_t sum_of(size_t number) {
    size_t count;
    uint64_t sum = 0;
    OK(hf_shelf_count(world, shelf, number, &count));
    OK(hf_shelf_read(world, shelf, number, values, count));
    for (size_t at = 0; at < count; at++) sum = 31 * sum + values[at];
    return sum;
}

static void misuse(void) {
    hf_shelf* other;
    REFUSED(hf_shelf_new(world, 99, &other), "not an hf_type");
    OK(hf_shelf_new(world, HF_F32, &other));
    REFUSED(hf_shelf_append(world, other, NULL, 1), "`data` is NULL");
    REFUSED(hf_shelf_append(world, NULL, values, 1), "`shelf` is NULL");
    OK(hf_shelf_append(world, other, values, 3));
    REFUSED(hf_shelf_read(world, other, 1, values, 3), "no array 1, since it has only 1");
    REFUSED(hf_shelf_read(world, other, 0, values, 2), "has 3 elements, not 2");
    REFUSED(hf_shelf_truncate(world, other, 2), "cannot keep 2 arrays");
    const hf_region twice[] = {{"one", other, 0, HF_SHELF}, {"two", other, 0, HF_SHELF}};
    REFUSED(hf_safe_point(world, twice, 2, NULL, NULL), "under two names");
    if (hf_is_resumed(world)) {
        REFUSED(hf_shelf_restore(world, "bulk", other), "with elements of u64, and cannot come back with f32");
        REFUSED(hf_shelf_restore(world, "bluk", other), "never saved");
        REFUSED(hf_shelf_restore(world, "bulk", shelf), "restored twice");
    }
    hf_shelf_free(other);
}

int main(void) {
    uint64_t state[2] = {0, 0}, *turn = &state[0], *digest = &state[1];
    OK(hf_join("shelving", 8, &world));
    OK(hf_shelf_new(world, HF_U64, &shelf));
    OK(hf_shelf_restore(world, "bulk", shelf));
    if (hf_is_resumed(world)) OK(hf_restore_array(world, "state", HF_U64, 0, state, 2));
    misuse();

    const hf_region regions[] = {{"state", state, sizeof state, HF_ARRAY_OF(HF_U64)}, {"bulk", shelf, 0, HF_SHELF}};
    while (*turn < 4 * ARRAYS) {
        const uint64_t pass = *turn / ARRAYS, step = *turn % ARRAYS;
        size_t number = pass == 1 ? ARRAYS - 1 - step : step;
        if (pass == 2) OK(hf_shelf_truncate(world, shelf, number = ARRAYS / 2 + step / 2));
        if (pass % 2 == 0) OK(hf_shelf_append(world, shelf, values, fill(number, pass)));

        uint64_t expected = 0, sum = sum_of(number);
        const size_t count = fill(number, pass >= 2 && number >= ARRAYS / 2 ? 2 : 0);
        for (size_t at = 0; at < count; at++) expected = 31 * expected + values[at];
        EXPECT(sum == expected);
        // Only a round counts towards --commit-every.
        hf_route* route;
        static struct arrivals none;
        OK(hf_open_round(world, &(hf_records){.width = 4, .type = "uint32_t"}, false, collect, &none, &route));
        hf_route_free(route);
        OK(hf_all_reduce(world, HF_SUM, HF_U64, &sum, 1));
        *digest = 33 * *digest + sum, ++*turn;
        if (hf_rank(world) == 0 && step == ARRAYS / 2) fprintf(stderr, "half of pass %d\n", (int)pass);
        // Pass 2 has no commit of its own, so that a journal rests on an image from before the shelf was cut short.
        OK((step == ARRAYS / 4 && pass != 2 ? hf_commit : hf_safe_point)(world, regions, 2, NULL, NULL));
    }
    size_t arrays;
    OK(hf_shelf_arrays(world, shelf, &arrays));
    char line[64];
    const int bytes = sprintf(line, "%zu arrays, %llu", arrays, (unsigned long long)*digest);
    if (hf_rank(world) == 0) OK(hf_publish(world, line, (size_t)bytes));
    hf_shelf_free(shelf);
    return hf_finish(world) != HF_OK;
}
