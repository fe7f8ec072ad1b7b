// A value walks from key 0 through 70 pairs, on a pairing and on one with a kernel that does the same rotations. The
// argument says whether they are "declared", or saved at the program's "own" safe points, where a "forgetful" one
// leaves one out.
#include <cmath>
#include <hashferry.hpp>

#include "expect.h"

constexpr uint32_t gates = 70;
constexpr double angle = 1.4;

using Called = hf::KernelPairing<double, 2>;
using Key = Called::Key;

// Key n has its first n bits, and a last bit that each gate tests.
Key key(uint32_t bits) {
    return {bits < 64 ? (1ull << bits) - 1 : ~0ull, 1ull << 63 | (bits > 64 ? (1ull << (bits - 64)) - 1 : 0)};
}
Key shift(uint32_t gate) { return {key(gate)[0] ^ key(gate + 1)[0], key(gate)[1] ^ key(gate + 1)[1]}; }

struct Rotations {
    Called::Pair turn(uint32_t, uint32_t tag, Called::Pair v) const {
        EXPECT(tag == 21);
        return {std::cos(angle) * v[0] - std::sin(angle) * v[1], std::cos(angle) * v[1] + std::sin(angle) * v[0]};
    }

    Called::Pair turn_back(uint32_t gate, uint32_t tag, Called::Pair before, Called::Pair adjoints,
                           std::span<double> sums) const {
        const Called::Pair after = turn(gate, tag, before), back = turn(gate, tag, {adjoints[1], adjoints[0]});
        sums[0] += adjoints[1] * after[0] - adjoints[0] * after[1];
        return {back[1], back[0]};
    }
};

hf::Circuit circuit() {
    hf::Circuit made(2, 1);
    made.term(key(0), 1);
    for (uint32_t gate = 0; gate < gates; gate++) made.gate(shift(gate), key(0), {0});
    return made;
}

// Key n is rank n % P's, in slot n / P.
struct Walk {
    hf::World& world;
    hf::Pairing& pairing;
    Called& called;
    std::vector<Key> keys = {};

    std::vector<uint32_t> own(uint32_t bits) const {
        return std::vector(bits % world.size() == world.rank(), bits / world.size());
    }

    hf::Layer layer(uint32_t gate) {
        const std::vector<uint32_t> from = own(gate), to = own(gate + 1);
        const std::vector<uint32_t> hashes(from.size(),
                                           ((uint64_t((gate + 1) % world.size()) << 32) + (1u << 31)) / world.size());
        hf::Route route = world.open_round(hf::fixed(hashes, from), hf::Combine::no, [](std::span<const uint32_t>) {});
        return world.retain(route, from, to, std::vector(from.size(), 42u), std::vector(to.size(), 43u));
    }

    // Returns whether anything is left.
    bool work() {
        const std::vector<double> point{angle}, inputs(own(0).size(), 1), outputs(own(gates).size(), 1);
        const double right = std::pow(std::sin(angle), gates), slope = gates * right / std::tan(angle);
        if (!called.is_started()) {
            bool is_done;
            REFUSED(hf_pairing_evaluate_some(world.get(), pairing.get(), &angle, nullptr, nullptr, &is_done),
                    "`value` is NULL");
            REFUSED(hf_pairing_add(world.get(), pairing.get(), 1, nullptr, 1), "`keys` is NULL");
            REFUSED(hf_kernel_pairing_add(world.get(), called.get(), 1, shift(0).data(), nullptr, 0),
                    "must be started");
            called.start(keys, own(0));
        } else if (const uint32_t gate = pairing.layers(); gate < gates) {
            pairing.add(layer(gate), keys), called.add(layer(gate), shift(gate), keys);
        } else if (!called.is_finished()) {
            pairing.finish(keys, {own(gates), outputs}), called.finish(keys, own(gates));
        } else if (called.sums().empty() && !called.forward_some(inputs, Rotations())) {
        } else if (called.results().stages && !is_back()) {
            if (called.backward_some(outputs, 1, Rotations())) {
                for (double output : called.outputs()) EXPECT(std::abs(output - right) < 1e-13);
                for (double adjoint : called.input_adjoints()) EXPECT(std::abs(adjoint - right) < 1e-13);
                EXPECT(std::abs(called.sums()[0] - slope) < 1e-12 && called.results().kept_pairs == gates);
            }
        } else if (const auto answer = pairing.evaluate_some(point)) {
            EXPECT(std::abs(answer->value - right) < 1e-13 && std::abs(answer->gradient[0] - slope) < 1e-12);
            return false;
        }
        return true;
    }

    bool is_back() { return world.all_reduce(called.input_adjoints().size()) == 1; }
};

int main(int, char** arguments) {
    return hf::run("pairing", [&](hf::World& world) {
        const bool is_declared = arguments[1] == std::string("declared");
        hf::Pairing pairing = is_declared ? hf::Pairing(world, "pairs", circuit()) : hf::Pairing(world, circuit());
        Called called(world, false, is_declared ? "called" : nullptr);
        Walk walk{world, pairing, called};
        for (uint32_t bits = world.rank(); bits <= gates; bits += world.size()) walk.keys.push_back(key(bits));
        if (is_declared) {
            REFUSED(hf_pairing_restore(world.get(), "pairs", pairing.get()), "saved and restored for you");
            world.steps(UINT64_MAX, [&](uint64_t) { return walk.work(); });
            world.checkpoint();
        } else {
            pairing.restore("pairs"), called.restore("called");
            const hf_region regions[] = {pairing.region("pairs"), called.region("called")};
            const size_t named = arguments[1] == std::string("forgetful") ? 1 : 2;
            while (walk.work()) hf::check(hf_safe_point(world.get(), regions, named, nullptr, nullptr));
            hf::check(hf_commit(world.get(), regions, 2, nullptr, nullptr));
        }
        if (world.rank() == 0) world.publish("right");
    });
}
