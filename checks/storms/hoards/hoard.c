// A hoard in C, which keeps its own place.

#include <inttypes.h>
#include <stdio.h>

#include "rules.h"

static hf_world *world;
static hf_shelf *shelf;
static rules all;
static uint64_t *values, *scratch;
static uint32_t *senders, *hashes, *arrived;
static size_t arrivals;

static void check(hf_status status) {
    if (status == HF_OK) return;
    if (world) hf_fail(world, status, NULL);
    else fprintf(stderr, "%s\n", hf_error_message());
    exit(1);
}

static void *reserved(size_t count, size_t width) {
    check(hf_reserve(world, count * width));
    return calloc(count, width);
}

static int receive(void *context, size_t count, const void *keys, const uint32_t *marks) {
    (void)context, (void)marks;
    for (size_t at = 0; at < count; at++) arrived[arrivals++] = ((const uint64_t *)keys)[at] - all.first;
    return 0;
}

static void retain(uint64_t step) {
    const size_t count = sends(&all, step, senders, scratch, hashes);
    const hf_records records = {.count = count, .hashes = hashes, .data = scratch, .width = 8, .type = "uint64_t"};
    hf_route *route;
    hf_layer layer;
    arrivals = 0;
    check(hf_open_round(world, &records, false, receive, NULL, &route));
    check(hf_retain(world, route, &(hf_ends){count, senders, NULL}, &(hf_ends){arrivals, arrived, NULL}, &layer));
    hf_route_free(route);
}

static void take_step(uint64_t step, hf_layer *window) {
    size_t arrays, layers, count;
    check(hf_shelf_arrays(world, shelf, &arrays));
    check(hf_list_layers(world, window, all.most_layers, &layers));
    const action next = action_of(&all, step, arrays, layers);
    if (next.kind == APPEND) check(hf_shelf_append(world, shelf, values, next.number));
    if (next.kind == TRUNCATE) check(hf_shelf_truncate(world, shelf, next.number));
    if (next.kind == RETAIN) retain(step);
    if (next.kind == DROP)
        check((next.is_forward ? hf_drop_layers_before : hf_drop_layers_from)(world, window[next.number]));
    for (size_t at = 0; next.kind == READ && at < next.count; at++) {
        check(hf_shelf_count(world, shelf, nth(next, at), &count));
        check(hf_shelf_read(world, shelf, nth(next, at), scratch, count));
        for (size_t slot = 0; slot < count; slot++) values[slot] = 3 * values[slot] + scratch[slot];
    }
    const hf_direction direction = next.is_forward ? HF_FORWARD : HF_BACKWARD;
    for (size_t at = 0; next.kind == REPLAY && at < next.count; at++)
        check(hf_replay(world, window[nth(next, at)], direction, HF_U64, 1, values, values, all.count));
    usleep(REST_US);
}

int main(int count, char **arguments) {
    if (count != 7) return 2;
    check(hf_join("hoard", 5, &world));
    all = rules_of(arguments + 1, hf_rank(world), hf_size(world));
    values = reserved(all.count, 8), scratch = reserved(all.count, 8);
    senders = reserved(all.count, 4), hashes = reserved(all.count, 4), arrived = reserved(all.keys, 4);
    hf_layer *window = reserved(all.most_layers, sizeof(hf_layer));
    uint64_t step = 0;
    for (size_t slot = 0; slot < all.count; slot++) values[slot] = mix(all.first + slot + 1);
    check(hf_shelf_new(world, HF_U64, &shelf));
    check(hf_shelf_restore(world, "shelf", shelf));
    if (hf_is_resumed(world)) {
        check(hf_restore_array(world, "step", HF_U64, 0, &step, 1));
        check(hf_restore_array(world, "values", HF_U64, 0, values, all.count));
    }
    const hf_region regions[] = {{"step", &step, 8, HF_ARRAY_OF(HF_U64)},
                                 {"values", values, 8 * all.count, HF_ARRAY_OF(HF_U64)},
                                 {"shelf", shelf, 0, HF_SHELF}};
    while (step < all.steps) {
        take_step(step++, window);
        check(hf_safe_point(world, regions, 3, NULL, NULL));
    }
    check(hf_commit(world, regions, 3, NULL, NULL));
    uint64_t total = weight(&all, values);
    check(hf_all_reduce(world, HF_SUM, HF_U64, &total, 1));
    char text[24];
    if (hf_rank(world) == 0) check(hf_publish(world, text, sprintf(text, "%" PRIu64, total)));
    hf_shelf_free(shelf);
    return hf_finish(world) != HF_OK;
}
