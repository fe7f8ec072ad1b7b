// The twin of replay.rs. With a fifth argument, `callbacks`, it reads and adds in loops of its own.

#define _POSIX_C_SOURCE 200809L
#include <hashferry.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

static hf_world* world;

static void check(hf_status status) {
    if (status == HF_OK) return;
    fprintf(stderr, "error: %s\n", hf_error_message());
    exit(1);
}

static void* resize(void* array, size_t bytes) {
    array = realloc(array, bytes);
    if (!array) abort();
    return array;
}

static uint64_t mix(uint64_t x) {
    x += 0x9E3779B97F4A7C15;
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9;
    x = (x ^ x >> 27) * 0x94D049BB133111EB;
    return x ^ x >> 31;
}

struct list {
    uint32_t* slots;
    size_t count;
};

static int receive(void* context, size_t count, const void* data, const uint32_t* marks) {
    struct list* targets = context;
    (void)marks;
    targets->slots = resize(targets->slots, (targets->count + count) * sizeof(uint32_t));
    memcpy(targets->slots + targets->count, data, count * sizeof(uint32_t));
    targets->count += count;
    return 0;
}

static void build(uint64_t first, uint64_t entries, uint64_t slots) {
    uint32_t *sources = resize(NULL, 3 * entries * sizeof(uint32_t)), *hashes = sources + entries,
             *data = hashes + entries;
    for (uint64_t entry = 0; entry < entries; entry++) {
        uint64_t x = mix(first + entry), y = mix(x);
        sources[entry] = (uint32_t)(x % slots);
        hashes[entry] = (uint32_t)(y >> 32);
        data[entry] = (uint32_t)((uint32_t)y % slots);
    }
    hf_records records = {.count = entries, .hashes = hashes, .data = data, .width = sizeof(uint32_t), .type = "slot"};
    struct list targets = {0};
    hf_route* route;
    hf_layer layer;
    check(hf_open_round(world, &records, false, receive, &targets, &route));
    check(hf_retain(world, route, &(hf_ends){entries, sources, NULL}, &(hf_ends){targets.count, targets.slots, NULL},
                    &layer));
    hf_route_free(route);
    free(sources);
    free(targets.slots);
}

static int gather(void* context, const hf_entries* entries, void* sent) {
    const uint64_t* values = context;
    for (size_t at = 0, count = entries->count; at < count; at++) ((uint64_t*)sent)[at] = values[entries->slots[at]];
    return 0;
}

static int scatter(void* context, const hf_entries* entries, const void* arrived) {
    uint64_t* values = context;
    for (size_t at = 0, count = entries->count; at < count; at++)
        values[entries->slots[at]] += ((const uint64_t*)arrived)[at];
    return 0;
}

static void replay(hf_layer layer, hf_direction direction, uint64_t* values, size_t slots, bool by_callbacks) {
    if (by_callbacks) {
        check(hf_replay_gather(world, layer, direction, HF_U64, 1, gather, values));
        check(hf_replay_scatter(world, scatter, values));
    } else {
        check(hf_replay(world, layer, direction, HF_U64, 1, values, values, slots));
    }
}

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return (double)time.tv_sec + 1e-9 * (double)time.tv_nsec;
}

static int compare(const void* a, const void* b) {
    return (*(const double*)a > *(const double*)b) - (*(const double*)a < *(const double*)b);
}

int main(int argc, char** argv) {
    uint64_t sizes[4];
    for (int place = 0; place < 4; place++) {
        if (place + 1 < argc && (sizes[place] = strtoull(argv[place + 1], NULL, 10)) > 0) continue;
        fprintf(stderr, "usage: replay-c SLOTS ENTRIES LAYERS PASSES [callbacks]\n");
        return 2;
    }
    const uint64_t slots = sizes[0], entries = sizes[1], layers = sizes[2], passes = sizes[3];
    check(hf_join("replay", 6, &world));
    const uint64_t rank = hf_rank(world);
    for (uint64_t layer = 0; layer < layers; layer++) build((rank * layers + layer) * entries, entries, slots);
    uint64_t *values = resize(NULL, slots * sizeof(uint64_t)), checksum = 0;
    for (uint64_t slot = 0; slot < slots; slot++) values[slot] = mix(rank * slots + slot);

    double* seconds = resize(NULL, passes * sizeof(double));
    for (uint64_t pass = 0; pass < passes; pass++) {
        check(hf_barrier(world));
        const double start = now();
        for (hf_layer layer = 1; layer <= layers; layer++) replay(layer, HF_FORWARD, values, slots, argc > 5);
        for (hf_layer layer = layers; layer >= 1; layer--) replay(layer, HF_BACKWARD, values, slots, argc > 5);
        check(hf_barrier(world));
        seconds[pass] = now() - start;
    }
    for (uint64_t slot = 0; slot < slots; slot++) checksum += mix(values[slot]);
    check(hf_all_reduce(world, HF_SUM, HF_U64, &checksum, 1));
    qsort(seconds, passes, sizeof(double), compare);
    char line[96];
    int length = snprintf(line, sizeof line, "{\"seconds\": %.9f, \"checksum\": \"%" PRIu64 "\"}", seconds[passes / 2],
                          checksum);
    if (rank == 0) check(hf_publish(world, line, (size_t)length));
    check(hf_finish(world));
    free(values);
    free(seconds);
}
