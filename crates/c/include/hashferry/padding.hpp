// Part of hashferry.hpp: the bits of a type that are no part of its value.

#ifndef HASHFERRY_PADDING_HPP
#define HASHFERRY_PADDING_HPP

#include <algorithm>
#include <bit>

#include "base.hpp"

namespace hf::detail {

// The compiler's work on a type grows with its size.
inline constexpr size_t most_inspected_bytes = 1 << 16;

template <class T>
struct Mask {
    unsigned char bytes[sizeof(T)];
};

#if __has_builtin(__builtin_clear_padding)

template <class T>
concept HasKnownPadding = sizeof(T) <= most_inspected_bytes;

// Over a long array the built-in makes a loop, after which g++ 12 clears the wrong bytes. Within a union it makes none.
template <class T>
Mask<T> find_used_bits() {
    union Whole {
        T value;
    };
    alignas(T) Mask<T> mask;
    std::memset(&mask, 0xFF, sizeof mask);
    __builtin_clear_padding(reinterpret_cast<Whole*>(&mask));
    return mask;
}

#else

// In a constant, the bytes that come from padding have no value.
template <class T>
consteval Mask<T> find_used_bits() {
    Mask<T> mask{};
    const auto copy = __builtin_bit_cast(Mask<T>, __builtin_bit_cast(T, mask));
    for (size_t at = 0; at < sizeof(T); at++) mask.bytes[at] = __builtin_constant_p(copy.bytes[at] + 0) ? 0xFF : 0;
    return mask;
}

// No such constant can hold a union, a pointer or a bit-field.
template <class T>
concept HasKnownPadding = sizeof(T) <= most_inspected_bytes &&
                          requires { typename std::integral_constant<int, find_used_bits<T>().bytes[0]>; };

#endif

// The bits that are not padding, or null if no padding is known.
template <class T>
const unsigned char* used_bits() {
    if constexpr (!Layout<T>::is_number && !std::has_unique_object_representations_v<T>) {
        if constexpr (HasKnownPadding<T>) {
            static const Mask<T> mask = find_used_bits<T>();
            static const bool is_dense = std::ranges::count(mask.bytes, 0xFF) == sizeof(T);
            return is_dense ? nullptr : mask.bytes;
        }
    }
    return nullptr;
}

template <class T>
bool may_have_padding() {
    if constexpr (Layout<T>::is_number || std::has_unique_object_representations_v<T>) return false;
    else return !HasKnownPadding<T> || used_bits<T>();
}

// The bits of one byte that are not known to be padding.
template <class T>
unsigned char used_bits_at(size_t at) {
    const unsigned char* const used = used_bits<T>();
    return used ? used[at] : 0xFF;
}

template <class T>
size_t count_used_bits() {
    size_t bits = 0;
    for (size_t at = 0; at < sizeof(T); at++) bits += size_t(std::popcount(used_bits_at<T>(at)));
    return bits;
}

template <class T>
void zero_padding(T& value) {
    auto* const bytes = reinterpret_cast<unsigned char*>(std::addressof(value));
    if (const unsigned char* const used = used_bits<T>())
        for (size_t at = 0; at < sizeof(T); at++) bytes[at] &= used[at];
}

}  // namespace hf::detail

#endif
