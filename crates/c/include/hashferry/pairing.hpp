// Part of hashferry.hpp: the pairs of a solver that keeps its own index. docs/pairing.md is the guide.

#ifndef HASHFERRY_PAIRING_HPP
#define HASHFERRY_PAIRING_HPP

#include <optional>

#include "propagator.hpp"

namespace hf {

// The terms of one rank that count toward the value. Leave out those that are worth 0.
struct Worths {
    std::span<const uint32_t> slots;
    std::span<const double> worths;
};

// The point of the build, and the coefficient that the solver has in each slot after the last gate.
struct Built {
    Point point;
    std::span<const double> values;
};

// Prunes and replays a solver's own pairs, as the propagator does its own. No call passes a safe point, and all are
// collective. `keys` are those of all slots: a range of words, or of structs that each hold a key's words.
class Pairing {
public:
    // For a solver with its own safe points, which gives each of them its region().
    Pairing(World& world, Circuit circuit)
        : world_(&world),
          words_(circuit.words()),
          parameters_(circuit.parameters()),
          handle_(
              world.steps_under_way(), [&](auto made) { return hf_pairing_new(world.get(), circuit.get(), made); },
              false) {}

    // Declared state, which opens only within a step.
    Pairing(World& world, const std::string& name, Circuit circuit)
        : world_(&world),
          words_(circuit.words()),
          parameters_(circuit.parameters()),
          handle_(world.steps_under_way(),
                  [&](auto made) { return hf_pairing_declare(world.get(), name.c_str(), circuit.get(), made); }) {}

    hf_region region(const char* name) const noexcept { return {name, get(), 0, HF_PAIRING}; }

    // Takes up what was saved under the name, which is nothing in a new job.
    void restore(const char* name) { check(hf_pairing_restore(world_->get(), name, get())); }

    // How many it has taken.
    uint64_t layers() const {
        uint64_t count = 0;
        check(hf_pairing_progress(world_->get(), get(), &count, nullptr));
        return count;
    }

    bool is_finished() const {
        bool is_so = false;
        check(hf_pairing_progress(world_->get(), get(), nullptr, &is_so));
        return is_so;
    }

    // Takes over the layer of the next rotation, which can still be replayed until the next call. It has each pair
    // once. The end whose tag is odd gains the sine times its partner, and the other loses that.
    void add(Layer layer, const PlainRange auto& keys) {
        const Words words = as_words(keys);
        check(hf_pairing_add(world_->get(), get(), layer, words.data(), detail::count_keys(words, words_)));
    }

    // Ends the build. With `built`, the first evaluation fails unless the value there is the solver's own.
    void finish(const PlainRange auto& keys, Worths worths, std::optional<Built> built = {}) {
        const Words words = as_words(keys);
        const size_t slots = detail::count_keys(words, words_);
        detail::require(worths.slots.size() == worths.worths.size(), "each slot that counts needs one worth");
        detail::require(!built || built->values.size() == slots, "each slot needs one value of the build");
        const hf_worths given{worths.slots.size(), worths.slots.data(), worths.worths.data()};
        const hf_built own = built ? hf_built{whole(built->point), built->values.data()} : hf_built{};
        check(hf_pairing_finish(world_->get(), get(), words.data(), slots, &given, built ? &own : nullptr));
    }

    // Does one stage's work toward the answer at a point, and returns that once it is there. Pass a safe point between
    // the calls. The first point takes the pruning too.
    std::optional<Evaluation> evaluate_some(Point point) {
        double value = 0;
        bool is_done = false;
        gradient_.resize(parameters_);
        check(hf_pairing_evaluate_some(world_->get(), get(), whole(point), &value, gradient_.data(), &is_done));
        return is_done ? std::optional(Evaluation{value, std::move(gradient_)}) : std::nullopt;
    }

    hf_pairing* get() const noexcept { return handle_.get(); }

private:
    template <PlainRange R>
    static Words as_words(const R& keys) {
        using Key = detail::Element<R>;
        static_assert(alignof(Key) >= alignof(uint64_t) && !std::is_floating_point_v<Key>, "a key is whole words");
        return {reinterpret_cast<const uint64_t*>(std::ranges::data(keys)), std::ranges::size(keys) * sizeof(Key) / 8};
    }

    const double* whole(Point point) const {
        detail::require(point.size() == parameters_, "a point must have as many numbers as its circuit has parameters");
        return point.data();
    }

    World* world_;
    size_t words_, parameters_;
    detail::Declared<hf_pairing, hf_pairing_free> handle_;
    std::vector<double> gradient_;
};

}  // namespace hf

#endif
