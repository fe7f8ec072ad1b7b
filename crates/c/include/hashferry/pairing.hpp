// Part of hashferry.hpp: the pairs of a solver that keeps its own index. docs/pairing.md is the guide.

#ifndef HASHFERRY_PAIRING_HPP
#define HASHFERRY_PAIRING_HPP

#include <optional>

#include "kernel.hpp"
#include "propagator.hpp"

namespace hf {

namespace detail {

template <PlainRange R>
Words as_words(const R& keys) {
    using Key = Element<R>;
    static_assert(alignof(Key) >= alignof(uint64_t) && !std::is_floating_point_v<Key>, "a key is whole words");
    return {reinterpret_cast<const uint64_t*>(std::ranges::data(keys)), std::ranges::size(keys) * sizeof(Key) / 8};
}

}  // namespace detail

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
        const Words words = detail::as_words(keys);
        check(hf_pairing_add(world_->get(), get(), layer, words.data(), detail::count_keys(words, words_)));
    }

    // Ends the build. With `built`, the first evaluation fails unless the value there is the solver's own.
    void finish(const PlainRange auto& keys, Worths worths, std::optional<Built> built = {}) {
        const Words words = detail::as_words(keys);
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
    const double* whole(Point point) const {
        detail::require(point.size() == parameters_, "a point must have as many numbers as its circuit has parameters");
        return point.data();
    }

    World* world_;
    size_t words_, parameters_;
    detail::Declared<hf_pairing, hf_pairing_free> handle_;
    std::vector<double> gradient_;
};

// Like a Pairing, for layers whose arithmetic is a kernel of the solver's. kernel.hpp says what that is. Start it, add
// each layer, finish it, and then run passes.
template <Number T, size_t WORDS>
class KernelPairing {
public:
    using Key = std::array<uint64_t, WORDS>;
    using Pair = std::array<T, 2>;

    // With `has_idle_terms`, layers also change terms that they do not pair. With a `name` it is declared state, and
    // without one each safe point must be given its region().
    explicit KernelPairing(World& world, bool has_idle_terms = true, const char* name = nullptr)
        : world_(&world),
          handle_(
              world.steps_under_way(),
              [&](auto made) {
                  using L = detail::Layout<T>;
                  return hf_kernel_pairing_new(world.get(), name, L::type, L::width, WORDS, has_idle_terms, made);
              },
              name != nullptr) {}

    hf_region region(const char* name) const noexcept { return {name, get(), 0, HF_KERNEL_PAIRING}; }
    void restore(const char* name) { check(hf_kernel_pairing_restore(world_->get(), name, get())); }

    uint64_t layers() const { return progress().layers; }
    bool is_started() const { return progress().is_started; }
    bool is_finished() const { return progress().is_finished; }

    // Names the slots that have a value before the first layer.
    void start(const PlainRange auto& keys, std::span<const uint32_t> inputs) {
        const Words words = detail::as_words(keys);
        check(hf_kernel_pairing_start(world_->get(), get(), words.data(), slots(words), inputs.data(), inputs.size()));
    }

    // Takes over a layer, which can still be replayed until the next call. It has each pair once. A pair's first term
    // has twice the pair's tag, and its second has one more.
    void add(Layer layer, const Key& shift, const PlainRange auto& keys) {
        const Words words = detail::as_words(keys);
        check(hf_kernel_pairing_add(world_->get(), get(), layer, shift.data(), words.data(), slots(words)));
    }

    // Ends the layers. Whatever cannot reach these slots is dropped.
    void finish(const PlainRange auto& keys, std::span<const uint32_t> outputs) {
        const Words words = detail::as_words(keys);
        check(
            hf_kernel_pairing_finish(world_->get(), get(), words.data(), slots(words), outputs.data(), outputs.size()));
    }

    // Does one stage's work, and returns whether the outputs() are there. Pass a safe point between the calls.
    bool forward_some(std::span<const T> inputs, auto&& kernel) {
        bool is_done = false;
        Kernels::lend(kernel, 0, [&](const hf_pair_kernel* raw, detail::Relay&) {
            return hf_kernel_pairing_forward_some(world_->get(), get(), inputs.data(), inputs.size(), raw, &is_done);
        });
        return is_done;
    }

    // Likewise follows a forward pass back, from the adjoint of each output to so many sums().
    bool backward_some(std::span<const T> adjoints, size_t sums, auto&& kernel) {
        bool is_done = false;
        Kernels::lend(kernel, sums, [&](const hf_pair_kernel* raw, detail::Relay&) {
            return hf_kernel_pairing_backward_some(world_->get(), get(), adjoints.data(), adjoints.size(), sums, raw,
                                                   &is_done);
        });
        return is_done;
    }

    // What the last passes gave. The spans are dead after the next pass or step.
    std::span<const T> outputs() const { return {static_cast<const T*>(results().outputs), results().output_count}; }
    std::span<const T> input_adjoints() const {
        return {static_cast<const T*>(results().input_adjoints), results().input_count};
    }
    std::span<const double> sums() const { return {results().sums, results().sum_count}; }

    hf_pair_results results() const {
        hf_pair_results results{};
        check(hf_kernel_pairing_results(world_->get(), get(), &results));
        return results;
    }

    hf_kernel_pairing* get() const noexcept { return handle_.get(); }

private:
    using Kernels = detail::Kernels<T, WORDS>;

    struct Progress {
        uint64_t layers;
        bool is_started, is_finished;
    };

    Progress progress() const {
        Progress found{};
        check(hf_kernel_pairing_progress(world_->get(), get(), &found.layers, &found.is_started, &found.is_finished));
        return found;
    }

    static size_t slots(Words words) { return detail::count_keys(words, WORDS); }

    World* world_;
    detail::Declared<hf_kernel_pairing, hf_kernel_pairing_free> handle_;
};

}  // namespace hf

#endif
