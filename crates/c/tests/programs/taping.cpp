// Both tapes with wide values, tags, shifts and a growing index. An argument names a mistake to make.
#include <algorithm>
#include <bit>
#include <hashferry.hpp>

#include "expect.h"

using Complex = std::complex<double>;

std::string mistake;

// In layer l, every key sends i times its value to itself XOR 2^l, so key k ends as i to the number of its bits.
void add_by_shifts(hf::World& world, const hf::LinearHash& hash) {
    hf::Keys keys(world, "keys", 1, &hash);
    hf::Column<Complex> values(keys, "values");
    hf::AddTape<Complex> tape(world, "additions", {.targets = HF_SHIFTED, .has_tags = true});
    const hf_add_options options{1, HF_SPREAD, false, false};
    hf_add_tape* refused = nullptr;
    REFUSED(hf_add_tape_declare(world.get(), "odd", HF_F64, 3, &options, &refused), "width 3");
    REFUSED(hf_add_tape_replay(world.get(), tape.get(), HF_BOTH, values.get(), nullptr, nullptr), "HF_FORWARD");
    REFUSED(hf_add_tape_finish(world.get(), tape.get(), nullptr, nullptr), "`resolve` is NULL");

    hf::Column<uint64_t> whole(keys, "whole");
    REFUSED(hf_add_tape_replay(world.get(), tape.get(), HF_FORWARD, whole.get(), nullptr, nullptr), "another hf_type");

    const auto insert = [&](hf::Words arrived, std::span<uint32_t> slots) {
        std::ranges::copy(keys.insert(arrived), slots.begin());
    };
    world.once([&] {
        keys.insert_own(std::array<uint64_t, 1>{0});
        for (Complex& value : values) value = 1;
    });
    world.steps(6, [&](uint64_t layer) {
        std::vector<uint64_t> targets;
        std::vector<uint32_t> slots, tags(keys.size(), 77);
        for (uint64_t key : keys.all()) slots.push_back(slots.size()), targets.push_back(key ^ 1 << layer);
        tape.record({slots, targets, hash(targets), tags, hash(std::array<uint64_t, 1>{1u << layer})[0]}, insert);
    });
    tape.finish(insert);
    hf::Column<Complex> undeclared(keys);
    if (mistake == "undeclared") tape.replay(hf::Direction::forward, undeclared);
    tape.replay(hf::Direction::forward, values, [](hf::Entries senders, auto from, auto to) {
        if (mistake == "weigh") throw std::runtime_error("from a weight");
        for (size_t at = 0; at < to.size(); at++) to[at] = from[at] * Complex(0, senders.tags[at] == 77);
    });
    world.once([&] {
        EXPECT(world.all_reduce(keys.size()) == 64);
        const Complex powers[] = {1, {0, 1}, -1, {0, -1}};
        for (size_t slot = 0; slot < keys.size(); slot++)
            EXPECT(values[slot] == powers[std::popcount(keys[slot][0]) % 4]);
        tape.clear();
        EXPECT(world.layers().empty());
    });
}

using Swaps = hf::PairTape<float, 1>;

struct Doubling {
    Swaps::Pair turn(uint32_t, uint32_t, Swaps::Pair values) const {
        if (mistake == "turn") throw std::runtime_error("from a turn");
        return {2 * values[1], 2 * values[0]};
    }
};

struct DoublingBothWays : Doubling {
    Swaps::Pair turn_back(uint32_t layer, uint32_t tag, Swaps::Pair, Swaps::Pair adjoints, std::span<double> sums) {
        sums[0] += layer;
        return turn(layer, tag, adjoints);
    }
};

// A value walks from key 0 to key 31, and doubles at each step.
void walk_by_pairs(hf::World& world, const hf::LinearHash& hash) {
    Swaps tape(world, "pairs", hash, false);
    const std::vector<Swaps::Key> keys{{0}, {1}, {3}, {7}, {15}, {31}};
    const auto own = [&](uint32_t slot) { return std::vector<uint32_t>(world.owns(hash(keys[slot])[0]), slot); };
    world.steps(5, [&](uint32_t layer) {
        const auto slot_of = [](Swaps::Key key) { return std::popcount(key[0]); };
        tape.record({1u << layer}, own(layer), std::span(&keys[layer], own(layer).size()), {}, slot_of);
    });
    tape.compile(keys, own(0), own(5));
    const hf_pair_kernel no_kernel{};
    const std::array<float, 3> too_many{};
    hf::detail::Relay relay;
    auto three = hf::detail::source<float>(too_many, relay);
    REFUSED(hf_pair_tape_forward(world.get(), tape.get(), three, &no_kernel), "inputs here, not 3");
    tape.forward(std::vector<float>(own(0).size(), 3), Doubling());
    REFUSED(hf_pair_tape_backward(world.get(), tape.get(), three, 1, &no_kernel), "outputs here, not 3");
    const auto outputs = [&] { return tape.outputs(); };
    world.once([&] {
        for (float output : outputs()) EXPECT(output == 96);
    });
    if (mistake == "backward") tape.backward(outputs, 1, Doubling());
    tape.backward(outputs, 1, DoublingBothWays());
    world.once([&] {
        EXPECT(tape.results().kept_pairs == 5 && tape.sums()[0] == 10 && tape.input_adjoints().size() == own(0).size());
        for (float adjoint : tape.input_adjoints()) EXPECT(adjoint == 96 * 32);
        tape.clear();
        EXPECT(world.layers().empty() && tape.outputs().empty());
    });
}

int main(int count, char** arguments) {
    if (count > 1) mistake = arguments[1];
    return hf::run("taping", [](hf::World& world) {
        add_by_shifts(world, hf::LinearHash(1));
        walk_by_pairs(world, hf::LinearHash(1));
        world.checkpoint();
        if (world.rank() == 0) world.publish("right");
    });
}
