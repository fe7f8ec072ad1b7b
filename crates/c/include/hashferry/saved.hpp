// Part of hashferry.hpp: the types and bytes of values, as commits hold them and ranks compare them.

#ifndef HASHFERRY_SAVED_HPP
#define HASHFERRY_SAVED_HPP

#include <cxxabi.h>

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <optional>
#include <variant>

#include "base.hpp"

namespace hf::detail {

template <class T>
using Bytes = std::array<std::byte, sizeof(T)>;

template <class T>
const std::string& saved_type();

template <class T>
void tidy(T& value);

// A type's name without the namespace, function or lambda around it, which an edit may change.
inline std::string last_name(const std::type_info& type) {
    char* const demangled = abi::__cxa_demangle(type.name(), nullptr, nullptr, nullptr);
    const std::string name = demangled ? demangled : type.name();
    std::free(demangled);
    size_t start = 0, depth = 0;
    for (size_t at = 0; at < name.size(); at++) {
        if (std::strchr("<({", name[at])) depth++;
        if (std::strchr(">)}", name[at])) depth--;
        if (name[at] == ':' && depth == 0) start = at + 1;
    }
    return name.substr(start);
}

// Becomes any member of a struct, and writes down its type. The `const` lets a member's own constructor win, as that of
// an optional, where the choice would be ambiguous.
struct Member {
    std::string& types;

    template <class M>
        requires std::is_trivially_copyable_v<M>
    operator M() const&& {
        types += saved_type<M>() + "; ";
        return std::bit_cast<M>(Bytes<M>{});
    }
};

#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wconversion"
#pragma GCC diagnostic ignored "-Wmissing-braces"
#pragma GCC diagnostic ignored "-Wmissing-field-initializers"

// Lists as many of a struct's first members as it has, up to the number of indices.
template <class T, size_t... Indices>
void list_members(std::string& types, std::index_sequence<Indices...>) {
    if constexpr (sizeof...(Indices) == 0) return;
    else if constexpr (requires { T{(void(Indices), Member{types})...}; }) (void)T{(void(Indices), Member{types})...};
    else list_members<T>(types, std::make_index_sequence<sizeof...(Indices) - 1>());
}

#pragma GCC diagnostic pop

// How a type is named, and how the bytes that are no part of its value are zeroed.
template <class T>
struct Saving {
    static constexpr bool has_choices = false;

    // A plain struct goes by its members, so that it may be renamed. Listing them builds one on the stack.
    static std::string name() {
        const std::string size = " of " + std::to_string(sizeof(T)) + " bytes";
        // Either may be anonymous, and g++ 12 crashes on the typeid of such a type.
        if constexpr (std::is_union_v<T> || (std::is_aggregate_v<T> && std::is_class_v<T> && sizeof(T) <= 1 << 16)) {
            std::string members;
            if constexpr (std::is_aggregate_v<T> && sizeof(T) <= 1 << 16)
                list_members<T>(members, std::make_index_sequence<32>());
            return (std::is_union_v<T> ? "union { " : "struct { ") + members + "}" + size;
        } else {
            return last_name(typeid(T)) + size;
        }
    }

    // The built-in goes wrong in g++ 12 only where it loops, over arrays beyond 64 bytes.
    static void zero_unused([[maybe_unused]] T& value) {
#if __has_builtin(__builtin_clear_padding)
        if constexpr (sizeof(T) <= 64) __builtin_clear_padding(std::addressof(value));
#endif
    }
};

// In an optional or a variant, the value comes first, then room for any other, then a byte that says which it is.
template <class... Choices>
void zero_other_choices(auto& whole, size_t used_bytes) {
    struct alignas(Choices...) Room {
        char bytes[std::max({sizeof(Choices)...})];
    };
    if constexpr (sizeof whole > sizeof(Room) && sizeof...(Choices) < 255) {
        auto* const bytes = reinterpret_cast<unsigned char*>(&whole);
        std::fill(bytes + used_bytes, bytes + sizeof(Room), 0);
        std::fill(bytes + sizeof(Room) + 1, bytes + sizeof whole, 0);
    }
}

template <class T>
size_t tidy_choice(T& value) {
    tidy(value);
    return std::is_empty_v<T> ? 0 : sizeof(T);
}

template <class T>
struct Saving<std::optional<T>> {
    static constexpr bool has_choices = true;
    static std::string name() { return "optional " + saved_type<T>(); }
    static void zero_unused(std::optional<T>& value) { zero_other_choices<T>(value, value ? tidy_choice(*value) : 0); }
};

template <class... Choices>
struct Saving<std::variant<Choices...>> {
    static constexpr bool has_choices = true;
    static std::string name() { return "variant { " + ((saved_type<Choices>() + "; ") + ...) + "}"; }

    static void zero_unused(std::variant<Choices...>& value) {
        zero_other_choices<Choices...>(value, std::visit([](auto& choice) { return tidy_choice(choice); }, value));
    }
};

template <class T, size_t N>
struct Saving<std::array<T, N>> {
    static constexpr bool has_choices = Saving<T>::has_choices;
    static std::string name() { return std::to_string(N) + " of " + saved_type<T>(); }

    static void zero_unused(std::array<T, N>& values) {
        for (T& value : values) tidy(value);
    }
};

// What a commit calls the type. It stays the same when the program is built again.
template <class T>
const std::string& saved_type() {
    static const std::string name = [] {
        using L = Layout<std::remove_cv_t<T>>;
        if constexpr (!L::is_number) return Saving<std::remove_cv_t<T>>::name();
        else return (L::width == 1 ? "" : std::to_string(L::width) + " of ") + type_name<std::remove_cv_t<T>>();
    }();
    return name;
}

// Gives equal values equal bytes, since ranks compare those.
template <class T>
void tidy(T& value) {
    using U = std::remove_cv_t<T>;
    if constexpr (!Layout<U>::is_number) Saving<U>::zero_unused(const_cast<U&>(value));
}

}  // namespace hf::detail

#endif
