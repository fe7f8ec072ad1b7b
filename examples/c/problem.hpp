// What the solver is about, and its own data structures. The port changes none of this.
//
// It counts walks through a layered graph, with wrapping integers. In each layer, one key in 32 passes its count on
// to another key, which is created if it is new. A sweep replays all layers forward, and then backward.
#pragma once

#include <cinttypes>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <vector>

inline uint64_t mix(uint64_t x) {
    x += 0x9E3779B97F4A7C15;
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9;
    x = (x ^ x >> 27) * 0x94D049BB133111EB;
    return x ^ x >> 31;
}

struct Problem {
    static constexpr uint64_t one_in = 32;
    uint64_t keys, layers, sweeps;  // Keys lie below `keys`, and the lower half is there from the start.

    static Problem from_arguments(int argc, char** argv) {
        auto number = [&](int place) {
            char* end = nullptr;
            long long value = place < argc ? std::strtoll(argv[place], &end, 10) : 0;
            if (value > 0 && *end == '\0') return uint64_t(value);
            std::fprintf(stderr, "usage: %s KEYS LAYERS SWEEPS, all above 0\n", argv[0]);
            std::exit(2);
        };
        return {number(1), number(2), number(3)};
    }

    static int owner(uint64_t key, int processes) { return int(mix(key) % uint64_t(processes)); }
    static bool sends(uint64_t key, uint64_t layer) { return mix(key ^ (layer + 1) << 40) % one_in == 1; }
    uint64_t destination(uint64_t key, uint64_t layer) const { return mix(mix(key) + layer) % keys; }
};

// This process's keys, each with a slot, in order of insertion.
class KeyIndex {
public:
    std::vector<uint64_t> keys;

    uint32_t find_or_insert(uint64_t key) {
        if (2 * keys.size() >= buckets.size()) rebuild();
        uint32_t& bucket = probe(key);
        if (bucket == 0) {
            keys.push_back(key);
            bucket = uint32_t(keys.size());
        }
        return bucket - 1;
    }

    void insert_first_keys(const Problem& problem, int rank, int processes) {
        for (uint64_t key = 0; key < problem.keys / 2; key++)
            if (Problem::owner(key, processes) == rank) find_or_insert(key);
    }

private:
    std::vector<uint32_t> buckets;  // A slot plus one, or 0.

    uint32_t& probe(uint64_t key) {
        size_t place = mix(~key) % buckets.size();
        while (buckets[place] != 0 && keys[buckets[place] - 1] != key) place = (place + 1) % buckets.size();
        return buckets[place];
    }

    void rebuild() {
        buckets.assign(3 * keys.size() + 16, 0);
        for (uint32_t slot = 0; slot < keys.size(); slot++) probe(keys[slot]) = slot + 1;
    }
};

inline std::vector<uint64_t> first_counts(const KeyIndex& index, uint64_t sweep) {
    std::vector<uint64_t> counts(index.keys.size());
    for (size_t slot = 0; slot < counts.size(); slot++) counts[slot] = mix(index.keys[slot] + sweep);
    return counts;
}

inline uint64_t weighted_sum(const KeyIndex& index, const std::vector<uint64_t>& counts) {
    uint64_t sum = 0;
    for (size_t slot = 0; slot < counts.size(); slot++) sum += (mix(index.keys[slot]) | 1) * counts[slot];
    return sum;
}

// `getrusage` would give the launcher's size if that is more, since it counts from before `exec`.
inline uint64_t peak_rss_bytes() {
    uint64_t kib = 0;
    if (FILE* status = std::fopen("/proc/self/status", "r")) {
        for (char line[256]; std::fgets(line, sizeof line, status);) std::sscanf(line, "VmHWM: %" SCNu64, &kib);
        std::fclose(status);
    }
    return kib * 1024;
}

// The memory differs from run to run, so it is no part of the answer, which `test-resume` compares.
inline void print_answer(uint64_t keys, uint64_t walks, uint64_t peak_bytes) {
    std::fprintf(stderr, "peak_rss_bytes: %" PRIu64 "\n", peak_bytes);
    std::printf("{\"keys\": %" PRIu64 ", \"walks\": \"%" PRIu64 "\"}\n", keys, walks);
}
