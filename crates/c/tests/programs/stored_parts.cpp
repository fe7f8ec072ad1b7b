// The solvers of the stored folders in tests/folders, one for each part of the library that saves itself.
// The argument names one. All but the propagator read SEED from the environment in their first step, so a resume that
// is not given SEED gets the same answer only from the folder. Change nothing that they save.
#include <bit>
#include <cmath>
#include <hashferry.hpp>
#include <numeric>
#include <sstream>

using Numbers = std::vector<uint64_t>;

// What a solver publishes: its results, and the steps that this launch had to run for them.
struct Report {
    std::vector<double> results, seconds;
    uint64_t steps = 0;
};

uint64_t seed() { return std::getenv("SEED") ? std::strtoull(std::getenv("SEED"), nullptr, 10) : 0; }
uint64_t draw(uint64_t a, uint64_t b) { return hf::mixing_hash(std::array{a, b}); }

// A sum that wraps, cut to what a double holds exactly.
double exact(uint64_t sum) { return double((sum ^ sum >> 32) & 0xffff'ffff'ffff); }

Numbers first_keys(uint64_t count) {
    Numbers keys(count);
    std::iota(keys.begin(), keys.end(), 0);
    return keys;
}

// Every kind of declared state in nested steps, with a retained layer.
void declared(hf::World& world, Report& report) {
    hf::Keys keys(world, "keys");
    hf::Column<std::array<uint64_t, 2>> rows(keys, "rows", {5, 0});
    hf::Column<uint64_t> values(keys, "values");
    hf::Array<uint64_t> pending(world, "pending");
    hf::Variable<uint64_t> total(world, "total", hf::shared);
    const uint64_t start = world.once([&] {
        keys.insert_own(first_keys(40));
        return *total = seed();
    });
    world.checkpoint();
    world.steps(4, [&](uint64_t sweep) {
        world.once([&] {
            pending.resize(keys.size()), report.steps++;
            for (size_t slot = 0; slot < keys.size(); slot++) pending[slot] = draw(keys[slot][0], start + sweep) % 300;
        });
        world.once([&] {
            for (uint32_t slot : keys.send(Numbers(pending.begin(), pending.end())).slots) rows[slot][1] += *total;
            pending.resize(0), *total = 31 * *total + sweep, report.steps++;
        });
    });
    const hf::Layer layer = world.build([&] {
        Numbers targets;
        std::vector<uint32_t> sources;
        for (uint64_t key : keys.all()) sources.push_back(sources.size()), targets.push_back(key % 40);
        const hf::Keys::Sent sent = keys.send(targets);
        report.steps++;
        return world.retain(sent.route, sources, sent.slots);
    });
    world.steps(6, [&](uint64_t step) {
        for (size_t slot = 0; slot < keys.size(); slot++) values[slot] += rows[slot][0] + 3 * rows[slot][1];
        world.replay(layer, step % 2 ? hf::Direction::backward : hf::Direction::forward, values.span(), values.span());
        report.steps++;
    });
    report.results = world.once([&] {
        uint64_t sum = 0;
        for (size_t slot = 0; slot < keys.size(); slot++) sum += draw(keys[slot][0], start) * values[slot];
        return std::vector{exact(world.all_reduce(sum)), exact(*total)};
    });
    world.checkpoint();
}

// Sparse layers, which share waves. Hot targets come with tags, and spread ones with a fixed index.
void additions(hf::World& world, Report& report, hf_targets targets) {
    constexpr uint64_t KEYS = 512;
    const hf::LinearHash hash(1);
    hf::Keys keys(world, "keys", 1, &hash);
    hf::Column<uint64_t> values(keys, "values");
    hf::Array<double> results(world, "results");
    const bool has_tags = targets == HF_HOT;
    hf::AddTape<uint64_t> tape(world, "tape", {1, targets, has_tags, targets == HF_SPREAD});
    const auto insert = [&](hf::Words arrived, std::span<uint32_t> slots) {
        std::ranges::copy(keys.insert(arrived), slots.begin());
    };
    const uint64_t start = world.once([&] {
        keys.insert_own(first_keys(targets == HF_SPREAD ? KEYS : KEYS / 2));
        return seed();
    });
    world.checkpoint();
    world.steps(90, [&](uint64_t layer) {
        const uint64_t shift = draw(start, layer) % KEYS;
        Numbers to;
        std::vector<uint32_t> slots, tags;
        for (uint32_t slot = 0; slot < keys.size(); slot++) {
            const uint64_t key = keys[slot][0], drawn = draw(key, start + layer);
            if (drawn % 50) continue;
            slots.push_back(slot), tags.resize(has_tags * slots.size(), key % 7);
            to.push_back(targets == HF_SHIFTED ? key ^ shift : drawn / 50 % (has_tags ? 2 << layer % 9 : KEYS));
        }
        tape.record({slots, to, hash(to), tags, targets == HF_SHIFTED ? hash(std::array{shift})[0] : 0}, insert);
        report.steps++;
    });
    tape.finish(insert);
    world.steps(4, [&](uint64_t pass) {
        world.once([&] {
            for (size_t slot = 0; slot < keys.size(); slot++) values[slot] = draw(keys[slot][0], pass);
            report.steps++;
        });
        const auto weigh = [&](hf::Entries senders, auto from, auto to) {
            for (size_t at = 0; at < to.size(); at++) to[at] = from[at] * (2 + 2 * senders.tags[at]);
        };
        tape.replay(pass % 2 ? hf::Direction::backward : hf::Direction::forward, values, weigh);
        world.new_once([&] {
            uint64_t sum = 0;
            for (size_t slot = 0; slot < keys.size(); slot++) sum += draw(keys[slot][0], start) * values[slot];
            results.resize(pass + 1), results[pass] = exact(world.all_reduce(sum));
        });
    });
    report.results = world.once([&] { return std::vector(results.begin(), results.end()); });
    world.checkpoint();
}

using Pairs = hf::PairTape<double, 1>;

// Rotations whose angles follow from the layer, the tag and the pass. An idle term fades.
struct Rotations {
    double pass;

    Pairs::Pair turn(uint32_t layer, uint32_t tag, Pairs::Pair v, double sign = 1) const {
        const double angle = sign * (0.3 + 0.01 * layer + 0.2 * tag + 0.1 * pass);
        return {std::cos(angle) * v[0] - std::sin(angle) * v[1], std::cos(angle) * v[1] + std::sin(angle) * v[0]};
    }

    double idle(Pairs::Key key, uint32_t from, uint32_t until, double value) const {
        return value * std::pow(1 - 0.002 * double(key[0] % 5), until - from);
    }

    Pairs::Pair turn_back(uint32_t layer, uint32_t tag, Pairs::Pair before, Pairs::Pair adjoints,
                          std::span<double> sums) const {
        const Pairs::Pair after = turn(layer, tag, before);
        sums[layer % 2] += adjoints[1] * after[0] - adjoints[0] * after[1];
        return turn(layer, tag, adjoints, -1);
    }

    double idle_back(Pairs::Key key, uint32_t from, uint32_t until, double, double adjoint, std::span<double>) const {
        return idle(key, from, until, adjoint);
    }
};

// Enough pairs for several stages.
void pairs(hf::World& world, Report& report) {
    const hf::LinearHash hash(1);
    hf::Keys keys(world, "keys", 1, &hash);
    hf::Array<double> results(world, "results");
    Pairs tape(world, "tape", hash);
    const uint64_t start = world.once([&] {
        keys.insert_own(first_keys(1));
        return seed();
    });
    world.checkpoint();
    world.steps(56, [&](uint64_t layer) {
        const uint64_t shift = layer < 10 ? 1 << layer : 1 + draw(start, layer) % 1023;
        std::vector<Pairs::Key> asking;
        std::vector<uint32_t> slots, tags;
        for (uint32_t slot = 0; slot < keys.size(); slot++) {
            const uint64_t key = keys[slot][0];
            if (layer < 10 || (key < (key ^ shift) && draw(key, layer) % 3))
                slots.push_back(slot), asking.push_back({key}), tags.push_back(key % 3);
        }
        tape.record({shift}, slots, asking, tags, [&](auto key) { return keys.insert(key)[0]; });
        report.steps++;
    });
    const auto multiples_of = [&](uint64_t divisor) {
        std::vector<uint32_t> slots;
        for (uint32_t slot = 0; slot < keys.size(); slot++)
            if (keys[slot][0] % divisor == 0) slots.push_back(slot);
        return slots;
    };
    const auto inputs = [&] { return multiples_of(1024); };
    const auto outputs = [&] { return multiples_of(16); };
    tape.compile(keys, inputs, outputs);
    world.steps(2, [&](uint64_t pass) {
        tape.forward([&] { return std::vector(inputs().size(), 1.0); }, Rotations{double(pass)});
        tape.backward([&] { return std::vector(outputs().size(), 1.0); }, 2, Rotations{double(pass)});
        world.new_once([&] {
            results.resize(3 * pass + 3);
            results[3 * pass] = world.all_reduce(std::accumulate(tape.outputs().begin(), tape.outputs().end(), 0.0));
            std::ranges::copy(tape.sums(), &results[3 * pass + 1]);
        });
        report.steps++;
    });
    report.results = world.once([&] { return std::vector(results.begin(), results.end()); });
    world.checkpoint();
}

// Strings of Majoranas, a bit for each, under rotations by pairs of them.
struct Majoranas {
    bool is_negative(hf::Words gate, hf::Words key) const {
        const uint64_t low = gate[0] & -gate[0], between = (gate[0] - low - 1) & ~(2 * low - 1);
        return (std::popcount(key[0] & between) + bool(key[0] & low)) & 1;
    }

    double worth(hf::Words key) const { return ((key[0] ^ key[0] >> 1) & 0x5555) == 0; }
};

// Three points with the pairs of the first, and then two with those of another.
void propagator(hf::World& world, Report& report) {
    hf::Circuit circuit(1, 2);
    circuit.term(Numbers{0b1111}, 1), circuit.term(Numbers{0b1111'0011'0000}, -0.5);
    for (uint32_t gate = 0; gate < 140; gate++) {
        const Numbers pair{1u << gate * 5 % 12 | 1u << (gate * 5 + 1 + gate % 7) % 12};
        circuit.gate(pair, pair, {gate % 2, gate % 3 ? 1 : 0.5});
    }
    const std::vector<double> points[] = {{0.4, 0.7}, {0.5, 0.6}, {-0.2, 0.9}, {1.1, 0.3}, {1.0, 0.4}};
    hf::Propagator propagator(world, std::move(circuit), Majoranas(), points[0], 1e-2);
    for (const auto& point : points) {
        if (&point == &points[3]) propagator.move_to(point);
        const auto [value, gradient] = propagator.evaluate(point);
        report.results.insert(report.results.end(), {value, gradient[0], gradient[1]});
        report.seconds.push_back(propagator.seconds()[0]);
    }
    propagator.finish();
}

std::ostream& operator<<(std::ostream& output, const std::vector<double>& numbers) {
    output << '[';
    for (size_t at = 0; at < numbers.size(); at++) output << (at ? ", " : "") << numbers[at];
    return output << ']';
}

int main(int count, char** arguments) {
    return hf::run("stored parts", [&](hf::World& world) {
        const std::string part = count == 2 ? arguments[1] : "";
        Report report;
        if (part == "declared") declared(world, report);
        else if (part == "spread") additions(world, report, HF_SPREAD);
        else if (part == "hot") additions(world, report, HF_HOT);
        else if (part == "shifted") additions(world, report, HF_SHIFTED);
        else if (part == "pairs") pairs(world, report);
        else if (part == "propagator") propagator(world, report);
        else throw hf::Error(HF_ERROR_INPUT, "name a part: declared, spread, hot, shifted, pairs or propagator");
        std::ostringstream json;
        json.precision(17);
        json << R"({"steps": )" << report.steps << R"(, "results": )" << report.results << R"(, "seconds": )"
             << report.seconds << '}';
        if (world.rank() == 0) world.publish(json.str());
    });
}
