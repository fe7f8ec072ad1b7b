// A hoard in C++, with declared state.

#include <hashferry.hpp>

#include "rules.h"

static void retain(hf::World& world, const rules& all, uint64_t step) {
    std::vector<uint32_t> senders(all.count), hashes(all.count), arrived;
    std::vector<uint64_t> targets(all.count);
    const size_t count = sends(&all, step, senders.data(), targets.data(), hashes.data());
    senders.resize(count), hashes.resize(count), targets.resize(count);
    const hf::Route route =
        world.open_round(hf::fixed(hashes, targets), hf::Combine::no, [&](std::span<const uint64_t> keys) {
            for (uint64_t key : keys) arrived.push_back(key - all.first);
        });
    world.retain(route, senders, arrived);
}

static void take_step(hf::World& world, const rules& all, uint64_t step, hf::Shelf<uint64_t>& shelf,
                      std::span<uint64_t> values) {
    const std::vector<hf::Layer> window = world.layers();
    const action next = action_of(&all, step, shelf.size(), window.size());
    if (next.kind == APPEND) shelf.append(values.first(next.number));
    if (next.kind == TRUNCATE) shelf.truncate(next.number);
    if (next.kind == RETAIN) retain(world, all, step);
    if (next.kind == DROP && next.is_forward) world.drop_layers_before(window[next.number]);
    if (next.kind == DROP && !next.is_forward) world.drop_layers_from(window[next.number]);
    std::vector<uint64_t> array;
    for (size_t at = 0; next.kind == READ && at < next.count; at++) {
        shelf.read(nth(next, at), array);
        for (size_t slot = 0; slot < array.size(); slot++) values[slot] = 3 * values[slot] + array[slot];
    }
    const auto direction = next.is_forward ? hf::Direction::forward : hf::Direction::backward;
    for (size_t at = 0; next.kind == REPLAY && at < next.count; at++)
        world.replay(window[nth(next, at)], direction, values, values);
    usleep(REST_US);
}

int main(int count, char** arguments) {
    if (count != 7) return 2;
    return hf::run("hoard", [&](hf::World& world) {
        const rules all = rules_of(arguments + 1, world.rank(), world.size());
        const hf::Reservation scratch(world, 24 * all.count + 8 * all.keys);
        hf::Shelf<uint64_t> shelf(world, "shelf");
        hf::Array<uint64_t> values(world, "values");
        world.once([&] {
            values.resize(all.count);
            for (size_t slot = 0; slot < all.count; slot++) values[slot] = mix(all.first + slot + 1);
        });
        world.steps(all.steps, [&](uint64_t step) { take_step(world, all, step, shelf, values); });
        const uint64_t total = world.once([&] { return world.all_reduce(weight(&all, values.data())); });
        if (world.rank() == 0) world.publish(std::to_string(total));
    });
}
