// Part of hashferry.hpp: tapes. The solver records its layers, and the library schedules and replays them. A tape is
// declared state. docs/tape.md is the guide.
//
// `resolve(Words keys, std::span<uint32_t> slots)` is the solver's index: it fills in the slot of each key that
// arrives.
//
// A source is an array that a tape opens within its own steps: a contiguous range, declared state, or a lambda that
// returns a range. The lambda may open declared state. It may be called in every step, and in a resumed run not at all.

#ifndef HASHFERRY_TAPE_HPP
#define HASHFERRY_TAPE_HPP

#include "kernel.hpp"
#include "state.hpp"

namespace hf {

namespace detail {

void with_resolve(size_t words, auto& resolve, auto&& call) {
    with_callback<size_t, const uint64_t*, uint32_t*>(
        [&](size_t count, const uint64_t* keys, uint32_t* slots) {
            resolve(Words(keys, count * words), std::span(slots, count));
        },
        call);
}

// An hf_source of items of type T. It keeps what a lambda returns for as long as the library reads that.
template <class T, class Given>
class Source {
public:
    Source(Given& given, Relay& relay) : given_(given), relay_(relay) {}

    operator hf_source() {
        const auto open = [](void* pointer, const void** data, size_t* count) noexcept {
            auto& self = *static_cast<Source*>(pointer);
            return self.relay_.run([&] {
                const std::span<const std::byte> bytes = self.open();
                require(bytes.size() % sizeof(T) == 0, "the table is for other keys");
                *data = bytes.data(), *count = bytes.size() / sizeof(T);
            });
        };
        return {open, this};
    }

private:
    static decltype(auto) fetch(Given& given) {
        if constexpr (std::is_invocable_v<Given&>) return given();
        else return given;
    }

    struct Held {
        decltype(fetch(std::declval<Given&>())) range;
    };

    std::span<const std::byte> open() {
        held_.reset();
        if constexpr (std::is_same_v<const Given, const Keys>) return std::as_bytes(given_.all());
        else return std::as_bytes(std::span<const T>(held_.emplace(Held{fetch(given_)}).range));
    }

    Given& given_;
    Relay& relay_;
    std::optional<Held> held_;
};

template <class T, class Given>
Source<T, Given> source(Given& given, Relay& relay) {
    return {given, relay};
}

}  // namespace detail

// What all layers of an AddTape have in common. See hf_add_options.
struct AddOptions {
    size_t words = 1;
    hf_targets targets = HF_SPREAD;
    bool has_tags = false;
    bool has_fixed_index = false;
};

// One rank's part of a layer: the slot of each sender, and the key and owner hash of its target. See hf_sends.
struct Sends {
    Slots slots;
    Words keys;
    Slots hashes;
    Slots tags = {};
    uint32_t shift = 0;
};

// Layers in which each send adds a linear function of its slot, as that was before the layer, to its target. All calls
// are collective.
template <Number T>
class AddTape {
public:
    AddTape(World& world, const std::string& name, const AddOptions& options = {})
        : world_(&world),
          options_{options.words, options.targets, options.has_tags, options.has_fixed_index},
          handle_(world.steps_under_way(), [&](auto tape) {
              using L = detail::Layout<T>;
              return hf_add_tape_declare(world.get(), name.c_str(), L::type, L::width, &options_, tape);
          }) {}

    // Records the next layer, within a step.
    void record(const Sends& sends, auto&& resolve) {
        const size_t count = sends.slots.size();
        detail::require(sends.keys.size() == count * options_.words && sends.hashes.size() == count,
                        "each sender needs one key and one hash");
        detail::require(sends.tags.size() == (options_.has_tags ? count : 0), "tags are for a tape that has them");
        const hf_sends raw{count,      sends.slots.data(), sends.keys.data(), sends.hashes.data(), sends.tags.data(),
                           sends.shift};
        detail::with_resolve(options_.words, resolve, [&](hf_resolve callback, void* context) {
            return hf_add_tape_record(world_->get(), get(), &raw, callback, context);
        });
    }

    // Ends the recording, in steps of its own.
    void finish(auto&& resolve) {
        detail::with_resolve(options_.words, resolve, [&](hf_resolve callback, void* context) {
            return hf_add_tape_finish(world_->get(), get(), callback, context);
        });
    }

    // Takes a saved Column or Array through all layers, in steps of its own. Every weight is 1.
    void replay(Direction direction, Elements<T>& values) { check(raw_replay(direction, values, nullptr, nullptr)); }

    // The same, with `weigh(Entries senders, std::span<const T> from, std::span<T> to)` as in hf_weigh.
    void replay(Direction direction, Elements<T>& values, auto&& weigh) {
        detail::with_callback<const hf_entries*, const void*, void*>(
            [&](const hf_entries* senders, const void* from, void* to) {
                weigh(Entries(*senders), std::span(static_cast<const T*>(from), senders->count),
                      std::span(static_cast<T*>(to), senders->count));
            },
            [&](hf_weigh callback, void* context) { return raw_replay(direction, values, callback, context); });
    }

    // Forgets all layers, within a step.
    void clear() { check(hf_add_tape_clear(world_->get(), get())); }

    hf_add_tape* get() const noexcept { return handle_.get(); }

private:
    using Handle = detail::Declared<hf_add_tape, hf_add_tape_free>;

    hf_status raw_replay(Direction direction, Elements<T>& values, hf_weigh weigh, void* context) {
        return hf_add_tape_replay(world_->get(), get(), hf_direction(direction), values.get(), weigh, context);
    }

    World* world_;
    hf_add_options options_;
    Handle handle_;
};

// Layers that each pair some terms with their keys XOR a generator, and replace the two values of each pair. A key has
// so many words. All calls that are not const are collective.
// kernel.hpp says what a kernel is.
template <Number T, size_t WORDS>
class PairTape {
public:
    using Key = std::array<uint64_t, WORDS>;
    using Pair = std::array<T, 2>;

    // With `has_idle_terms`, layers also change terms that they do not pair.
    PairTape(World& world, const std::string& name, const LinearHash& hash, bool has_idle_terms = true)
        : world_(&world), handle_(world.steps_under_way(), [&](auto tape) {
              using L = detail::Layout<T>;
              detail::require(hash(Key{}).size() == 1, "the hash is for other keys");
              return hf_pair_tape_declare(world.get(), name.c_str(), L::type, L::width, hash.get(), has_idle_terms,
                                          tape);
          }) {}

    // Records the next layer, within a step, from the terms that ask. `resolve(Key)` gives a partner's slot. Until the
    // tape is compiled, the layer can be replayed with Direction::both. See hf_pair_tape_record.
    Layer record(const Key& shift, Slots slots, std::span<const Key> keys, Slots tags, auto&& resolve) {
        detail::require(keys.size() == slots.size() && (tags.empty() || tags.size() == slots.size()),
                        "each term that asks needs one key, and one tag or none");
        const hf_asks asks{shift.data(), slots.size(), slots.data(), words(keys), tags.empty() ? nullptr : tags.data()};
        const auto resolve_all = [&](Words keys, std::span<uint32_t> slots) {
            for (size_t at = 0; at < slots.size(); at++) slots[at] = resolve(Kernels::key(keys.data(), at));
        };
        Layer layer = 0;
        detail::with_resolve(WORDS, resolve_all, [&](hf_resolve callback, void* context) {
            return hf_pair_tape_record(world_->get(), get(), &asks, callback, context, &layer);
        });
        return layer;
    }

    // Ends the recording, in steps of its own. All three are sources: the Key of each slot, the slots that start with a
    // value, and those that are wanted at the end. Whatever cannot reach those is dropped.
    void compile(auto&& keys, auto&& inputs, auto&& outputs) {
        detail::Relay relay;
        relay.check(hf_pair_tape_compile(world_->get(), get(), detail::source<Key>(keys, relay),
                                         detail::source<uint32_t>(inputs, relay),
                                         detail::source<uint32_t>(outputs, relay)));
    }

    // Takes a source with a value for each input to the outputs(), in steps of its own.
    void forward(auto&& inputs, auto&& kernel) {
        Kernels::lend(kernel, 0, [&](const hf_pair_kernel* raw, detail::Relay& relay) {
            return hf_pair_tape_forward(world_->get(), get(), detail::source<T>(inputs, relay), raw);
        });
    }

    // Follows a forward pass back from a source with the adjoint of each output, in steps of its own, and fills so many
    // sums().
    void backward(auto&& adjoints, size_t sums, auto&& kernel) {
        Kernels::lend(kernel, sums, [&](const hf_pair_kernel* raw, detail::Relay& relay) {
            return hf_pair_tape_backward(world_->get(), get(), detail::source<T>(adjoints, relay), sums, raw);
        });
    }

    // Forgets all layers, within a step.
    void clear() { check(hf_pair_tape_clear(world_->get(), get())); }

    // What the last passes gave, within a step. The spans are dead once it ends, or the tape changes.
    std::span<const T> outputs() const { return values(results().outputs, results().output_count); }
    std::span<const T> input_adjoints() const { return values(results().input_adjoints, results().input_count); }
    std::span<const double> sums() const { return {results().sums, results().sum_count}; }

    hf_pair_results results() const {
        hf_pair_results results{};
        check(hf_pair_tape_results(get(), &results));
        return results;
    }

    hf_pair_tape* get() const noexcept { return handle_.get(); }

private:
    using Handle = detail::Declared<hf_pair_tape, hf_pair_tape_free>;
    using Kernels = detail::Kernels<T, WORDS>;

    static const uint64_t* words(std::span<const Key> keys) { return keys.empty() ? nullptr : keys.front().data(); }
    static std::span<const T> values(const void* data, size_t count) { return {static_cast<const T*>(data), count}; }

    World* world_;
    Handle handle_;
};

}  // namespace hf

#endif
