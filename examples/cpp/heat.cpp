// Spreads heat over a directed graph: the edges are routed once, and replayed for every step.
// It survives a kill and carries on at another P, with no code for either.
#include <algorithm>
#include <hashferry.hpp>

constexpr uint64_t NODES = 20'000, STEPS = 200;

int main() {
    return hf::run("heat", [](hf::World& world) {
        hf::Keys nodes(world, "nodes");
        hf::Column<double> heat(nodes, "heat", 1.0);
        world.once([&] {
            for (uint64_t node = 0; node < NODES; node++) nodes.insert_own({&node, 1});
        });

        const hf::Layer edges = world.build([&] {
            std::vector<uint32_t> sources;
            std::vector<uint64_t> ends;
            for (uint32_t slot = 0; uint64_t node : nodes.all()) {
                sources.insert(sources.end(), 2, slot++);
                ends.insert(ends.end(), {node / 2, (3 * node + 1) % NODES});
            }
            const auto [route, targets] = nodes.send(ends, hf::Combine::equal);
            return world.retain(route, sources, targets);
        });

        hf::Column<double> shares(nodes);
        world.steps(STEPS, [&](uint64_t) {
            std::ranges::transform(heat, shares.begin(), [](double value) { return 0.01 * value; });
            auto replay = world.begin(edges, hf::Direction::forward, shares);
            for (double& value : heat) value *= 0.98;
            replay.add(heat);
        });

        const double hottest =
            world.once([&] { return world.all_reduce(heat.size() ? std::ranges::max(heat) : 0, hf::Operation::max); });
        world.checkpoint();
        if (world.rank() == 0) world.publish("the hottest node has " + std::to_string(hottest));
    });
}
