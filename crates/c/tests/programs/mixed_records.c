// Rank 0 sends an integer where the others send a float. With an argument, each names its type.

#include "expect.h"

static int ignore(void* context, size_t count, const void* data, const uint32_t* marks) {
    (void)context, (void)count, (void)data, (void)marks;
    return 0;
}

int main(int count, char** arguments) {
    (void)arguments;
    hf_world* world;
    OK(hf_join("mixed", 5, &world));
    const bool is_whole = hf_rank(world) == 0;
    const int64_t whole = 1;
    const double real = 1;
    const uint32_t hash = hf_hash_for_rank(is_whole, hf_size(world));
    hf_records records = {1, &hash, is_whole ? (const void*)&whole : &real, 8, HF_FIXED, NULL, NULL};
    if (count > 1) records.type = is_whole ? "int64_t" : "double";
    const hf_status status = hf_open_round(world, &records, false, ignore, NULL, NULL);
    if (status == HF_OK) return hf_finish(world) != HF_OK;
    hf_fail(world, status, NULL);
    return 1;
}
