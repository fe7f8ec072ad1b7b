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
        hf::Variable<uint64_t> walks(world, "walks");
        hf::AddTape<uint64_t> tape(world, "tape");

        // The index has a vector of its own, so it starts from the declared keys, and adds its new ones to them.
        KeyIndex index;
        index.keys.assign(keys.begin(), keys.end());
        const auto declare_new_keys = [&] {
            const size_t old = keys.size();
            keys.resize(index.keys.size());
            std::copy(index.keys.begin() + old, index.keys.end(), keys.begin() + old);
        };
        const auto resolve = [&](hf::Words arrived, std::span<uint32_t> slots) {
            std::ranges::transform(arrived, slots.begin(), [&](uint64_t key) { return index.find_or_insert(key); });
            declare_new_keys();
        };

        world.once([&] { index.insert_first_keys(problem, world.rank(), world.size()), declare_new_keys(); });
        world.steps(problem.layers, [&](uint64_t layer) {
            std::vector<uint32_t> senders, hashes;
            std::vector<uint64_t> destinations;
            for (uint32_t slot = 0; slot < index.keys.size(); slot++) {
                if (!Problem::sends(index.keys[slot], layer)) continue;
                senders.push_back(slot);
                destinations.push_back(problem.destination(index.keys[slot], layer));
                hashes.push_back(hf_hash_for_rank(Problem::owner(destinations.back(), world.size()), world.size()));
            }
            tape.record({senders, destinations, hashes}, resolve);
        });
        tape.finish(resolve);

        world.steps(problem.sweeps, [&](uint64_t sweep) {
            counts.resize(keys.size());
            std::ranges::copy(first_counts(index, sweep), counts.begin());
            tape.replay(hf::Direction::forward, counts.span());
            tape.replay(hf::Direction::backward, counts.span());
            *walks += weighted_sum(index, {counts.begin(), counts.end()});
        });

        world.checkpoint();
        const uint64_t all_keys = world.all_reduce(keys.size()), all_walks = world.all_reduce(*walks);
        const uint64_t peak_bytes = world.all_reduce(peak_rss_bytes(), hf::Operation::max);
        if (world.rank() == 0) print_answer(all_keys, all_walks, peak_bytes);
    });
}
