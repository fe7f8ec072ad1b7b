// A solver whose layers are so light that their exchanges are most of its time. In each layer, a few keys of every rank
// add a share of their values to random keys. It builds the layers, and then sweeps through them forward and backward.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <numeric>
#include <span>
#include <stdexcept>
#include <string>
#include <unordered_map>
#include <vector>

inline uint64_t mixed(uint64_t bits) {
    for (int turn = 0; turn < 3; turn++) bits = (bits ^ bits >> 32) * 0xd6e8feb86659fd93 + 1;
    return bits;
}
inline uint32_t owner_hash(uint64_t key) { return mixed(key) >> 32; }
inline uint32_t owner_of(uint64_t key, uint32_t size) { return uint64_t(owner_hash(key)) * size >> 32; }

struct Problem {
    uint64_t keys, layers, sends, sweeps;

    Problem(int count, char** words) {
        if (count != 5) throw std::invalid_argument("usage: KEYS LAYERS SENDS_A_RANK SWEEPS");
        keys = std::stoull(words[1]), layers = std::stoull(words[2]);
        sends = std::stoull(words[3]), sweeps = std::stoull(words[4]);
    }
};

// Returns a line of JSON, with the microseconds of one layer in the build and in the median sweep.
template <class Network>
std::string solve(const Problem& problem, Network& network) {
    const auto micros_since = [](auto start) {
        return std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - start).count();
    };
    std::unordered_map<uint64_t, uint32_t> slot_of;
    std::vector<double> values;
    for (uint64_t key = 0; key < problem.keys; key++)
        if (owner_of(key, network.size()) == network.rank())
            slot_of.emplace(key, values.size()), values.push_back(1 + key % 5);

    network.sum(0);
    auto start = std::chrono::steady_clock::now();
    std::vector<uint64_t> targets(problem.sends);
    std::vector<uint32_t> sources(problem.sends);
    uint64_t draws = uint64_t(network.rank()) << 48;
    for (uint64_t layer = 0; layer < problem.layers; layer++) {
        for (uint32_t& source : sources) source = mixed(draws++) % values.size();
        for (uint64_t& target : targets) target = mixed(draws++) % problem.keys;
        network.add_layer(sources, targets, [&](uint64_t key) { return slot_of.at(key); });
        network.safe_point(values);
    }
    network.sum(0);
    const double build = micros_since(start) / problem.layers;

    std::vector<double> sweeps;
    double total = 0;
    const auto read = [&](uint32_t slot) { return 1e-4 * values[slot]; };
    const auto add = [&](uint32_t slot, double share) { values[slot] += share; };
    while (sweeps.size() < problem.sweeps) {
        start = std::chrono::steady_clock::now();
        for (size_t layer = 0; layer < problem.layers; layer++) network.replay(layer, true, read, add);
        for (size_t layer = problem.layers; layer-- > 0;) network.replay(layer, false, read, add);
        network.sum(0);
        sweeps.push_back(micros_since(start) / (2 * problem.layers));
        network.safe_point(values);
        total = network.sum(std::reduce(values.begin(), values.end()));
    }
    std::ranges::sort(sweeps);
    char line[200];
    std::snprintf(line, sizeof line, R"({"total": %.17g, "build": %g, "replay": %g})", total, build,
                  sweeps.at(sweeps.size() / 2));
    return line;
}
