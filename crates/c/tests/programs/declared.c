// Uses each kind of declared state in nested steps. Its arithmetic wraps, so its answer is the same at every P.
// With STOP in the environment, it fails after a commit in the middle.
#include "expect.h"

static hf_world* world;
static hf_keys* keys;
static hf_array *rows, *total, *pending, *sent;

static int insert(void* column, size_t count, const void* data, const uint32_t* marks) {
    (void)marks;
    for (size_t at = 0; at < count; at++) {
        uint32_t slot, found;
        OK(hf_keys_insert(keys, (const uint64_t*)data + at, 1, &slot));
        OK(hf_keys_find(keys, (const uint64_t*)data + at, 1, &found));
        EXPECT(slot == found);
        ((uint64_t*)hf_array_data(column))[2 * slot + 1] += 1;
    }
    return 0;
}

static hf_status insert_first(void* context, void* result) {
    (void)context, (void)result;
    REFUSED(hf_finish(world), "within a step");
    return hf_keys_insert_own(world, keys, (uint64_t[]){1, 2, 3, 4, 5, 6, 7, 8}, 8);
}

static hf_status read_total(void* context, void* result) {
    (void)context;
    return memcpy(result, hf_array_data(total), sizeof(uint64_t)), HF_OK;
}

static hf_status half_a_sweep(void* before, uint64_t half, void* result) {
    (void)result;
    size_t count = half ? hf_array_count(pending) : hf_keys_count(keys);
    if (half) {
        static uint32_t hashes[1 << 12];
        OK(hf_keys_hash(keys, hf_array_data(pending), count, hashes));
        hf_records records = {
            .count = count, .hashes = hashes, .data = hf_array_data(pending), .width = 8, .type = "key"};
        OK(hf_open_round(world, &records, false, insert, rows, NULL));
        *(uint64_t*)hf_array_data(sent) += count;
    }
    OK(hf_array_resize(pending, half ? 0 : count));
    for (size_t at = 0; at < count && !half; at++)
        ((uint64_t*)hf_array_data(pending))[at] = 3 * hf_keys_data(keys)[at] % 1000;
    uint64_t* sum = hf_array_data(total);
    *sum = *sum * 31 + *(uint64_t*)before;
    return HF_OK;
}

static hf_status sweep(void* context, uint64_t number, void* before) {
    (void)context;
    OK(hf_name_type(world, "uint64_t"));
    OK(hf_once(world, read_total, NULL, before, sizeof(uint64_t)));
    uint64_t unstopped = 77;
    OK(hf_name_type(world, "uint64_t"));
    OK(hf_steps(world, 2, half_a_sweep, before, &unstopped, sizeof unstopped));
    EXPECT(unstopped == 77);
    OK(hf_checkpoint(world));
    if (number == 2 && getenv("STOP")) hf_fail(world, HF_ERROR_SOLVER, "stopped as asked"), exit(1);
    return number == 4 ? HF_STOP : HF_OK;
}

static hf_status add_up(void* context, void* result) {
    (void)context;
    uint64_t *answer = result, *values = hf_array_data(rows);
    *answer = *(uint64_t*)hf_array_data(sent) + (hf_rank(world) ? 0 : *(uint64_t*)hf_array_data(total));
    EXPECT(hf_array_count(rows) == 2 * hf_keys_count(keys));
    for (size_t at = 0; at < hf_keys_count(keys); at++)
        *answer += hf_keys_data(keys)[at] * (values[2 * at] + 100 * values[2 * at + 1]);
    return hf_all_reduce(world, HF_SUM, HF_U64, answer, 1);
}

int main(void) {
    OK(hf_join("declared", 8, &world));
    hf_linear_hash* hash;
    hf_array* none;
    OK(hf_linear_hash_new(1, 3, NULL, 0, &hash));
    REFUSED(hf_keys_declare(world, "keys", 2, hash, &keys), "for other keys");
    OK(hf_keys_declare(world, "keys", 1, hash, &keys));
    hf_linear_hash_free(hash);
    REFUSED(hf_column_declare(world, keys, "rows", 99, 1, NULL, &none), "not an hf_type");
    REFUSED(hf_column_declare(world, NULL, "rows", HF_U64, 1, NULL, &none), "`keys` is NULL");
    OK(hf_column_declare(world, keys, "rows", HF_U64, 2, (uint64_t[]){5, 0}, &rows));
    OK(hf_variable_shared(world, "total", HF_U64, 1, &(uint64_t){7}, &total));
    OK(hf_array_declare(world, "pending", HF_U64, &pending));
    REFUSED(hf_array_resize(rows, 3), "only an array");
    OK(hf_variable_sum(world, "sent", HF_U64, 1, NULL, &sent));
    REFUSED(hf_steps(world, 1, NULL, NULL, NULL, 0), "`step` is NULL");
    REFUSED(hf_once(world, add_up, NULL, NULL, 8), "`result` is NULL");

    uint64_t at_the_stop = 0, answer;
    OK(hf_once(world, insert_first, NULL, NULL, 0));
    OK(hf_name_type(world, "uint64_t"));
    OK(hf_steps(world, 100, sweep, NULL, &at_the_stop, sizeof at_the_stop));
    EXPECT(at_the_stop != 0);
    OK(hf_name_type(world, "uint64_t"));
    OK(hf_once(world, add_up, NULL, &answer, sizeof answer));
    OK(hf_checkpoint(world));
    answer += at_the_stop;
    char line[32];
    if (!hf_rank(world)) OK(hf_publish(world, line, (size_t)sprintf(line, "%llu", (unsigned long long)answer)));
    return hf_finish(world) != HF_OK;
}
