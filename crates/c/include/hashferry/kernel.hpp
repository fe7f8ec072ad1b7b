// Part of hashferry.hpp: a solver's own arithmetic for its pairs.
//
// A kernel takes one pair or one term a call. The library may call it on any rank, and more than once. With
// `Pair = std::array<T, 2>`, of which the first is the pair's first term:
//
//   Pair turn(uint32_t layer, uint32_t tag, Pair values)      the values after the layer
//   T idle(Key key, uint32_t from, uint32_t until, T value)   the value after layers that do not pair the term
//   Pair turn_back(layer, tag, Pair before, Pair adjoints, std::span<double> sums)   the adjoints before the layer
//   T idle_back(key, from, until, T before, T adjoint, std::span<double> sums)

#ifndef HASHFERRY_KERNEL_HPP
#define HASHFERRY_KERNEL_HPP

#include "base.hpp"

namespace hf::detail {

// Compiles a kernel's functions into loops over arrays.
template <Number T, size_t WORDS>
struct Kernels {
    using Key = std::array<uint64_t, WORDS>;
    using Pair = std::array<T, 2>;

    static Key key(const uint64_t* keys, size_t at) {
        Key key;
        for (size_t word = 0; word < WORDS; word++) key[word] = keys[at * WORDS + word];
        return key;
    }

    // A function that the kernel lacks stays null, and a pass that needs it says so.
    template <class Kernel>
    static void lend(Kernel& kernel, size_t sum_count, auto&& call) {
        struct Context {
            Kernel& kernel;
            size_t sum_count;
            Relay relay;
        } context{kernel, sum_count, {}};
        static constexpr auto each = [](void* pointer, size_t count, auto&& body) noexcept {
            auto& self = *static_cast<Context*>(pointer);
            return self.relay.run([&] {
                for (size_t at = 0; at < count; at++) body(self, at);
            });
        };
        hf_pair_kernel raw{};
        raw.context = &context;
        raw.turn = [](void* pointer, const hf_pairs* pairs, void* values) {
            return each(pointer, pairs->count, [&](Context& self, size_t at) {
                Pair& pair = static_cast<Pair*>(values)[at];
                pair = self.kernel.turn(pairs->layers[at], pairs->tags[at], pair);
            });
        };
        if constexpr (requires { kernel.idle(Key{}, 0u, 0u, T{}); })
            raw.idle = [](void* pointer, const hf_idle* terms, void* values) {
                return each(pointer, terms->count, [&](Context& self, size_t at) {
                    T& value = static_cast<T*>(values)[at];
                    value = self.kernel.idle(key(terms->keys, at), terms->from[at], terms->until[at], value);
                });
            };
        if constexpr (requires { kernel.turn_back(0u, 0u, Pair{}, Pair{}, std::span<double>()); })
            raw.turn_back = [](void* pointer, const hf_pairs* pairs, const void* before, void* adjoints, double* sums) {
                return each(pointer, pairs->count, [&](Context& self, size_t at) {
                    Pair& pair = static_cast<Pair*>(adjoints)[at];
                    pair =
                        self.kernel.turn_back(pairs->layers[at], pairs->tags[at], static_cast<const Pair*>(before)[at],
                                              pair, std::span(sums, self.sum_count));
                });
            };
        if constexpr (requires { kernel.idle_back(Key{}, 0u, 0u, T{}, T{}, std::span<double>()); })
            raw.idle_back = [](void* pointer, const hf_idle* terms, const void* before, void* adjoints, double* sums) {
                return each(pointer, terms->count, [&](Context& self, size_t at) {
                    T& adjoint = static_cast<T*>(adjoints)[at];
                    adjoint = self.kernel.idle_back(key(terms->keys, at), terms->from[at], terms->until[at],
                                                    static_cast<const T*>(before)[at], adjoint,
                                                    std::span(sums, self.sum_count));
                });
            };
        context.relay.check(call(&raw, context.relay));
    }
};

}  // namespace hf::detail

#endif
