// Part of hashferry.hpp: errors, the types that can travel, and owners.

#ifndef HASHFERRY_BASE_HPP
#define HASHFERRY_BASE_HPP

#include <array>
#include <complex>
#include <cstring>
#include <exception>
#include <memory>
#include <ranges>
#include <span>
#include <stdexcept>
#include <string>
#include <type_traits>
#include <typeinfo>
#include <utility>
#include <vector>

#include "../hashferry.h"

namespace hf {

// A failed call. Throw one with HF_ERROR_INPUT for a bad job, and the launcher exits with 2.
class Error : public std::runtime_error {
public:
    Error(hf_status status, const std::string& message) : std::runtime_error(message), status_(status) {}
    hf_status status() const noexcept { return status_; }

private:
    hf_status status_;
};

// Throws unless a call of hashferry.h succeeded.
inline void check(hf_status status) {
    if (status != HF_OK) throw Error(status, hf_error_message());
}

// The words of one key, or of several back to back.
using Words = std::span<const uint64_t>;
using Slots = std::span<const uint32_t>;

// A type whose bytes can be sent and saved.
template <class T>
concept Plain = std::is_trivially_copyable_v<T> && !std::is_pointer_v<T>;

template <class R>
concept PlainRange = std::ranges::contiguous_range<R> && Plain<std::ranges::range_value_t<R>>;

namespace detail {

template <class R>
using Element = std::ranges::range_value_t<R>;

template <class T>
constexpr hf_type scalar_type() {
    if (std::is_same_v<T, double>) return HF_F64;
    if (std::is_same_v<T, float>) return HF_F32;
    if (!std::is_integral_v<T> || std::is_same_v<T, bool>) return 0;
    if (sizeof(T) == 8) return std::is_signed_v<T> ? HF_I64 : HF_U64;
    if (sizeof(T) == 4) return std::is_signed_v<T> ? HF_I32 : HF_U32;
    if (sizeof(T) == 1) return std::is_signed_v<T> ? HF_I8 : HF_U8;
    return 0;
}

// A value as the library sees it: `width` elements of one type. Anything but numbers travels as bytes.
template <class T>
struct Layout {
    static constexpr bool is_number = scalar_type<T>() != 0;
    static constexpr hf_type type = is_number ? scalar_type<T>() : HF_U8;
    static constexpr size_t width = is_number ? 1 : sizeof(T);
};

template <class T, size_t N>
struct Layout<std::array<T, N>> : Layout<T> {
    static constexpr size_t width = N * Layout<T>::width;
};

template <class T>
struct Layout<std::complex<T>> : Layout<std::array<T, 2>> {};

// It is the same for types that differ only in their spelling, such as long and long long.
template <class T>
const char* type_name() {
    if constexpr (Layout<T>::is_number)
        return std::array{"", "f64", "f32", "u64", "i64", "u32", "i32", "u8", "i8"}[Layout<T>::type];
    else return typeid(T).name();
}

template <auto Free>
struct Freeing {
    void operator()(auto* handle) const noexcept { Free(handle); }
};

template <class T, auto Free>
using Handle = std::unique_ptr<T, Freeing<Free>>;

// Owns the handle that a call fills in.
template <class H>
H make(auto&& call) {
    typename H::pointer handle = nullptr;
    check(call(&handle));
    return H(handle);
}

inline void require(bool condition, const char* message) {
    if (!condition) throw Error(HF_ERROR_USAGE, message);
}

inline size_t count_keys(Words keys, size_t words) {
    require(keys.size() % words == 0, "the words are not a whole number of keys");
    return keys.size() / words;
}

// Carries an exception from a callback, around the library, to its caller.
class Relay {
public:
    int run(auto&& body) noexcept {
        try {
            body();
            return 0;
        } catch (...) {
            thrown_ = std::current_exception();
            return 1;
        }
    }

    void check(hf_status status) {
        if (thrown_) std::rethrow_exception(std::exchange(thrown_, nullptr));
        hf::check(status);
    }

private:
    std::exception_ptr thrown_;
};

// Makes a call that takes a callback and its context, with `body` for the callback.
template <class... Arguments, class Body>
void with_callback(Body body, auto&& call) {
    struct Context {
        Body& body;
        Relay relay;
    } context{body, {}};
    int (*callback)(void*, Arguments...) = [](void* pointer, Arguments... arguments) noexcept {
        auto& self = *static_cast<Context*>(pointer);
        return self.relay.run([&] { self.body(arguments...); });
    };
    context.relay.check(call(callback, &context));
}

}  // namespace detail

// A value that can be added: a float, a double, an integer of 1, 4 or 8 bytes, or a complex or an array of those.
template <class T>
concept Number = Plain<T> && detail::Layout<T>::is_number;

template <class R>
concept NumberRange = PlainRange<R> && Number<detail::Element<R>>;

// A hash for keys with no structure.
inline uint32_t mixing_hash(uint64_t key) { return hf_mixing_hash(&key, sizeof key); }

// A hash with `hash(k ^ g) == hash(k) ^ hash(g)`. It spreads the span of the generators evenly over the ranks.
class LinearHash {
public:
    explicit LinearHash(size_t words, uint64_t seed = 0, Words generators = {}) : words_(words) {
        const size_t count = words ? detail::count_keys(generators, words) : 0;
        handle_ = detail::make<Handle>(
            [&](auto hash) { return hf_linear_hash_new(words, seed, generators.data(), count, hash); });
    }

    // The hash of each key.
    std::vector<uint32_t> operator()(Words keys) const {
        std::vector<uint32_t> hashes(detail::count_keys(keys, words_));
        check(hf_linear_hash_keys(get(), keys.data(), hashes.size(), hashes.data()));
        return hashes;
    }

    hf_linear_hash* get() const noexcept { return handle_.get(); }

private:
    using Handle = detail::Handle<hf_linear_hash, hf_linear_hash_free>;
    size_t words_;
    Handle handle_;
};

}  // namespace hf

#endif
