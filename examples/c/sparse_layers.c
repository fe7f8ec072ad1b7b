// Thousands of sparse layers on a tape, which replays them in waves. It survives a kill, with no code for that.
//
// `sparse_layers TERMS LAYERS ONE_IN EVALUATIONS` solves the `synthetic` job with those fields, pattern `uniform` and
// values `u64`.
#define _POSIX_C_SOURCE 200809L
#include <hashferry.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { PHASE = 1, START = 2, DESTINATION = 5, INITIAL = 7, WEIGHT = 8, READOUT = 9, ADJOINT = 10 };

static uint64_t terms, one_in;
static hf_world* world;
static hf_keys* table;
static hf_array *column, *last;
static hf_add_tape* tape;

static void check(hf_status status) {
    if (status == HF_OK) return;
    hf_fail(world, status, NULL);
    exit(1);
}

static inline uint64_t mix(uint64_t x) {
    x += 0x9E3779B97F4A7C15;
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9;
    x = (x ^ x >> 27) * 0x94D049BB133111EB;
    return x ^ x >> 31;
}

static inline uint64_t draw(uint64_t tag, uint64_t a, uint64_t b) { return mix(mix(mix(1 + tag) + a) + b); }
static uint64_t phase(uint64_t key) { return (uint32_t)draw(PHASE, key, 0); }

static int by_phase(const void* a, const void* b) {
    uint64_t first = phase(*(const uint64_t*)a), second = phase(*(const uint64_t*)b);
    return (first > second) - (first < second);
}

// With slots in order of phase, a layer's senders are consecutive.
static hf_status load(void* context, void* result) {
    (void)context, (void)result;
    uint64_t* keys = NULL;
    size_t count = 0;
    for (uint64_t key = 0; key < terms; key++) {
        if (hf_owner(hf_mixing_hash(&key, sizeof key), hf_size(world)) != hf_rank(world)) continue;
        if ((count & (count + 1)) == 0 && !(keys = realloc(keys, 2 * (count + 1) * sizeof *keys))) abort();
        keys[count++] = key;
    }
    if (count) qsort(keys, count, sizeof *keys, by_phase);
    check(hf_keys_insert_own(world, table, keys, count));
    free(keys);
    return HF_OK;
}

static int find(void* among, size_t count, const uint64_t* keys, uint32_t* slots) {
    return hf_keys_find(among, keys, count, slots);
}

static hf_status record(void* context, uint64_t layer, void* result) {
    (void)context, (void)result;
    const uint64_t *keys = hf_keys_data(table), start = (uint32_t)draw(START, layer, 0), width = (1ull << 32) / one_in;
    size_t own = hf_keys_count(table), first = 0, count = 0;
    for (size_t end = own; first < end;) {
        size_t middle = (first + end) / 2;
        if (phase(keys[middle]) < start) first = middle + 1;
        else end = middle;
    }
    while (count < own && (uint32_t)(phase(keys[(first + count) % own]) - start) < width) count++;
    uint32_t *slots = calloc(count + 1, sizeof *slots), *hashes = calloc(count + 1, sizeof *hashes);
    uint64_t* targets = calloc(count + 1, sizeof *targets);
    if (!slots || !hashes || !targets) abort();
    for (size_t at = 0; at < count; at++) {
        slots[at] = (uint32_t)((first + at) % own);
        targets[at] = draw(DESTINATION, keys[slots[at]], layer) % terms;
    }
    check(hf_keys_hash(table, targets, count, hashes));
    check(hf_add_tape_record(world, tape, &(hf_sends){count, slots, targets, hashes, NULL, 0}, find, table));
    free(slots), free(hashes), free(targets);
    return HF_OK;
}

// A sender's tag is its layer. Short loops keep the vector units busy, where one long chain of products would not.
static int weigh(void* context, const hf_entries* senders, const void* from, void* to) {
    const uint64_t *keys = hf_keys_data(context), *values = from;
    uint64_t* restrict weighed = to;
    const hf_entries run = *senders;
    for (size_t at = 0; at < run.count; at++) weighed[at] = keys[run.slots[at]];
    for (size_t at = 0; at < run.count; at++) weighed[at] = mix(mix(1 + WEIGHT) + weighed[at]) + run.tags[at];
    for (size_t at = 0; at < run.count; at++) weighed[at] = (mix(weighed[at]) | 1) * 2 * values[at];
    return 0;
}

struct pass {
    hf_direction direction;
    uint64_t before, after, evaluation;
};

static hf_status draw_values(void* context, void* result) {
    (void)result;
    const struct pass pass = *(struct pass*)context;
    const uint64_t* keys = hf_keys_data(table);
    uint64_t* restrict values = hf_array_data(column);
    for (size_t slot = 0, count = hf_keys_count(table); slot < count; slot++)
        values[slot] = draw(pass.before, keys[slot], pass.evaluation) | 1;
    return HF_OK;
}

static hf_status add_up(void* context, void* result) {
    const struct pass pass = *(struct pass*)context;
    const uint64_t *keys = hf_keys_data(table), *values = hf_array_data(column);
    uint64_t sum = 0;
    for (size_t slot = 0, count = hf_keys_count(table); slot < count; slot++)
        sum += (draw(pass.after, keys[slot], pass.evaluation) | 1) * values[slot];
    *(uint64_t*)result = sum;
    return hf_all_reduce(world, HF_SUM, HF_U64, result, 1);
}

// One pass from drawn values, and the sum of its results with drawn weights. A new program would call hf_once:
// hf_new_once also opens the folders that this one made before it had those steps.
static hf_status run_pass(void* pass, void* sum) {
    check(hf_new_once(world, draw_values, pass, NULL, 0));
    check(hf_add_tape_replay(world, tape, ((struct pass*)pass)->direction, column, weigh, table));
    check(hf_name_type(world, "uint64_t"));
    return hf_new_once(world, add_up, pass, sum, sizeof(uint64_t));
}

static hf_status store_results(void* results, void* result) {
    (void)result;
    return memcpy(hf_array_data(last), results, 2 * sizeof(uint64_t)), HF_OK;
}

static hf_status read_results(void* context, void* results) {
    (void)context;
    return memcpy(results, hf_array_data(last), 2 * sizeof(uint64_t)), HF_OK;
}

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return (double)time.tv_sec + 1e-9 * (double)time.tv_nsec;
}

static hf_status evaluate(void* context, uint64_t evaluation, void* result) {
    (void)context, (void)result;
    const double start = now();
    struct pass passes[] = {{HF_FORWARD, INITIAL, READOUT, evaluation}, {HF_BACKWARD, READOUT, ADJOINT, evaluation}};
    uint64_t results[2];
    for (int at = 0; at < 2; at++) {
        check(hf_name_type(world, "uint64_t"));
        check(hf_once(world, run_pass, &passes[at], &results[at], sizeof *results));
    }
    if (hf_rank(world) == 0) fprintf(stderr, "evaluation %" PRIu64 " took %.3f s\n", evaluation, now() - start);
    return hf_new_once(world, store_results, results, NULL, 0);
}

int main(int count, char** arguments) {
    uint64_t job[4] = {0};
    for (int at = 1; at < count && at <= 4; at++) job[at - 1] = strtoull(arguments[at], NULL, 10);
    const uint64_t layers = job[1], evaluations = job[3];
    terms = job[0], one_in = job[2];
    if (!terms || !one_in || !evaluations)
        return fputs("usage: sparse_layers TERMS LAYERS ONE_IN EVALUATIONS\n", stderr), 2;
    if (hf_join(job, sizeof job, &world) != HF_OK) return fprintf(stderr, "%s\n", hf_error_message()), 1;

    check(hf_keys_declare(world, "keys", 1, NULL, &table));
    check(hf_column_declare(world, table, "values", HF_U64, 1, NULL, &column));
    check(hf_variable_shared(world, "last results", HF_U64, 2, NULL, &last));
    check(hf_add_tape_declare(world, "tape", HF_U64, 1, &(hf_add_options){.words = 1, .has_fixed_index = true}, &tape));

    check(hf_once(world, load, NULL, NULL, 0));
    check(hf_steps(world, layers, record, NULL, NULL, 0));
    check(hf_add_tape_finish(world, tape, find, table));
    check(hf_keys_drop_index(table));

    uint64_t results[2];
    check(hf_steps(world, evaluations, evaluate, NULL, NULL, 0));
    check(hf_name_type(world, "uint64_t[2]"));
    check(hf_once(world, read_results, NULL, results, sizeof results));
    check(hf_checkpoint(world));
    char line[96];
    int length = sprintf(line, "{\"value\": \"%" PRIu64 "\", \"adjoint\": \"%" PRIu64 "\"}", results[0], results[1]);
    if (hf_rank(world) == 0) check(hf_publish(world, line, (size_t)length));
    hf_add_tape_free(tape), hf_array_free(last), hf_array_free(column), hf_keys_free(table);
    return hf_finish(world) != HF_OK;
}
