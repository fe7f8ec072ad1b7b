// A solver as a lab has it before it meets hashferry: its own keys, hash table, arrays and loops.
// It finds <Z> at the centre of a kicked Ising lattice, and its gradient, by Pauli propagation.
//
// All that leaves a rank goes through a `Network`. own_arrays.cpp has one on layers, own_pairs.cpp one on a
// pairing, and benchmarks/own_solver one on MPI.
#pragma once

#include <array>
#include <bit>
#include <chrono>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <random>
#include <sstream>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

// A Pauli string: the qubits with an X or a Y, and those with a Z or a Y.
struct Key {
    uint64_t x, z;
    bool operator==(const Key&) const = default;
    Key operator^(Key other) const { return {x ^ other.x, z ^ other.z}; }

    void each_bit(auto&& visit) const {
        for (uint64_t bits = x; bits; bits &= bits - 1) visit(std::countr_zero(bits));
        for (uint64_t bits = z; bits; bits &= bits - 1) visit(64 + std::countr_zero(bits));
    }
};

// It is linear, so all of a rank's partners under one gate lie on one other rank, if P is a power of two.
inline uint32_t owner_hash(Key key) {
    static const auto of_bit = [] {
        std::array<uint32_t, 128> hashes;
        for (std::mt19937 random; uint32_t& hash : hashes) hash = random();
        return hashes;
    }();
    uint32_t hash = 0;
    key.each_bit([&](int bit) { hash ^= of_bit[bit]; });
    return hash;
}

struct Gate {
    Key key;
    uint32_t parameter;

    // Whether a term gains its partner's value times the sine, or loses that. It holds for X and ZZ gates.
    bool adds_to(Key term) const { return (key.x != 0) == ((term.x & term.z & (key.x | key.z)) != 0); }
};

struct Problem {
    Key observable;
    std::vector<Gate> gates;  // From the circuit's last to its first.
    uint32_t parameters, points;
    double coupling, field, least;

    Problem(int count, char** arguments) {
        const auto number = [&](int place, double low, double high) {
            const double given = count == 7 ? std::atof(arguments[place]) : NAN;
            if (given >= low && given <= high) return given;
            throw std::invalid_argument(
                "the arguments are SIDE(1-8) KICKS(1-999) ZZ_ANGLE(0-1) X_ANGLE(0-1) LEAST(1e-15-1) POINTS(1-50)");
        };
        const uint32_t side = number(1, 1, 8), kicks = number(2, 1, 999);
        coupling = number(3, 0, 1), field = number(4, 0, 1), least = number(5, 1e-15, 1), points = number(6, 1, 50);
        observable = {0, 1ull << (side / 2 * side + side / 2)};
        for (parameters = 0; parameters < 2 * kicks; parameters += 2) {
            for (uint32_t site = 0; site < side * side; site++) {
                if (site % side + 1 < side) gates.push_back({{0, 3ull << site}, parameters});
                if (site + side < side * side) gates.push_back({{0, (1ull << side | 1) << site}, parameters});
            }
            for (uint32_t site = 0; site < side * side; site++) gates.push_back({{1ull << site, 0}, parameters + 1});
        }
    }

    // It stays below pi / 2, since the way back divides by the cosine.
    double angle(size_t gate, uint64_t point) const {
        return (gates[gate].parameter % 2 ? field : coupling) + 0.01 * double(point);
    }
};

// Finds a key's slot, by linear probing.
class Table {
public:
    uint32_t find_or_add(Key key, std::vector<Key>& keys) {
        if (3 * keys.size() >= 2 * cells_.size()) {
            cells_.assign(std::bit_ceil(3 * keys.size() / 2 + 64), empty);
            for (uint32_t slot = 0; slot < keys.size(); slot++) cell_of(keys[slot], keys) = slot;
        }
        uint32_t& cell = cell_of(key, keys);
        if (cell == empty) cell = keys.size(), keys.push_back(key);
        return cell;
    }

private:
    static constexpr uint32_t empty = UINT32_MAX;

    uint32_t& cell_of(Key key, const std::vector<Key>& keys) {
        uint64_t hash = key.x * 0x9e3779b97f4a7c15;
        hash = (hash ^ hash >> 32 ^ key.z) * 0xd6e8feb86659fd93;
        for (size_t at = (hash ^ hash >> 32) * 0x9e3779b97f4a7c15 >> 32;; at++)
            if (uint32_t& cell = cells_[at & (cells_.size() - 1)]; cell == empty || keys[cell] == key) return cell;
    }

    std::vector<uint32_t> cells_;
};

// The keys, transposed, so that a gate tests 64 terms at once.
class BitPlanes {
public:
    void extend_to(const std::vector<Key>& keys) {
        for (auto& plane : planes_) plane.resize((keys.size() + 63) / 64);
        for (; slots_ < keys.size(); slots_++)
            keys[slots_].each_bit([&](int bit) { planes_[bit][slots_ / 64] |= 1ull << slots_ % 64; });
    }

    // Visits the slots below `end` whose terms anticommute with a gate on one or two qubits.
    void each_turned(Key gate, size_t end, auto&& visit) const {
        const uint64_t *first = nullptr, *second = nullptr;
        Key{gate.z, gate.x}.each_bit([&](int bit) { second = std::exchange(first, planes_[bit].data()); });
        for (size_t word = 0; 64 * word < end; word++) {
            uint64_t turned = first[word] ^ (second ? second[word] : 0);
            if (end - 64 * word < 64) turned &= (1ull << end % 64) - 1;
            for (; turned; turned &= turned - 1) visit(uint32_t(64 * word + std::countr_zero(turned)));
        }
    }

private:
    std::array<std::vector<uint64_t>, 128> planes_;
    size_t slots_ = 0;
};

// All that a restart needs, beside the network's own pairs.
struct State {
    std::vector<Key> keys;
    std::vector<double> values;
    std::vector<uint32_t> slots_after;  // For each gate that is done.
    std::vector<double> results;        // For each point that is done, the value and then the gradient.
};

// The terms that ask for their partners under a gate.
struct Requests {
    std::vector<Key> partners;
    std::vector<uint32_t> slots, signs;

    // Narrows the slots and the signs to those whose flags are set.
    void keep(const std::vector<uint8_t>& flags) {
        size_t kept = 0;
        for (size_t at = 0; at < flags.size(); at++)
            slots[kept] = slots[at], signs[kept] = signs[at], kept += flags[at];
        slots.resize(kept), signs.resize(kept);
    }
};

// A partner's answer. If both terms ask, only one request is kept.
struct Answer {
    uint32_t slot, sign;
    bool is_kept;
};

template <class Network>
class Solver {
public:
    Solver(const Problem& problem, Network& network) : problem_(problem), network_(network) {}

    // Returns the result as JSON.
    std::string run() {
        if (!network_.restore(state_) && network_.owns(owner_hash(problem_.observable)))
            state_.keys = {problem_.observable}, state_.values = {1};
        planes_.extend_to(state_.keys);
        timed("the build", [&] {
            for (Table table; state_.slots_after.size() < problem_.gates.size(); network_.safe_point(state_))
                add_gate(state_.slots_after.size(), table);
        });
        const size_t width = 1 + problem_.parameters;
        for (size_t point = state_.results.size() / width; point < problem_.points; point++) {
            timed("point " + std::to_string(point), [&] {
                if constexpr (requires { network_.evaluate(point); }) planes_ = {}, network_.evaluate(point);
                else evaluate(point);
            });
            network_.safe_point(state_);
        }
        network_.commit(state_);

        std::vector<double> terms{double(state_.slots_after.back())};
        network_.sum(terms);
        std::ostringstream json;
        json.precision(17);
        json << R"({"terms": )" << terms[0] << R"(, "results": [)";
        for (const char* comma = ""; double result : state_.results) json << std::exchange(comma, ", ") << result;
        return json.str() + "]}";
    }

private:
    void timed(const std::string& what, auto&& work) {
        const auto start = std::chrono::steady_clock::now();
        work();
        const std::chrono::duration<double> took = std::chrono::steady_clock::now() - start;
        if (network_.rank() == 0) std::fprintf(stderr, "%s took %.4f s\n", what.c_str(), took.count());
    }

    // A term asks for its partner if it would give it more than `least`.
    void add_gate(size_t number, Table& table) {
        std::vector<Key>& keys = state_.keys;
        std::vector<double>& values = state_.values;
        const Gate gate = problem_.gates[number];
        const double sine = std::sin(problem_.angle(number, 0));
        const auto asks = [&](size_t slot) {
            return slot < values.size() && std::abs(sine * values[slot]) > problem_.least;
        };
        Requests requests;
        planes_.each_turned(gate.key, keys.size(), [&](uint32_t slot) {
            if (!asks(slot)) return;
            requests.partners.push_back(keys[slot] ^ gate.key);
            requests.slots.push_back(slot), requests.signs.push_back(gate.adds_to(keys[slot]));
        });
        network_.pair_up(gate.key, requests, [&](Key key) {
            const uint32_t slot = table.find_or_add(key, keys);
            return Answer{slot, gate.adds_to(key), !asks(slot) || gate.adds_to(key)};
        });
        values.resize(keys.size()), planes_.extend_to(keys), state_.slots_after.push_back(keys.size());
        turn(number, 0);
    }

    void turn(size_t gate, uint64_t point) {
        const double cosine = std::cos(problem_.angle(gate, point)), sine = std::sin(problem_.angle(gate, point));
        double* const values = state_.values.data();
        network_.template swap<double>(
            gate, [=](uint32_t slot) { return values[slot]; },
            [&] { each_turned(gate, [=](uint32_t slot) { values[slot] *= cosine; }); },
            [=](uint32_t slot, uint32_t adds, double partner) { values[slot] += (adds ? sine : -sine) * partner; });
    }

    // Undoes a gate for the values, takes their adjoints through it, and returns the slope in its angle.
    double turn_back(size_t gate, uint64_t point, double* adjoints) {
        using Both = std::array<double, 2>;
        const double cosine = std::cos(problem_.angle(gate, point)), sine = std::sin(problem_.angle(gate, point));
        const double secant = 1 / cosine;
        double *const values = state_.values.data(), lone_products = 0, slope = 0;
        const auto as_if_lone = [&] {
            double sum = 0;
            each_turned(gate, [&, cosine, secant](uint32_t slot) {
                sum += values[slot] * adjoints[slot];
                values[slot] *= secant, adjoints[slot] *= cosine;
            });
            lone_products = sum;
        };
        const auto with_partner = [&, cosine, sine, secant](uint32_t slot, uint32_t adds, Both partner) {
            const double sign = adds ? 1 : -1, value = values[slot] * cosine, adjoint = adjoints[slot] * secant;
            slope += adjoint * (sign * partner[0] + sine * secant * value);
            values[slot] = cosine * value - sign * sine * partner[0];
            adjoints[slot] = cosine * adjoint - sign * sine * partner[1];
        };
        network_.template swap<Both>(
            gate, [=](uint32_t slot) { return Both{values[slot], adjoints[slot]}; }, as_if_lone, with_partner);
        return slope - sine * secant * lone_products;
    }

    void each_turned(size_t gate, auto&& visit) const {
        planes_.each_turned(problem_.gates[gate].key, state_.slots_after[gate], visit);
    }

    // In the state |0...0>, a string is worth 1 if it has no X and no Y, and else 0.
    void evaluate(uint64_t point) {
        const std::vector<Key>& keys = state_.keys;
        std::vector<double>&values = state_.values, adjoints(keys.size()), sums(1 + problem_.parameters);
        values.resize(keys.size());
        for (size_t slot = 0; slot < keys.size(); slot++) values[slot] = keys[slot] == problem_.observable;
        for (size_t gate = 0; gate < problem_.gates.size(); gate++) turn(gate, point);
        for (size_t slot = 0; slot < keys.size(); slot++) sums[0] += values[slot] * (adjoints[slot] = !keys[slot].x);
        for (size_t gate = problem_.gates.size(); gate-- > 0;)
            sums[1 + problem_.gates[gate].parameter] += turn_back(gate, point, adjoints.data());
        network_.sum(sums);
        state_.results.insert(state_.results.end(), sums.begin(), sums.end());
        values.clear();  // No commit needs them now.
    }

    const Problem& problem_;
    Network& network_;
    State state_;
    BitPlanes planes_;
};
