// Uses each part of hashferry.hpp. With an argument, it makes the mistake that the argument names.

#include <algorithm>
#include <cstring>
#include <fstream>
#include <hashferry.hpp>
#include <numeric>
#include <thread>

#include "expect.h"

#define THROWS(Type, statement) \
    do { \
        bool has_thrown = false; \
        try { \
            statement; \
        } catch (const Type&) { \
            has_thrown = true; \
        } \
        EXPECT(has_thrown); \
    } while (0)

using Complex = std::complex<double>;
using Numbers = std::vector<uint32_t>;

struct Note {
    HF_MEMBERS(uint16_t rank; char16_t letter;)
};

struct Mishap {};

// A hash of each rank.
static Numbers to_everyone(const hf::World& world) {
    Numbers hashes;
    for (uint32_t rank = 0; rank < world.size(); rank++) hashes.push_back(hf_hash_for_rank(rank, world.size()));
    return hashes;
}

static void rounds(hf::World& world) {
    const uint32_t rank = world.rank(), size = world.size();
    const Numbers hashes = to_everyone(world), own(size, rank), tags(size, 7 * rank), lengths(size, rank);
    THROWS(hf::Error, hf::fixed(hashes, own, 2));

    Numbers senders;
    const auto note_senders = [&](hf::Slots arrived, hf::Slots marks) {
        for (size_t at = 0; at < arrived.size(); at++) EXPECT(marks[at] == 7 * arrived[at]);
        senders.insert(senders.end(), arrived.begin(), arrived.end());
    };
    hf::Route route = world.open_round(hf::tagged(hashes, own, tags), hf::Combine::no, note_senders);
    EXPECT(route.sent() == size && route.arrived() == size);

    const std::vector<Complex> arrived = world.forward(route, std::vector(size, Complex(rank, -1)));
    for (uint32_t at = 0; at < size; at++) EXPECT(arrived[at] == Complex(senders[at], -1));
    const std::vector<Note> answers = world.backward(route, std::vector(size, Note{uint16_t(rank), 'a'}));
    for (uint32_t at = 0; at < size; at++) EXPECT(answers[at].rank == at && answers[at].letter == 'a');

    std::string text;
    world.open_round(hf::ragged(hashes, std::string(size * rank, 'x'), lengths), hf::Combine::no,
                     [&](std::span<const char> bytes) { text.append(bytes.begin(), bytes.end()); });
    EXPECT(text == std::string(size * (size - 1) / 2, 'x'));

    const Numbers moved{hashes[rank] ^ 0x8000'0000};
    size_t count = 0;
    world.shift_round(hf::fixed(moved, std::array{1.5, 2.5}, 2), 0x8000'0000, [&](std::span<const double> pairs) {
        for (size_t at = 0; at < pairs.size(); at += 2, count++) EXPECT(pairs[at] == 1.5 && pairs[at + 1] == 2.5);
    });
    EXPECT(world.all_reduce(count) == size);

    // Only the entries from rank 0 stay.
    std::vector<uint8_t> is_from_first;
    for (uint32_t sender : senders) is_from_first.push_back(sender == 0);
    world.keep(route, std::vector<uint8_t>(size, rank == 0), is_from_first);
    EXPECT(route.arrived() == 1);
}

static void layers(hf::World& world) {
    const uint32_t size = world.size();
    const Numbers hashes = to_everyone(world), zeros(size), tags(size, 3);
    const hf::Route route = world.open_round(hf::fixed(hashes, zeros), hf::Combine::equal, [](auto) {});
    const hf::Layer layer = world.retain(route, zeros, Numbers(route.arrived(), 1), tags);
    EXPECT(world.layers() == std::vector{layer});

    std::vector<std::array<int64_t, 2>> values{{1, -2}, {0, 0}};
    world.replay(layer, hf::Direction::forward, values, values);
    EXPECT(values[1][0] == size && values[1][1] == -2 * int64_t(size));

    float total = 0;
    const auto fill = [](const hf::Entries& entries, std::span<float> sent) {
        for (size_t at = 0; at < sent.size(); at++) sent[at] = float(entries.slots[at]) + 0.5f;
    };
    world.gather<float>(layer, hf::Direction::backward, fill).scatter([&](hf::Entries entries, auto arrived) {
        for (size_t at = 0; at < arrived.size(); at++) total += float(entries.tags[at]) * arrived[at];
    });
    EXPECT(total == 4.5f * float(size));
    world.drop_layers_from(layer);
    EXPECT(world.layers().empty());
}

static void reductions_and_memory(hf::World& world) {
    std::array<double, 2> both{double(world.rank()), -double(world.rank())};
    world.all_reduce_each(both, hf::Operation::max);
    EXPECT(both[0] == world.size() - 1 && both[1] == 0);
    std::string word = world.rank() == 1 ? "sent" : "....";
    world.broadcast(1, word);
    EXPECT(word == "sent");

    const uint64_t before = world.budget().used_bytes;
    {
        const hf::Reservation reservation(world, 4096);
        EXPECT(world.budget().used_bytes == before + 4096);
    }
    THROWS(hf::Error, hf::Reservation(world, uint64_t(1) << 60));
    EXPECT(world.budget().used_bytes == before);
}

static std::string state(hf::World& world) {
    const hf::LinearHash hash(2, 5);
    hf::Keys keys(world, "keys", 2, &hash);
    hf::Column<Note> notes(keys, "notes", {9, 'n'});
    hf::Array<Complex> trail(world, "trail");
    hf::Variable<std::array<uint64_t, 2>> pair(world, "pair", hf::shared, {0, 1});
    const std::vector<uint64_t> two{1, 2, 3, 4};
    EXPECT(keys.hashes(two) == hash(two));
    world.once([&] { THROWS(hf::Error, keys.find(std::vector<uint64_t>{1})); });

    world.once([&] { rounds(world), layers(world); });
    const Note first = world.once([&] { return keys.insert_own(two), Note{4, 'f'}; });
    world.steps(99, [&](uint64_t step) {
        world.once([&] {
            const auto [route, slots] = keys.send(std::array<uint64_t, 2>{step, world.rank()});
            for (uint32_t slot : slots) EXPECT(keys[slot][0] == step && notes[slot].letter == 'n');
            trail.resize(step + 1);
            trail[step] = {double(step), 1};
        });
        world.steps(2, [&](uint64_t) { *pair = {(*pair)[1], (*pair)[0] + (*pair)[1]}; });
        return step < 3;
    });
    const std::string result = world.once([&] {
        EXPECT(first.rank == 4 && notes.size() == keys.size() &&
               keys.find(std::array<uint64_t, 2>{8, 8})[0] == HF_ABSENT);
        EXPECT(std::accumulate(trail.begin(), trail.end(), Complex()) == Complex(6, 4));
        return std::to_string(world.all_reduce(keys.size())) + " keys, " + std::to_string((*pair)[0]);
    });
    world.once([&] {
        for (size_t slot = 0; slot < keys.size(); slot++) notes[slot].rank = keys[slot][0];
        keys.retain([&](uint32_t slot) { return keys[slot][0] % 2 == 0; });
    });
    world.once([&] {
        EXPECT(world.all_reduce(notes.size()) == 2 * world.size());
        for (size_t slot = 0; slot < keys.size(); slot++) EXPECT(notes[slot].rank == keys[slot][0]);
    });
    world.write("kept.txt", [&](const char* draft) {
        const size_t kept = world.all_reduce(keys.size());
        if (world.rank() == 0) std::ofstream(draft) << kept;
    });
    world.checkpoint();
    return result;
}

struct Throwing {
    bool is_negative(hf::Words, hf::Words) const { throw std::out_of_range("from a rule"); }
    double worth(hf::Words) const { return 1; }
};

struct OneSided {
    bool is_negative(hf::Words, hf::Words) const { return false; }
    double worth(hf::Words) const { return 1; }
};

// As wider types they would be narrowed in braces, which is an error.
static_assert(std::is_same_v<decltype(HF_NO_PARAMETER), uint32_t> && std::is_same_v<decltype(HF_ABSENT), uint32_t>);
static_assert(!std::is_constructible_v<hf::Angle, double> && hf::Angle{2, 0.3}.parameter == 2u);
static_assert(hf::Angle{.scale = 0.3}.parameter == HF_NO_PARAMETER);

// Two equal records with other bytes between their fields.
static void send_padding(hf::World& world) {
    struct Payment {
        uint32_t account;
        double amount;
    } payments[2];
    for (int at = 0; at < 2; at++) {
        std::memset(&payments[at], at + 1, sizeof(Payment));
        payments[at].account = 7, payments[at].amount = 0.5;
    }
    const size_t arrived = world.open_round(hf::fixed(Numbers(2), payments), hf::Combine::equal, [](auto) {}).arrived();
    std::printf("%zu records\n", arrived);
}

static void make_mistake(hf::World& world, std::string_view mistake) {
    const Numbers hashes = to_everyone(world);
    if (mistake == "receive")
        THROWS(Mishap, world.open_round(hf::fixed(hashes, hashes), hf::Combine::no, [](auto) { throw Mishap(); }));
    if (mistake == "step") THROWS(Mishap, world.steps(3, [](uint64_t) { throw Mishap(); }));
    if (mistake == "retain") {
        Numbers slots;
        for (uint32_t at = 0; at < 50000; at++) slots.push_back(hf::mixing_hash(at) >> 1);
        const Numbers own(slots.size(), hashes[world.rank()]);
        const hf::Route route = world.open_round(hf::fixed(own, slots), hf::Combine::no, [](auto) {});
        const hf_budget budget = world.budget();
        const hf::Reservation rest(world, budget.limit_bytes - budget.used_bytes);
        THROWS(hf::Error, world.retain(route, slots, slots));
    }
    if (mistake == "operation") (void)world.all_reduce(1.0, world.rank() ? hf::Operation::sum : hf::Operation::max);
    if (mistake == "records" || mistake == "broadcast") {
        const auto send = [&](auto values) {
            if (mistake == "broadcast") world.broadcast(0, values);
            else world.open_round(hf::fixed(hashes, values), hf::Combine::no, [](auto) {});
        };
        if (world.rank()) send(std::vector<double>(hashes.size()));
        else send(std::vector<int64_t>(hashes.size()));
    }
    if (mistake == "padding") send_padding(world);
    for (int step = 0; mistake == "keep" && step < 10; step++) {
        hf::check(hf_name_region(world.get(), "table", "int"));
        const hf_region region{"table", &step, sizeof step, hf_change(step == 5 ? HF_KEPT : HF_REWRITTEN)};
        hf::check(hf_safe_point(world.get(), &region, 1, nullptr, nullptr));
    }
    if (mistake == "threads") {
        const hf::Variable<std::array<int, 4>> shared(world, "shared", hf::shared);
        const auto look = [&] {
            for (int time = 0; time < 2000000; time++) EXPECT(hf_array_count(shared.get()) == 4);
        };
        world.once([&] {
            const std::jthread other(look);
            look();
        });
    }
    if (mistake == "input") throw hf::Error(HF_ERROR_INPUT, "a bad job");
    if (mistake == "odd") throw Mishap();
    if (mistake == "rule" || mistake == "sign") {
        const uint64_t x[] = {1}, z[] = {2};
        hf::Circuit circuit(1, 0);
        THROWS(hf::Error, circuit.term({}, 1));
        circuit.term(z, 1);
        THROWS(hf::Error, circuit.noise(z, {.parameter = 0}));
        circuit.noise(z, {.scale = 0.01});
        circuit.gate(x, z, {.scale = 0.3});
        if (mistake == "sign") return void(hf::Propagator(world, std::move(circuit), OneSided(), {}).evaluate({}));
        hf::Propagator propagator(world, std::move(circuit), Throwing(), {});
        THROWS(hf::Error, propagator.evaluate(std::array{1.0}));
        propagator.evaluate({});
    }
}

int main(int count, char** arguments) {
    return hf::run("wrapped", [&](hf::World& world) {
        if (count == 2) return make_mistake(world, arguments[1]);
        reductions_and_memory(world);
        const std::string result = state(world);
        if (world.rank() == 0) world.publish(result);
    });
}
