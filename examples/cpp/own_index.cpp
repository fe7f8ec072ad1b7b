// A solver with its own index, loops and arithmetic, on a tape of pairs: a kicked Ising model on a square lattice.
// It finds <Z> at the centre and its gradient by Pauli propagation, and survives a kill with no code for that.
#include <algorithm>
#include <bit>
#include <chrono>
#include <cmath>
#include <hashferry.hpp>
#include <numeric>
#include <sstream>
#include <unordered_map>

using Tape = hf::PairTape<double, 2>;
using Key = Tape::Key;  // A bit for each qubit that has an X, and one for each that has a Z.
using Pair = Tape::Pair;
using Slopes = std::span<double>;

bool anticommute(Key a, Key b) { return std::popcount((a[0] & b[1]) ^ (a[1] & b[0])) & 1; }

// The sign in i G P = ± Q.
bool is_negative(Key g, Key p) {
    const auto ys = [](uint64_t x, uint64_t z) { return std::popcount(x & z); };
    return (1 + ys(g[0], g[1]) + ys(p[0], p[1]) - ys(g[0] ^ p[0], g[1] ^ p[1]) + 2 * ys(g[1], p[0])) & 2;
}

// The circuit from its last gate to its first, with its angles, and so the tape's kernel.
struct Circuit {
    Key observable;
    std::vector<Key> gates;
    std::vector<uint32_t> parameters;  // For each gate. A kick has one for its X gates, and one for its ZZ gates.
    std::vector<double> cosines, sines, tangents;
    std::vector<std::array<uint64_t, 128>> columns;  // For each 64 gates, those that see each bit of a key.

    Circuit(uint32_t side, uint32_t kicks) : observable{0, 1ull << (side / 2 * side + side / 2)} {
        const auto add = [&](Key gate, uint32_t parameter) { gates.push_back(gate), parameters.push_back(parameter); };
        for (uint32_t kick = 0; kick < kicks; kick++) {
            for (uint32_t at = 0; at < side * side; at++) {
                if (at % side + 1 < side) add({0, 3ull << at}, 2 * kick);
                if (at + side < side * side) add({0, (1ull << side | 1) << at}, 2 * kick);
            }
            for (uint32_t at = 0; at < side * side; at++) add({1ull << at, 0}, 2 * kick + 1);
        }
        columns.resize(gates.size() / 64 + 1);
        for (size_t at = 0; at < gates.size(); at++)
            for (size_t bit = 0; bit < 128; bit++)
                columns[at / 64][bit] |= (gates[at][bit < 64] >> bit % 64 & 1) << at % 64;
    }

    void move_to(uint64_t point) {
        cosines.clear(), sines.clear(), tangents.clear();
        for (uint32_t parameter : parameters) {
            const double angle = (parameter % 2 ? 0.6 : 0.3) + 0.01 * double(point);
            cosines.push_back(std::cos(angle)), sines.push_back(std::sin(angle)), tangents.push_back(std::tan(angle));
        }
    }

    // Visits the gates in a run that anticommute with a key.
    void each_acting(Key key, uint32_t from, uint32_t until, auto&& visit) const {
        for (uint32_t first = from / 64 * 64; first < until; first += 64) {
            uint64_t acting = 0;
            for (size_t word : {0, 1})
                for (uint64_t bits = key[word]; bits; bits &= bits - 1)
                    acting ^= columns[first / 64][64 * word + std::countr_zero(bits)];
            if (from > first) acting &= ~0ull << (from - first);
            if (until < first + 64) acting &= ~(~0ull << (until - first));
            for (; acting; acting &= acting - 1) visit(first + std::countr_zero(acting));
        }
    }

    Pair turn(uint32_t gate, uint32_t is_negative, Pair v) const {
        const double c = cosines[gate], s = is_negative ? -sines[gate] : sines[gate];
        return {c * v[0] - s * v[1], c * v[1] + s * v[0]};
    }

    double idle(Key key, uint32_t from, uint32_t until, double value) const {
        each_acting(key, from, until, [&](uint32_t gate) { value *= cosines[gate]; });
        return value;
    }

    Pair turn_back(uint32_t gate, uint32_t is_negative, Pair before, Pair adjoints, Slopes slopes) const {
        const Pair after = turn(gate, is_negative, before);
        slopes[parameters[gate]] += (is_negative ? -1 : 1) * (adjoints[1] * after[0] - adjoints[0] * after[1]);
        return turn(gate, !is_negative, adjoints);
    }

    double idle_back(Key key, uint32_t from, uint32_t until, double before, double adjoint, Slopes slopes) const {
        adjoint = idle(key, from, until, adjoint);
        each_acting(key, from, until, [&](uint32_t at) { slopes[parameters[at]] -= tangents[at] * before * adjoint; });
        return adjoint;
    }
};

struct Hash {
    size_t operator()(Key key) const noexcept { return hf::mixing_hash(key); }
};

// This rank's terms, and the layers that made them.
struct Solver {
    hf::World& world;
    Circuit circuit;
    hf::LinearHash owners{2};
    Tape tape{world, "tape", owners};
    hf::Array<Key> keys{world, "keys"};
    hf::Array<double> coefficients{world, "coefficients"};
    std::unordered_map<Key, uint32_t, Hash> index = {};
    std::vector<uint32_t> inputs = {}, found_outputs = {};
    uint32_t searched = 0;

    // The arrays are declared state. The index is not, and catches up with them here.
    uint32_t find_or_add(Key key) {
        const std::span<Key> all = keys.span();
        for (uint32_t slot = index.size(); slot < all.size(); slot++) index.emplace(all[slot], slot);
        const auto [found, is_new] = index.emplace(key, all.size());
        if (is_new) keys.resize(index.size()), coefficients.resize(index.size()), keys[all.size()] = key;
        return found->second;
    }

    // Takes the coefficients through one gate. A term asks for its partner if it would give it more than `least`.
    void apply(uint32_t gate, double least) {
        const Key shift = circuit.gates[gate];
        std::vector<uint32_t> acted_on, slots, signs;
        std::vector<Key> asking;
        std::span<double> values = coefficients.span();
        for (const std::span<Key> all = keys.span(); const Key& key : all) {
            if (!anticommute(shift, key)) continue;
            const uint32_t slot = acted_on.emplace_back(&key - all.data());
            if (std::abs(circuit.sines[gate] * values[slot]) > least)
                slots.push_back(slot), asking.push_back(key), signs.push_back(is_negative(shift, key));
        }
        const hf::Layer layer = tape.record(shift, slots, asking, signs, [&](Key key) { return find_or_add(key); });
        values = coefficients.span();
        auto partners = world.begin(layer, hf::Direction::both, values);
        for (uint32_t slot : acted_on) values[slot] *= circuit.cosines[gate];
        // An end's tag is twice its pair's, plus 1 for the second term.
        partners.scatter([&](hf::Entries ends, std::span<const double> arrived) {
            for (size_t at = 0; at < arrived.size(); at++)
                values[ends.slots[at]] += (ends.tags[at] % 3 ? 1 : -1) * circuit.sines[gate] * arrived[at];
        });
    }

    void record(double least) {
        if (world.owns(owners(circuit.observable)[0])) inputs = {0};
        world.once([&] {
            if (!inputs.empty()) find_or_add(circuit.observable), coefficients[0] = 1;
        });
        circuit.move_to(0);
        world.steps(circuit.gates.size(), [&](uint64_t gate) { apply(gate, least); });
        index = {};
    }

    // In the state |0...0>, a string is worth 1 if it has no X, and else 0.
    const std::vector<uint32_t>& outputs() {
        for (const std::span<Key> all = keys.span(); searched < all.size(); searched++)
            if (all[searched][0] == 0) found_outputs.push_back(searched);
        return found_outputs;
    }
};

int main(int count, char** arguments) {
    return hf::run("kicked Ising", [&](hf::World& world) {
        const auto number = [&](int place, double least, double most) {
            const double given = count == 5 ? std::atof(arguments[place]) : NAN;
            if (given >= least && given <= most) return given;
            throw hf::Error(HF_ERROR_INPUT, "usage: own_index SIDE(1-8) KICKS(1-999) LEAST(1e-15-1) POINTS(1-999)");
        };
        const uint32_t side = number(1, 1, 8), kicks = number(2, 1, 999), points = number(4, 1, 999);
        hf::Array<double> results(world, "results");  // For each point, the value and then the gradient.
        Solver solver{world, Circuit(side, kicks)};
        Tape& tape = solver.tape;
        solver.record(number(3, 1e-15, 1));
        tape.compile(solver.keys, solver.inputs, [&] { return hf::Slots(solver.outputs()); });

        world.steps(points, [&](uint64_t point) {
            const auto start = std::chrono::steady_clock::now();
            solver.circuit.move_to(point);
            tape.forward(std::vector(solver.inputs.size(), 1.0), solver.circuit);
            tape.backward([&] { return std::vector(solver.outputs().size(), 1.0); }, 2 * kicks, solver.circuit);
            world.new_once([&] {
                const size_t first = results.size();
                results.resize(first + 1 + 2 * kicks);
                results[first] = world.all_reduce(std::accumulate(tape.outputs().begin(), tape.outputs().end(), 0.0));
                std::ranges::copy(tape.sums(), &results[first + 1]);
            });
            const std::chrono::duration<double> took = std::chrono::steady_clock::now() - start;
            if (world.rank() == 0) std::fprintf(stderr, "point %d took %.3f s\n", int(point), took.count());
        });

        const std::string report = world.once([&] {
            std::ostringstream json;
            json.precision(17);
            json << R"({"terms": )" << world.all_reduce(solver.keys.size()) << R"(, "pairs": )" << tape.results().pairs
                 << R"(, "stages": )" << tape.results().stages << R"(, "results": [)";
            for (const char* comma = ""; double result : results) json << std::exchange(comma, ", ") << result;
            return json.str() + "]}";
        });
        world.checkpoint();
        if (world.rank() == 0) world.publish(report);
    });
}
