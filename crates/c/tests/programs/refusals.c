// Bad arguments and bad callbacks, in a job of one rank.

#include "expect.h"

static hf_world* world;
static hf_route* route;
static hf_layer layer;
static struct arrivals arrived;
static uint32_t slots[] = {0, 1, 9};
static const hf_records records = {3, slots, slots, 4, HF_FIXED, NULL, "uint32_t"};
static const hf_ends ends = {3, slots, NULL};
static double values[11];

static void join(void) {
    OK(hf_join(NULL, 0, &world));
    OK(hf_open_round(world, &records, false, collect, &arrived, &route));
    OK(hf_retain(world, route, &ends, &ends, &layer));
}

static void a_null_world_is_refused(void) {
    uint64_t number;
    const hf_status statuses[] = {
        hf_finish(NULL),
        hf_fail(NULL, 1, NULL),
        hf_show_progress(NULL, 0, 0, 0),
        hf_publish(NULL, NULL, 0),
        hf_publish_as(NULL, "a", NULL, 0),
        hf_describe_type(NULL, "a", "int"),
        hf_name_region(NULL, "a", "int"),
        hf_measure(NULL, &(hf_stats){0}),
        hf_open_round(NULL, &records, false, collect, NULL, NULL),
        hf_shift_round(NULL, &records, 0, collect, NULL, NULL),
        hf_forward(NULL, route, HF_F64, 1, values, 3, values, 3),
        hf_backward(NULL, route, HF_F64, 1, values, 3, values, 3),
        hf_route_keep(NULL, route, NULL, 0, NULL, 0),
        hf_set_radix(NULL, 2),
        hf_retain(NULL, route, &ends, &ends, &number),
        hf_list_layers(NULL, NULL, 0, &(size_t){0}),
        hf_drop_layers_before(NULL, 1),
        hf_drop_layers_from(NULL, 1),
        hf_replay(NULL, 1, 1, HF_F64, 1, values, values, 10),
        hf_replay_read(NULL, 1, 1, HF_F64, 1, values, 10),
        hf_replay_gather(NULL, 1, 1, HF_F64, 1, NULL, NULL),
        hf_replay_add(NULL, values, 10),
        hf_replay_scatter(NULL, NULL, NULL),
        hf_all_reduce(NULL, HF_SUM, HF_F64, values, 1),
        hf_broadcast(NULL, 0, values, 1),
        hf_barrier(NULL),
        hf_safe_point(NULL, NULL, 0, NULL, NULL),
        hf_cheap_safe_point(NULL, NULL, 0, NULL, NULL),
        hf_commit(NULL, NULL, 0, NULL, NULL),
        hf_saved_bytes(NULL, "a", &number),
        hf_restore(NULL, "a", 0, NULL, 0),
        hf_declare(NULL, &(hf_sizes){0}, NULL),
        hf_reserve(NULL, 1),
        hf_release(NULL, 0),
        hf_read_budget(NULL, &(hf_budget){0}),
        hf_release_scratch(NULL),
        hf_restore_inherited(NULL, 0, "a", NULL, NULL),
        hf_split_inherited_layers(NULL, NULL, 0, NULL, NULL),
    };
    for (size_t at = 0; at < sizeof statuses / sizeof *statuses; at++) REFUSED(statuses[at], "`world` is NULL");
    EXPECT(hf_rank(NULL) == UINT32_MAX && hf_size(NULL) == 0 && !hf_is_resumed(NULL));
    EXPECT(hf_route_sent(NULL) == 0 && hf_route_arrived(NULL) == 0);
    EXPECT(hf_mixing_hash(NULL, 8) == 0 && hf_hash_for_rank(1, 0) == 0 && hf_owner(5, 0) == 0);
    hf_route_free(NULL);
    hf_linear_hash_free(NULL);
}

static int gather_nothing(void* context, const void* mine, void* all, size_t bytes) {
    (void)mine, (void)all, (void)bytes;
    return context ? 17 : 0;
}

static int gather_alone(void* context, const void* mine, void* all, size_t bytes) {
    (void)context;
    memcpy(all, mine, bytes);
    return 0;
}

static void bad_joins_are_refused(void) {
    hf_world* other = world;
    const hf_peers alone = {0, 1, gather_alone, NULL};
    REFUSED(hf_join("a", 1, NULL), "`world` is NULL");
    REFUSED(hf_join(NULL, 1, &other), "`fingerprint` is NULL");
    EXPECT(other == NULL);
    REFUSED(hf_join_among(NULL, NULL, NULL, 0, &other), "`peers` is NULL");
    REFUSED(hf_join_among(&(hf_peers){0, 1, NULL, NULL}, NULL, NULL, 0, &other), "`all_gather` is NULL");
    REFUSED(hf_join_among(&(hf_peers){1, 1, gather_alone, NULL}, NULL, NULL, 0, &other), "no rank 1 among 1");
    REFUSED(hf_join_among(&(hf_peers){0, UINT32_MAX, gather_alone, NULL}, NULL, NULL, 0, &other), "at most");
    REFUSED(hf_join_among(&(hf_peers){0, 1, gather_nothing, NULL}, NULL, NULL, 0, &other), "has not delivered");
    FAILS(hf_join_among(&(hf_peers){0, 1, gather_nothing, values}, NULL, NULL, 0, &other), HF_ERROR_SOLVER,
          "returned 17");
    REFUSED(hf_join_among(&alone, &(hf_settings){.machines = 2}, NULL, 0, &other), "without one");
    REFUSED(hf_join_among(&alone, &(hf_settings){.shared_storage = true}, NULL, 0, &other), "need dir");
    REFUSED(hf_join_among(&alone, &(hf_settings){.dir = ""}, NULL, 0, &other), "is empty");
    REFUSED(hf_join_among(&alone, &(hf_settings){.timeout_ms = UINT64_MAX}, NULL, 0, &other), "up to a year");
    REFUSED(hf_join_among(&alone, &(hf_settings){.program = "./missing"}, NULL, 0, &other), "cannot run \"./missing\"");
    REFUSED(hf_join_among(&alone, &(hf_settings){.program = "true"}, NULL, 0, &other), "does not answer");
}

static void bad_rounds_are_refused(void) {
#define ROUND(...) hf_open_round(world, &(hf_records){__VA_ARGS__, "uint32_t"}, false, collect, &arrived, NULL)
    REFUSED(ROUND(3, NULL, slots, 4, HF_FIXED, NULL), "`hashes` is NULL");
    REFUSED(ROUND(3, slots, NULL, 4, HF_FIXED, NULL), "`data` is NULL");
    REFUSED(ROUND(3, slots, slots, 4, HF_TAGGED, NULL), "`marks` is NULL");
    REFUSED(ROUND(3, slots, slots, 4, 3, NULL), "3 is not an hf_form");
    REFUSED(ROUND(SIZE_MAX, slots, slots, 4, HF_FIXED, NULL), "at most");
    REFUSED(ROUND(3, slots, slots, SIZE_MAX, HF_FIXED, NULL), "at most");
    OK(ROUND(0, NULL, NULL, 4, HF_TAGGED, NULL));
    REFUSED(hf_open_round(world, NULL, false, collect, NULL, NULL), "`records` is NULL");
    REFUSED(hf_open_round(world, &records, false, NULL, NULL, NULL), "`receive` is NULL");
    REFUSED(hf_forward(world, NULL, HF_F64, 1, values, 3, values, 3), "`route` is NULL");
    REFUSED(hf_forward(world, route, HF_F64, 1, values, 3, values, 2), "`arrived` has 2 values, and the route needs 3");
    REFUSED(hf_backward(world, route, HF_F64, 1, values, 3, NULL, 3), "`answers` is NULL");
    REFUSED(hf_route_keep(world, route, (uint8_t*)slots, 3, NULL, 0), "needs 3 and 3 flags");
    REFUSED(hf_route_append(route, route), "itself");
    REFUSED(hf_route_append(route, NULL), "`other` is NULL");
    REFUSED(hf_set_radix(world, 1), "radix");
    REFUSED(hf_retain(world, route, &ends, &(hf_ends){2, slots, NULL}, &layer), "3 targets, not 2");
    REFUSED(hf_retain(world, route, &ends, &ends, NULL), "`layer` is NULL");
    REFUSED(hf_linear_hash_new(0, 0, NULL, 0, &(hf_linear_hash*){NULL}), "words");
    REFUSED(hf_linear_hash_keys(NULL, NULL, 0, NULL), "`hash` is NULL");
    REFUSED(hf_all_reduce(world, 0, HF_F64, values, 1), "0 is not an hf_operation");
    REFUSED(hf_broadcast(world, 1, values, 1), "no rank 1");
}

static void bad_replays_are_refused(void) {
    REFUSED(hf_replay(world, layer, 0, HF_F64, 1, values, values, 10), "0 is not an hf_direction");
    REFUSED(hf_replay(world, layer, HF_FORWARD, 9, 1, values, values, 10), "9 is not an hf_type");
    REFUSED(hf_replay(world, layer, HF_FORWARD, HF_F64, 0, values, values, 10), "the width is 0");
    REFUSED(hf_replay(world, layer, HF_FORWARD, HF_F64, SIZE_MAX, values, values, 10), "the width is");
    REFUSED(hf_replay(world, layer, HF_FORWARD, HF_F64, 2, values, values, SIZE_MAX), "larger than any array");
    REFUSED(hf_replay(world, layer, HF_FORWARD, HF_F64, 1, values, NULL, 10), "`to` is NULL");
    REFUSED(hf_replay(world, layer, HF_FORWARD, HF_F64, 1, (char*)values + 1, values, 10), "`from` is not aligned");
    REFUSED(hf_replay_gather(world, layer, HF_FORWARD, HF_F64, 1, NULL, NULL), "`gather` is NULL");
    REFUSED(hf_replay_add(world, values, 10), "no replay has begun");

    values[9] = 4;
    OK(hf_replay_read(world, layer, HF_FORWARD, HF_F64, 1, values, 10));
    REFUSED(hf_barrier(world), "must be finished first");
    REFUSED(hf_drop_layers_from(world, layer), "must be finished first");
    REFUSED(hf_safe_point(world, NULL, 0, NULL, NULL), "must be finished first");
    REFUSED(hf_replay_read(world, layer, HF_FORWARD, HF_F64, 1, values, 10), "must be finished first");
    REFUSED(hf_replay_scatter(world, NULL, NULL), "`scatter` is NULL");
    OK(hf_replay_add(world, values, 10));
    EXPECT(values[9] == 8);
}

static void bad_regions_and_sizes_are_refused(void) {
    const hf_region twice[] = {{"a", values, 8, HF_REWRITTEN}, {"a", NULL, 0, HF_KEPT}};
    REFUSED(hf_safe_point(world, NULL, 1, NULL, NULL), "`regions` is NULL");
    REFUSED(hf_safe_point(world, twice, 1, NULL, NULL), "name that with hf_name_region");
    REFUSED(hf_name_region(world, "a", "struct walker"), "HF_DESCRIBE(world, walker)");
    OK(hf_name_region(world, "a", "double"));
    REFUSED(hf_safe_point(world, twice, 2, NULL, NULL), "saved twice");
    REFUSED(hf_safe_point(world, &(hf_region){NULL, values, 8, HF_REWRITTEN}, 1, NULL, NULL), "`name` is NULL");
    REFUSED(hf_safe_point(world, &(hf_region){"\xff", values, 8, HF_REWRITTEN}, 1, NULL, NULL), "not UTF-8");
    REFUSED(hf_commit(world, &(hf_region){"a", NULL, 8, HF_APPENDED}, 1, NULL, NULL), "`data` is NULL");
    REFUSED(hf_commit(world, &(hf_region){"a", values, 8, 99}, 1, NULL, NULL), "99 is not an hf_change");
    REFUSED(hf_restore(world, "a", UINT64_MAX, values, 8), "only 0 bytes");
    REFUSED(hf_declare(world, &(hf_sizes){.traffic = 4}, NULL), "4 is not an hf_traffic");
    FAILS(hf_reserve(world, UINT64_MAX), HF_ERROR_BUDGET, "out of budget");
    REFUSED(hf_release(world, 1), "of 0 reserved");
}

static int call_back_in(void* context, size_t count, const void* data, const uint32_t* marks) {
    (void)context, (void)count, (void)data, (void)marks;
    REFUSED(hf_barrier(world), "in use");
    REFUSED(hf_finish(world), "in use");
    hf_budget before, after;
    OK(hf_read_budget(world, &before));
    OK(hf_reserve(world, 1000));
    OK(hf_release(world, 400));
    OK(hf_read_budget(world, &after));
    EXPECT(after.used_bytes == before.used_bytes + 600 && hf_size(world) == 1);
    return 0;
}

static int give_up(void* context, const hf_entries* entries, void* sent) {
    (void)context, (void)entries, (void)sent;
    return -3;
}

#define ENDS_THE_WORLD(call, status, words) \
    do { \
        hf_route_free(route); \
        join(); \
        FAILS(call, status, words); \
        FAILS(hf_commit(world, NULL, 0, NULL, NULL), status, words); \
        FAILS(hf_finish(world), status, words); \
    } while (0)

int main(void) {
    EXPECT(strcmp(hf_error_message(), "") == 0);
    join();
    a_null_world_is_refused();
    bad_joins_are_refused();
    bad_rounds_are_refused();
    bad_replays_are_refused();
    bad_regions_and_sizes_are_refused();
    OK(hf_open_round(world, &records, false, call_back_in, NULL, NULL));
    OK(hf_finish(world));

    ENDS_THE_WORLD(hf_replay(world, layer, HF_FORWARD, HF_F64, 1, values, values, 9), HF_ERROR_USAGE, "has slot 9");
    ENDS_THE_WORLD((hf_replay_read(world, layer, HF_FORWARD, HF_F64, 1, values, 10), hf_replay_add(world, values, 9)),
                   HF_ERROR_USAGE, "has slot 9");
    ENDS_THE_WORLD(hf_replay(world, 2, HF_FORWARD, HF_F64, 1, values, values, 10), HF_ERROR_USAGE, "layer 2");
    ENDS_THE_WORLD(hf_replay_gather(world, layer, HF_FORWARD, HF_F64, 1, give_up, NULL), HF_ERROR_SOLVER,
                   "`gather` returned -3");
    hf_route_free(route);
    puts("passed");
}
