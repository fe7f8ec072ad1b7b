// Two ranks swap more records than a pass takes, and store them back to front in the array that they send.
// With a second argument, they send another array.
#include "expect.h"

enum { RECORDS = 200000 };

static uint32_t hashes[RECORDS], cells[RECORDS], others[RECORDS], unfilled = RECORDS;

static int store(void* context, size_t count, const void* data, const uint32_t* marks) {
    (void)context, (void)marks;
    for (size_t at = 0; at < count; at++) cells[--unfilled] = ((const uint32_t*)data)[at];
    return 0;
}

int main(int words, char** word) {
    const bool is_open = words > 1 && strcmp(word[1], "open") == 0;
    hf_world* world;
    OK(hf_join("in place", 8, &world));
    const uint32_t rank = hf_rank(world);
    uint32_t* const sent = words > 2 ? others : cells;
    for (size_t at = 0; at < RECORDS; at++) hashes[at] = hf_hash_for_rank(1 - rank, 2), sent[at] = rank;
    const hf_records records = {.count = RECORDS, .hashes = hashes, .data = sent, .width = 4, .type = "uint32_t"};
    const hf_status status = is_open ? hf_open_round(world, &records, false, store, NULL, NULL)
                                     : hf_shift_round(world, &records, 1u << 31, store, NULL, NULL);
    if (status != HF_OK) return hf_fail(world, status, NULL), 1;
    for (size_t at = 0; at < RECORDS; at++) EXPECT(cells[at] == 1 - rank);
    return hf_finish(world);
}
