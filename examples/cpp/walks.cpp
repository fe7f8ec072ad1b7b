// The solver of ../c/dense.cpp on a tape. It keeps its key index and its owner function.
//
//     hashferry run -n 4 --dir DIR -- ./walks KEYS LAYERS SWEEPS

#include <algorithm>
#include <hashferry.hpp>

#include "../c/problem.hpp"

int main(int argc, char** argv) {
    const Problem problem = Problem::from_arguments(argc, argv);
    return hf::run("walks", [&](hf::World& world) {
        hf::Array<uint64_t> keys(world, "keys"), counts(world, "counts");
        hf::Variable<uint64_t> walks(world, "walks", hf::sum);
        hf::AddTape<uint64_t> tape(world, "tape");

        // The index is not saved. In a resumed run, the first step that needs it fills it from the declared keys.
        auto index = [&, cache = KeyIndex()]() mutable -> KeyIndex& {
            if (cache.keys.empty()) cache.keys.assign(keys.begin(), keys.end());
            return cache;
        };
        const auto declare_new_keys = [&] {
            const std::vector<uint64_t>& all = index().keys;
            const size_t old = keys.size();
            keys.resize(all.size());
            std::copy(all.begin() + old, all.end(), keys.begin() + old);
        };
        const auto resolve = [&](hf::Words arrived, std::span<uint32_t> slots) {
            KeyIndex& own = index();
            std::ranges::transform(arrived, slots.begin(), [&](uint64_t key) { return own.find_or_insert(key); });
            declare_new_keys();
        };

        world.once([&] { index().insert_first_keys(problem, world.rank(), world.size()), declare_new_keys(); });
        world.steps(problem.layers, [&](uint64_t layer) {
            const hf::Words own = keys.span();
            std::vector<uint32_t> senders, hashes;
            std::vector<uint64_t> destinations;
            for (uint32_t slot = 0; slot < own.size(); slot++) {
                if (!Problem::sends(own[slot], layer)) continue;
                senders.push_back(slot);
                destinations.push_back(problem.destination(own[slot], layer));
                hashes.push_back(hf_hash_for_rank(Problem::owner(destinations.back(), world.size()), world.size()));
            }
            tape.record({senders, destinations, hashes}, resolve);
        });
        tape.finish(resolve);

        // A step that holds a tape's steps opens no state itself. A new program would say `once`: `new_once` also opens
        // the folders that this one made before it had those two steps.
        world.steps(problem.sweeps, [&](uint64_t sweep) {
            world.new_once([&] {
                counts.resize(keys.size());
                std::ranges::copy(first_counts(index(), sweep), counts.begin());
            });
            tape.replay(hf::Direction::forward, counts);
            tape.replay(hf::Direction::backward, counts);
            world.new_once([&] { *walks += weighted_sum(index(), {counts.begin(), counts.end()}); });
        });

        const auto [all_keys, all_walks] =
            world.once([&] { return world.all_reduce(std::array<uint64_t, 2>{keys.size(), *walks}); });
        world.checkpoint();
        const uint64_t peak_bytes = world.all_reduce(peak_rss_bytes(), hf::Operation::max);
        if (world.rank() == 0) print_answer(all_keys, all_walks, peak_bytes);
    });
}
