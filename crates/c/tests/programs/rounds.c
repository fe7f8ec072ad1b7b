// Every kind of round and replay, on several ranks. Key k is slot k at both ends, so each end can check the other.

#include "expect.h"

enum { SENT = 3000, KEYS = 1000 };

static hf_world* world;
static uint32_t rank, size, keys[SENT], hashes[SENT], marks[SENT];
static struct arrivals arrived;

static uint32_t owner(uint32_t key) { return hf_owner(hf_mixing_hash(&key, sizeof key), size); }

// Each rank sends each key three times.
static hf_route* send_keys(hf_form form, bool combine) {
    for (uint32_t at = 0; at < SENT; at++) {
        keys[at] = (at * 7 + rank) % KEYS;
        hashes[at] = hf_mixing_hash(&keys[at], sizeof(uint32_t));
        marks[at] = keys[at] % 5;
    }
    hf_route* route;
    arrived.count = 0;
    OK(hf_open_round(world, &(hf_records){SENT, hashes, keys, 4, form, marks, "uint32_t"}, combine, collect, &arrived,
                     &route));
    EXPECT(hf_route_sent(route) == SENT && hf_route_arrived(route) == arrived.count);
    for (size_t at = 0; at < arrived.count; at++) EXPECT(owner(arrived.keys[at]) == rank);
    return route;
}

static hf_layer retain(hf_route* route, const uint32_t* source_tags) {
    hf_layer layer;
    OK(hf_retain(world, route, &(hf_ends){SENT, keys, source_tags}, &(hf_ends){arrived.count, arrived.keys, NULL},
                 &layer));
    hf_route_free(route);
    return layer;
}

static void values_and_replies_follow_a_route(void) {
    static double sent[SENT][2], got[MOST_ARRIVALS][2];
    static int32_t answers[SENT];
    hf_route* route = send_keys(HF_TAGGED, false);
    for (size_t at = 0; at < SENT; at++) sent[at][0] = keys[at], sent[at][1] = -0.5 * keys[at];
    OK(hf_forward(world, route, HF_F64, 2, sent, SENT, got, arrived.count));
    for (size_t at = 0; at < arrived.count; at++)
        EXPECT(got[at][0] == arrived.keys[at] && got[at][1] == -0.5 * got[at][0] &&
               arrived.marks[at] == arrived.keys[at] % 5);
    OK(hf_backward(world, route, HF_I32, 1, arrived.keys, arrived.count, answers, SENT));
    EXPECT(memcmp(answers, keys, sizeof keys) == 0);
    hf_route_free(route);
}

#define REPLAY_BY_SLOT(T, type) \
    do { \
        static T from[KEYS][2], to[KEYS][2]; \
        for (size_t key = 0; key < KEYS; key++) from[key][0] = 1, from[key][1] = 2, to[key][0] = to[key][1] = 5; \
        OK(hf_replay(world, layer, HF_FORWARD, type, 2, from, to, KEYS)); \
        for (uint32_t key = 0; key < KEYS; key++) { \
            uint32_t senders = owner(key) == rank ? 3 * size : 0; \
            EXPECT(to[key][0] == (T)(5 + senders) && to[key][1] == (T)(5 + 2 * senders)); \
        } \
        OK(hf_replay_read(world, layer, HF_BACKWARD, type, 2, to, KEYS)); \
        memset(to, 0, sizeof to); \
        OK(hf_replay_add(world, to, KEYS)); \
        for (uint32_t key = 0; key < KEYS; key++) EXPECT(to[key][0] == (T)(3 * (5 + 3 * size))); \
    } while (0)

static void every_type_replays_by_slot(bool combine) {
    hf_layer layer = retain(send_keys(HF_FIXED, combine), NULL);
    uint64_t entries = arrived.count;
    OK(hf_all_reduce(world, HF_SUM, HF_U64, &entries, 1));
    EXPECT(combine ? entries <= (uint64_t)KEYS * size : entries == (uint64_t)SENT * size);
    REPLAY_BY_SLOT(double, HF_F64);
    REPLAY_BY_SLOT(float, HF_F32);
    REPLAY_BY_SLOT(uint64_t, HF_U64);
    REPLAY_BY_SLOT(int64_t, HF_I64);
    REPLAY_BY_SLOT(uint32_t, HF_U32);
    REPLAY_BY_SLOT(int32_t, HF_I32);
    REPLAY_BY_SLOT(uint8_t, HF_U8);
}

static int give_slots(void* context, const hf_entries* entries, void* values) {
    (void)context;
    memcpy(values, entries->slots, entries->count * sizeof(uint32_t));
    return 0;
}

static int expect_slots(void* seen, const hf_entries* entries, const void* values) {
    EXPECT(memcmp(values, entries->slots, entries->count * sizeof(uint32_t)) == 0);
    for (size_t at = 0; at < entries->count; at++)
        EXPECT(entries->tags[at] == (entries->first + at < SENT ? entries->slots[at] % 5 : 0));
    *(size_t*)seen += entries->count;
    return 0;
}

static void callbacks_see_slots_tags_and_positions(void) {
    hf_layer layer = retain(send_keys(HF_FIXED, false), marks);
    size_t seen = 0;
    OK(hf_replay_gather(world, layer, HF_BOTH, HF_U32, 1, give_slots, NULL));
    OK(hf_replay_scatter(world, expect_slots, &seen));
    EXPECT(seen == SENT + arrived.count);
}

static void a_route_is_narrowed_and_joined(void) {
    static uint8_t sent_flags[SENT], arrived_flags[MOST_ARRIVALS];
    static uint32_t sent[SENT], expected[MOST_ARRIVALS], got[MOST_ARRIVALS];
    size_t sent_count = 0, arrived_count = 0;
    hf_route* routes[2];
    for (uint32_t half = 0; half < 2; half++) {
        routes[half] = send_keys(HF_FIXED, false);
        for (size_t at = 0; at < SENT; at++)
            if ((sent_flags[at] = keys[at] % 3 == half)) sent[sent_count++] = keys[at];
        for (size_t at = 0; at < arrived.count; at++)
            if ((arrived_flags[at] = arrived.keys[at] % 3 == half)) expected[arrived_count++] = arrived.keys[at];
        OK(hf_route_keep(world, routes[half], sent_flags, SENT, arrived_flags, arrived.count));
    }
    OK(hf_route_append(routes[0], routes[1]));
    OK(hf_forward(world, routes[0], HF_U32, 1, sent, sent_count, got, arrived_count));
    EXPECT(sent_count > 0 && memcmp(got, expected, sizeof got) == 0);
    hf_route_free(routes[0]);
    hf_route_free(routes[1]);
}

static int expect_words(void* seen, size_t count, const void* data, const uint32_t* lengths) {
    for (const char* word = data; count > 0; count--, word += *lengths++, ++*(size_t*)seen)
        EXPECT(*lengths == rank && memcmp(word, "aaaaaaaaaaaaaaaa", rank) == 0);
    return 0;
}

static void ragged_records_reach_the_ranks_that_the_solver_names(void) {
    char letters[16 * 16];
    size_t seen = 0;
    memset(letters, 'a', sizeof letters);
    for (uint32_t to = 0; to < size; to++) hashes[to] = hf_hash_for_rank(to, size), marks[to] = to;
    OK(hf_open_round(world, &(hf_records){size, hashes, letters, 0, HF_RAGGED, marks, "char"}, false, expect_words,
                     &seen, NULL));
    EXPECT(seen == size);
}

static void a_shift_round_moves_every_key_by_a_generator(void) {
    uint64_t generators[10];
    for (int bit = 0; bit < 10; bit++) generators[bit] = 1u << bit;
    hf_linear_hash* linear;
    OK(hf_linear_hash_new(1, 7, generators, 10, &linear));
    const uint64_t generator = 0x2A5;
    uint32_t shift, hash;
    size_t own = 0;
    OK(hf_linear_hash_keys(linear, &generator, 1, &shift));
    for (uint64_t key = 0; key < 1024; key++) {
        OK(hf_linear_hash_keys(linear, &key, 1, &hash));
        if (hf_owner(hash, size) == rank) keys[own] = (uint32_t)(key ^ generator), hashes[own++] = hash ^ shift;
    }
    arrived.count = 0;
    OK(hf_shift_round(world, &(hf_records){own, hashes, keys, 4, HF_FIXED, NULL, "uint32_t"}, shift, collect, &arrived,
                      NULL));
    EXPECT(arrived.count == own && own + 1 >= 1024 / size);
    for (size_t at = 0; at < arrived.count; at++) {
        OK(hf_linear_hash_keys(linear, &(uint64_t){arrived.keys[at]}, 1, &hash));
        EXPECT(hf_owner(hash, size) == rank);
    }
    hf_linear_hash_free(linear);
}

static void collectives_agree(void) {
    int64_t least = -(int64_t)rank;
    float most = (float)rank;
    uint32_t word = rank;
    OK(hf_all_reduce(world, HF_MIN, HF_I64, &least, 1));
    OK(hf_all_reduce(world, HF_MAX, HF_F32, &most, 1));
    OK(hf_broadcast(world, size - 1, &word, sizeof word));
    OK(hf_barrier(world));
    EXPECT(least == 1 - (int64_t)size && most == (float)(size - 1) && word == size - 1);
}

static void layers_are_listed_and_dropped(void) {
    hf_layer layers[3] = {0};
    size_t count;
    hf_stats before, after;
    OK(hf_list_layers(world, layers, 2, &count));
    EXPECT(count == 3 && layers[0] == 1 && layers[1] == 2 && layers[2] == 0);
    OK(hf_measure(world, &before));
    OK(hf_drop_layers_before(world, 2));
    OK(hf_drop_layers_from(world, 3));
    OK(hf_release_scratch(world));
    OK(hf_list_layers(world, layers, 3, &count));
    OK(hf_measure(world, &after));
    EXPECT(count == 1 && layers[0] == 2 && (size == 1 || after.traffic_bytes < before.traffic_bytes));
}

int main(void) {
    OK(hf_join("rounds", 6, &world));
    rank = hf_rank(world), size = hf_size(world);
    OK(hf_set_radix(world, 2));
    values_and_replies_follow_a_route();
    every_type_replays_by_slot(false);
    every_type_replays_by_slot(true);
    callbacks_see_slots_tags_and_positions();
    a_route_is_narrowed_and_joined();
    ragged_records_reach_the_ranks_that_the_solver_names();
    a_shift_round_moves_every_key_by_a_generator();
    collectives_agree();
    layers_are_listed_and_dropped();
    OK(hf_show_progress(world, KEYS, 1, 1));
    if (rank == 0) OK(hf_publish(world, "passed", 6));
    OK(hf_finish(world));
}
