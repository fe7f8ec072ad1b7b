// The rules of rules.py, for C and C++.

#include <hashferry.h>
#include <stdlib.h>
#include <unistd.h>

enum { RUN = 24, REST_US = 4000 };

typedef struct {
    uint64_t seed, keys, steps, most_arrays, most_layers, one_in;
    // This rank's keys.
    uint64_t first, count;
} rules;

typedef enum { NOTHING, APPEND, TRUNCATE, READ, RETAIN, DROP, REPLAY } action_kind;

// `number` is a length for APPEND and TRUNCATE. READ and REPLAY take `count` numbers from it on.
typedef struct {
    action_kind kind;
    size_t number, count;
    bool is_forward;
} action;

static uint64_t mix(uint64_t word) {
    word = (word ^ word >> 31) * 0x9E3779B97F4A7C15u;
    word = (word ^ word >> 29) * 0xBF58476D1CE4E5B9u;
    return word ^ word >> 32;
}

static uint64_t least(uint64_t one, uint64_t other) { return one < other ? one : other; }

static uint32_t hash_of(const rules *all, uint64_t key) { return (uint32_t)((key << 32) / all->keys); }

static rules rules_of(char **words, uint32_t rank, uint32_t size) {
    uint64_t given[6];
    for (int at = 0; at < 6; at++) given[at] = strtoull(words[at], NULL, 10);
    rules all = {given[0], given[1], given[2], given[3], given[4], given[5], 0, 0};
    for (uint64_t key = 0; key < all.keys; key++) {
        const uint32_t owner = hf_owner(hash_of(&all, key), size);
        all.first += owner < rank, all.count += owner == rank;
    }
    return all;
}

static uint64_t roll_of(const rules *all, uint64_t step) { return mix(all->seed << 32 | step); }

// Fills in the sends of a step's layer, and returns how many there are.
static size_t sends(const rules *all, uint64_t step, uint32_t *slots, uint64_t *targets, uint32_t *hashes) {
    size_t count = 0;
    for (uint32_t slot = 0; slot < all->count; slot++) {
        const uint64_t mixed = mix(all->first + slot + roll_of(all, step));
        if (mixed % all->one_in) continue;
        slots[count] = slot, targets[count] = (mixed >> 24) % (step % 4 ? all->keys : all->keys / 9 + 1);
        hashes[count] = hash_of(all, targets[count]), count++;
    }
    return count;
}

static action action_of(const rules *all, uint64_t step, size_t arrays, size_t layers) {
    const uint64_t roll = roll_of(all, step), kind = roll % 16, other = roll >> 8, end = other % (2 * all->keys);
    action next = {NOTHING, 0, 0, (roll & 64) != 0};
    if (kind < 5 && arrays < all->most_arrays)
        next.kind = APPEND, next.number = least(end - least(end, all->first), all->count);
    else if (kind < 5) next.kind = TRUNCATE, next.number = other % arrays;
    else if (kind < 7 && arrays) next.kind = READ, next.number = other % arrays;
    else if (kind == 7) next.kind = TRUNCATE, next.number = arrays - least(arrays, other % 3);
    else if (kind < 13 && layers < all->most_layers) next.kind = RETAIN;
    else if (layers) next.kind = kind < 13 ? DROP : REPLAY, next.number = other % layers;
    next.count = least(RUN, next.is_forward ? (next.kind == READ ? arrays : layers) - next.number : next.number + 1);
    return next;
}

static size_t nth(action run, size_t at) { return run.is_forward ? run.number + at : run.number - at; }

static uint64_t weight(const rules *all, const uint64_t *values) {
    uint64_t sum = 0;
    for (size_t slot = 0; slot < all->count; slot++) sum += mix(values[slot]) * (2 * (all->first + slot) + 1);
    return sum;
}
