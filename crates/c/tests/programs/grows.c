// Builds layers at one P, and replays them at a larger one. Each launch publishes a sum that does not depend on P.

#include <inttypes.h>

#include "expect.h"

enum { KEYS = 5000, LAYERS = 6 };

static hf_world* world;
static struct arrivals own, old, arrived;
static uint32_t hashes[KEYS], slots[KEYS], slot_of[KEYS];

static uint32_t hash(uint32_t key) { return hf_mixing_hash(&key, sizeof key); }

static hf_route* send(const uint32_t* keys, size_t count, bool combine, struct arrivals* into) {
    hf_route* route;
    for (size_t at = 0; at < count; at++) hashes[at] = hash(keys[at]);
    into->count = 0;
    OK(hf_open_round(world, &(hf_records){count, hashes, keys, 4, HF_FIXED, NULL, "uint32_t"}, combine, collect, into,
                     &route));
    return route;
}

static void build(void) {
    static uint32_t destinations[KEYS];
    for (uint32_t key = 0; key < KEYS; key++)
        if (hf_owner(hash(key), hf_size(world)) == hf_rank(world))
            slot_of[key] = (uint32_t)own.count, own.keys[own.count++] = key;
    for (hf_layer layer = 0; layer < LAYERS;) {
        for (size_t at = 0; at < own.count; at++)
            destinations[at] = (uint32_t)((own.keys[at] * own.keys[at] + layer) % KEYS);
        hf_route* route = send(destinations, own.count, layer % 2, &arrived);
        for (size_t at = 0; at < arrived.count; at++) arrived.keys[at] = slot_of[arrived.keys[at]];
        OK(hf_retain(world, route, &(hf_ends){own.count, slots, NULL}, &(hf_ends){arrived.count, arrived.keys, NULL},
                     &layer));
        hf_route_free(route);
    }
}

static int take_keys(void* into, const void* data, size_t bytes) { return collect(into, bytes / 4, data, NULL); }

static int describe(void* described, hf_layer layer, hf_round_kind* kind) {
    kind->combine = layer % 2 == 0;
    ++*(int*)described;
    return 0;
}

static void inherit(void) {
    static uint32_t new_slots[KEYS];
    static hf_home homes[KEYS];
    int described = 0;
    REFUSED(hf_restore_inherited(world, hf_rank(world) + 1, "keys", take_keys, &old), "has not inherited");
    if (hf_rank(world) < hf_inherited_size(world))
        OK(hf_restore_inherited(world, hf_rank(world), "keys", take_keys, &old));
    hf_route* route = send(old.keys, old.count, false, &own);
    OK(hf_backward(world, route, HF_U32, 1, slots, own.count, new_slots, old.count));
    hf_route_free(route);
    for (size_t at = 0; at < old.count; at++) homes[at] = (hf_home){hashes[at], new_slots[at]};
    OK(hf_split_inherited_layers(world, homes, old.count, describe, &described));
    EXPECT(described == LAYERS);
}

int main(void) {
    static uint64_t values[KEYS];
    uint64_t sum = 0;
    OK(hf_join("grows", 5, &world));
    OK(hf_name_region(world, "keys", "uint32_t"));
    for (uint32_t slot = 0; slot < KEYS; slot++) slots[slot] = slot;
    (hf_inherited_size(world) > 0 ? inherit : build)();
    OK(hf_commit(world, &(hf_region){"keys", own.keys, own.count * 4, HF_APPENDED}, 1, NULL, NULL));

    for (size_t at = 0; at < own.count; at++) values[at] = hash(own.keys[at]);
    for (hf_layer layer = 1; layer <= LAYERS; layer++)
        OK(hf_replay(world, layer, HF_FORWARD, HF_U64, 1, values, values, own.count));
    for (size_t at = 0; at < own.count; at++) sum += values[at] * own.keys[at];
    OK(hf_all_reduce(world, HF_SUM, HF_U64, &sum, 1));
    char line[80];
    const int length = snprintf(line, sizeof line, "{\"old_size\": %" PRIu32 ", \"sum\": \"%" PRIu64 "\"}",
                                hf_inherited_size(world), sum);
    if (hf_rank(world) == 0) OK(hf_publish(world, line, (size_t)length));
    OK(hf_finish(world));
}
