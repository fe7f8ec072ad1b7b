// The solver of the stored folders in tests/folders: it retains a layer of each kind, and replays them twice.
// With STOP_AT=N it commits before step N and stops. With DIE_AT=N it dies there, after the cuts that were due.

#define _POSIX_C_SOURCE 200809L

#include <inttypes.h>
#include <unistd.h>

#include "expect.h"

enum { KEYS = 1024, LAYERS = 12, EVALUATIONS = 2, STEPS = LAYERS + EVALUATIONS * 2 * LAYERS };
enum kind { OPEN, COMBINED, SHIFT, TAGGED, KINDS };

static hf_world* world;
static hf_linear_hash* linear;
static struct arrivals own, arrived;
static uint32_t slot_of[KEYS];
static uint64_t values[KEYS];
HF_TYPE(progress, struct { uint64_t step, sum; });
static progress place;

static uint32_t hash(uint64_t key) {
    uint32_t result;
    OK(hf_linear_hash_keys(linear, &key, 1, &result));
    return result;
}

static void build(uint32_t index) {
    static uint32_t destinations[KEYS], hashes[KEYS], slots[KEYS], tags[KEYS];
    const enum kind kind = index % KINDS;
    const uint32_t shift = 37 * index + 5;
    size_t count = 0;
    for (uint32_t slot = 0; slot < own.count; slot++) {
        const uint32_t key = own.keys[slot];
        if ((key + index) % 3 == 0) continue;
        destinations[count] = kind == SHIFT ? key ^ shift : (key * key + index) % KEYS;
        hashes[count] = hash(destinations[count]), tags[count] = key % 5, slots[count++] = slot;
    }
    const hf_records records = {count, hashes, destinations, 4, HF_FIXED, NULL, "uint32_t"};
    hf_route* route;
    hf_layer layer;
    arrived.count = 0;
    // The second half of the layers crosses relays.
    if (index >= LAYERS / 2) OK(hf_set_radix(world, 2));
    if (kind == SHIFT) OK(hf_shift_round(world, &records, hash(shift), collect, &arrived, &route));
    else OK(hf_open_round(world, &records, kind == COMBINED, collect, &arrived, &route));
    for (size_t at = 0; at < arrived.count; at++) arrived.keys[at] = slot_of[arrived.keys[at]];
    OK(hf_retain(world, route, &(hf_ends){count, slots, kind == TAGGED ? tags : NULL},
                 &(hf_ends){arrived.count, arrived.keys, NULL}, &layer));
    hf_route_free(route);
}

static int weigh(void* unused, const hf_entries* entries, void* sent) {
    (void)unused;
    for (size_t at = 0; at < entries->count; at++)
        ((uint64_t*)sent)[at] = values[entries->slots[at]] * (2 + 2 * entries->tags[at]);
    return 0;
}

static void replay(uint64_t step) {
    const uint64_t pass = step / LAYERS, done = step % LAYERS;
    if (done == 0)
        for (size_t at = 0; at < own.count; at++) values[at] = hash(own.keys[at]) + pass;
    if (pass % 2 == 0) {
        OK(hf_replay_gather(world, 1 + done, HF_FORWARD, HF_U64, 1, weigh, NULL));
        OK(hf_replay_add(world, values, own.count));
    } else {
        OK(hf_replay(world, LAYERS - done, HF_BACKWARD, HF_U64, 1, values, values, own.count));
    }
    if (done == LAYERS - 1)
        for (size_t at = 0; at < own.count; at++) place.sum += values[at] * (own.keys[at] + pass);
}

static bool is_named(const char* variable) {
    return getenv(variable) && strtoull(getenv(variable), NULL, 10) == place.step;
}

int main(void) {
    OK(hf_join("stored", 6, &world));
    OK(HF_DESCRIBE(world, progress));
    OK(hf_name_region(world, "keys", "uint32_t"));
    OK(hf_name_region(world, "values", "uint64_t"));
    OK(hf_name_region(world, "place", "progress"));
    OK(hf_linear_hash_new(1, 7, NULL, 0, &linear));
    if (hf_is_resumed(world)) {
        uint64_t bytes;
        OK(hf_saved_bytes(world, "keys", &bytes));
        own.count = bytes / 4;
        OK(hf_restore(world, "keys", 0, own.keys, bytes));
        OK(hf_restore(world, "values", 0, values, own.count * 8));
        OK(hf_restore(world, "place", 0, &place, sizeof place));
    } else {
        for (uint32_t key = 0; key < KEYS; key++)
            if (hf_owner(hash(key), hf_size(world)) == hf_rank(world)) own.keys[own.count++] = key;
    }
    for (uint32_t slot = 0; slot < own.count; slot++) slot_of[own.keys[slot]] = slot;

    const hf_region regions[] = {{"keys", own.keys, own.count * 4, HF_APPENDED},
                                 {"values", values, own.count * 8, HF_REWRITTEN},
                                 {"place", &place, sizeof place, HF_REWRITTEN}};
    const uint64_t first_step = place.step;
    for (; place.step < STEPS; place.step++) {
        if (is_named("STOP_AT")) {
            OK(hf_commit(world, regions, 3, NULL, NULL));
            return hf_fail(world, HF_ERROR_SOLVER, "stopped on purpose");
        }
        OK(hf_safe_point(world, regions, 3, NULL, NULL));
        if (is_named("DIE_AT")) return sleep(2), 1;
        if (place.step < LAYERS) build((uint32_t)place.step);
        else replay(place.step - LAYERS);
    }
    OK(hf_commit(world, regions, 3, NULL, NULL));

    uint64_t sum = place.sum;
    OK(hf_all_reduce(world, HF_SUM, HF_U64, &sum, 1));
    char line[80];
    const int length =
        snprintf(line, sizeof line, "{\"first_step\": %" PRIu64 ", \"sum\": \"%" PRIu64 "\"}", first_step, sum);
    if (hf_rank(world) == 0) OK(hf_publish(world, line, (size_t)length));
    OK(hf_finish(world));
}
