// Part of hashferry.hpp: what steps return.

#ifndef HASHFERRY_RESULTS_HPP
#define HASHFERRY_RESULTS_HPP

#include <bit>
#include <iterator>
#include <new>
#include <optional>

#include "saved.hpp"

namespace hf {

// Ends a loop of steps with a value, which must be the same on all ranks.
template <class T>
struct Stop {
    T value;
};

template <class T>
Stop(T) -> Stop<T>;

// The type of a step that returns a Stop, or {} to go on.
template <class T>
using MayStop = std::optional<Stop<T>>;

namespace detail {

// A view of declared state would be dead by the time it came back.
template <class T>
concept Savable = Plain<T> && !std::ranges::borrowed_range<T> && !std::input_iterator<T>;

template <class R>
concept List = PlainRange<R> && Savable<Element<R>> && requires(R list) { list.resize(0); };

template <List R>
R list_from(hf_bytes saved) {
    require(saved.bytes % sizeof(Element<R>) == 0, "the step's saved result has another type");
    R list;
    list.resize(saved.bytes / sizeof(Element<R>));
    if (saved.bytes > 0) std::memcpy(list.data(), saved.data, saved.bytes);
    return list;
}

// Puts what `make()` returns into zeroed room. Ranks compare those bytes, and a small struct comes back in registers
// with anything in its padding.
template <class T>
void save(auto&& make, void* room) {
    static_assert(Savable<T>,
                  "what a step returns is saved, so it must be trivially copyable, or a vector or string, and no "
                  "pointer or span");
    tidy(*new (room) T(make()));
}

// How a loop goes on from a step that returns an R.
template <class R>
struct Flow {
    static_assert(std::is_void_v<R> || std::is_same_v<R, bool>,
                  "the step of a loop returns nothing, a bool or an hf::MayStop, and no status: use hf::check");

    using Result = void;

    static bool stops(auto&& step, void*) {
        if constexpr (std::is_void_v<R>) return step(), false;
        else return !step();
    }

    static void finish(auto&& loop) { loop(nullptr, 0); }
};

template <class T>
struct Flow<MayStop<T>> {
    using Result = T;

    struct Saved {
        Bytes<T> value;
        bool has_stopped;
    };

    static bool stops(auto&& step, void* room) {
        const MayStop<T> stop = step();
        if (stop) save<T>([&] { return stop->value; }, room);
        static_cast<unsigned char*>(room)[sizeof(T)] = stop.has_value();
        return stop.has_value();
    }

    static std::optional<T> finish(auto&& loop) {
        Saved saved{};
        loop(&saved, sizeof saved);
        return saved.has_stopped ? std::optional<T>(std::bit_cast<T>(saved.value)) : std::nullopt;
    }
};

}  // namespace detail

}  // namespace hf

#endif
