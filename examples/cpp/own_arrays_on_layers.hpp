// Puts the solver of own_arrays.hpp on layers. It keeps its arrays, so it names them at safe points of its own.
#pragma once

#include <hashferry.hpp>

#include "own_arrays.hpp"

class OnLayers {
public:
    explicit OnLayers(hf::World& world) : world_(world), layers_(world.layers()) {}

    uint32_t rank() const { return world_.rank(); }
    bool owns(uint32_t hash) const { return world_.owns(hash); }
    void sum(std::vector<double>& values) { world_.all_reduce_each(values); }

    // Sends a gate's requests, and retains those that `answer` keeps as the next layer.
    void pair_up(Key gate, Requests& requests, auto&& answer) {
        std::vector<uint32_t> hashes, slots, signs;
        std::vector<uint8_t> kept_here;
        for (Key partner : requests.partners) hashes.push_back(owner_hash(partner));
        const auto receive = [&](std::span<const Key> keys) {
            for (Key key : keys) {
                const Answer given = answer(key);
                kept_here.push_back(given.is_kept);
                if (given.is_kept) slots.push_back(given.slot), signs.push_back(given.sign);
            }
        };
        hf::Route route = world_.shift_round(hf::fixed(hashes, requests.partners), owner_hash(gate), receive);
        const std::vector<uint8_t> kept_there = world_.backward(route, kept_here);
        world_.keep(route, kept_there, kept_here);
        requests.keep(kept_there);
        layers_.push_back(world_.retain(route, requests.slots, slots, requests.signs, signs));
    }

    // Each end of a gate's pairs takes what the other end reads. `meanwhile` runs while that travels.
    template <class T>
    void swap(size_t gate, auto&& read, auto&& meanwhile, auto&& take) {
        auto travelling = world_.gather<T>(layers_[gate], hf::Direction::both, [&](hf::Entries ends, std::span<T> out) {
            for (size_t at = 0; at < out.size(); at++) out[at] = read(ends.slots[at]);
        });
        meanwhile();
        travelling.scatter([&](hf::Entries ends, std::span<const T> in) {
            for (size_t at = 0; at < in.size(); at++) take(ends.slots[at], ends.tags[at], in[at]);
        });
    }

    void safe_point(State& state) { pass(hf_safe_point, state); }
    void commit(State& state) { pass(hf_commit, state); }

    // Returns whether the job is resumed. Its layers are back already.
    bool restore(State& state) {
        each_array(state, [&]<class T>(const char* name, hf_type type, size_t width, std::vector<T>& array) {
            uint64_t bytes = 0;
            hf::check(hf_saved_bytes(world_.get(), name, &bytes));
            array.resize(bytes / sizeof(T));
            hf::check(hf_restore_array(world_.get(), name, type, 0, array.data(), array.size() * width));
        });
        return world_.is_resumed();
    }

protected:
    static void each_array(State& state, auto&& visit) {
        visit("keys", HF_U64, 2, state.keys);
        visit("values", HF_F64, 1, state.values);
        visit("slots after", HF_U32, 1, state.slots_after);
        visit("results", HF_F64, 1, state.results);
    }

    void pass(decltype(hf_commit)* point, State& state) {
        std::vector<hf_region> regions = more_regions_;
        each_array(state, [&](const char* name, hf_type type, size_t, auto& array) {
            regions.push_back({name, array.data(), std::span(array).size_bytes(), HF_ARRAY_OF(type)});
        });
        hf::check(point(world_.get(), regions.data(), regions.size(), nullptr, nullptr));
    }

    hf::World& world_;
    std::vector<hf::Layer> layers_;
    std::vector<hf_region> more_regions_;
};
