// Part of hashferry.hpp: the macros that keep the definition of a saved type, and the names in it that an edit can
// give another meaning.

#ifndef HASHFERRY_DEFINITION_HPP
#define HASHFERRY_DEFINITION_HPP

#include <algorithm>
#include <cctype>
#include <memory>
#include <string_view>
#include <tuple>
#include <vector>

#include "base.hpp"

// Declares the members of a struct and keeps their text, as in `struct Bounds { HF_MEMBERS(double low, high;) };`.
// A commit then refuses to be read with other ones. Only a plain struct shows its members' types, so it declares one
// too. Two more, with one bit added, show whether a member could lie outside.
#define HF_MEMBERS(...) \
    __VA_ARGS__ \
    struct hf_plain { \
        __VA_ARGS__ \
    }; \
    struct hf_bit_first { \
        bool hf_bit : 1; \
        __VA_ARGS__ \
    }; \
    struct hf_bit_last { \
        __VA_ARGS__ \
        bool hf_bit : 1; \
    }; \
    static constexpr const char* hf_members() { return HF_QUOTE(__VA_ARGS__); } \
    void hf_has_members() {}

// Follows HF_MEMBERS, and lists the lengths, widths and alignments in it that are not written as numbers.
#define HF_LENGTHS(...) \
    static ::hf::detail::Listed hf_lengths() { return ::hf::detail::list_lengths(HF_QUOTE(__VA_ARGS__), __VA_ARGS__); }

// Follows HF_MEMBERS, and lists the types in it, where the compiler does not show them all.
#define HF_TYPES(...) \
    static ::hf::detail::Listed hf_types() { return ::hf::detail::list_types<__VA_ARGS__>(HF_QUOTE(__VA_ARGS__)); }

// Lists the data members of a class that cannot have HF_MEMBERS, outside any namespace, as in
// `HF_MEMBERS_OF(Theirs, x, y);`. An explicit instantiation may name private ones.
// clang-format off
#define HF_MEMBERS_OF(Class, ...) \
    template <> \
    inline constexpr const char* hf::detail::listed_names<Class> = HF_QUOTE(__VA_ARGS__); \
    _Pragma("pack(push, 1)") \
    template <> \
    struct hf::detail::Twin<Class> { \
        template <class Types> \
        union alignas(Class) Union { HF_SCAN_256(HF_TWINS(0, member, __VA_ARGS__, )) }; \
    }; \
    _Pragma("pack(pop)") \
    template struct hf::detail::MemberList<Class HF_EACH_OF(Class, __VA_ARGS__)>
#define HF_TWINS(place, twin, name, ...) \
    ::std::tuple_element_t<place, Types> twin; __VA_OPT__(HF_TWINS_LATER HF_BRACKETS(place + 1, twin##s, __VA_ARGS__))
// clang-format on
#define HF_TWINS_LATER() HF_TWINS
#define HF_EACH_OF(Class, ...) HF_SCAN_256(HF_POINTERS(Class, __VA_ARGS__, ))
#define HF_POINTERS(Class, name, ...) , &Class::name __VA_OPT__(HF_POINTERS_LATER HF_BRACKETS(Class, __VA_ARGS__))
#define HF_POINTERS_LATER() HF_POINTERS

// Lists the constants of an enum, outside any namespace, as in `HF_ENUM(Phase, warm, cold);`. The switch keeps a list
// that lacks one from compiling.
// clang-format off
#define HF_ENUM(Enum, ...) \
    _Pragma("GCC diagnostic push") \
    _Pragma("GCC diagnostic error \"-Wswitch\"") \
    template <> \
    inline std::string hf::detail::constants<Enum>() { \
        using Type = Enum; \
        std::string text = "enum "; \
        Type any{}; \
        switch (any) { HF_EACH(HF_CASE, __VA_ARGS__) } \
        HF_EACH(HF_NOTE_CONSTANT, __VA_ARGS__) \
        return text; \
    } \
    _Pragma("GCC diagnostic pop") \
    static_assert(std::is_enum_v<Enum>)
// clang-format on
#define HF_CASE(name) case Type::name:;
#define HF_NOTE_CONSTANT(name) text += #name " = " + std::to_string(+std::underlying_type_t<Type>(Type::name)) + "; ";

// Each scan of the result applies the macro to one more item, and there are over 256 scans.
#define HF_EACH(apply, ...) __VA_OPT__(HF_SCAN_256(HF_EACH_NEXT(apply, __VA_ARGS__, )))
#define HF_EACH_NEXT(apply, item, ...) apply(item) __VA_OPT__(HF_EACH_LATER HF_BRACKETS(apply, __VA_ARGS__))
#define HF_EACH_LATER() HF_EACH_NEXT
#define HF_BRACKETS ()
#define HF_SCAN_256(...) HF_SCAN_64(HF_SCAN_64(HF_SCAN_64(HF_SCAN_64(__VA_ARGS__))))
#define HF_SCAN_64(...) HF_SCAN_16(HF_SCAN_16(HF_SCAN_16(HF_SCAN_16(__VA_ARGS__))))
#define HF_SCAN_16(...) HF_SCAN_4(HF_SCAN_4(HF_SCAN_4(HF_SCAN_4(__VA_ARGS__))))
#define HF_SCAN_4(...) HF_SCAN(HF_SCAN(HF_SCAN(HF_SCAN(__VA_ARGS__))))
#define HF_SCAN(...) __VA_ARGS__

namespace hf::detail {

// The text of a base does not count.
template <class T>
concept HasOwnMembers = std::is_same_v<decltype(&T::hf_has_members), void (T::*)()>;

// HF_ENUM specializes it.
template <class T>
std::string constants() {
    return {};
}

template <class T>
const std::string& saved_type();

template <class T>
const std::string& saved_members();

template <class T>
std::string describe() {
    return saved_type<T>() + saved_members<T>();
}

// HF_MEMBERS_OF specializes it.
template <class T>
inline constexpr const char* listed_names = "";

// HF_MEMBERS_OF gives it a union of just the listed members, which is packed so as to take the class's alignment.
template <class T>
struct Twin;

struct ListedMember {
    std::string description;
    size_t offset, size, alignment;
};

#pragma GCC diagnostic push
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wnon-template-friend"
#endif

// Declares the functions that a MemberList defines.
template <class T>
struct ListOf {
    friend std::vector<ListedMember> listed_members(ListOf);
    friend bool lacks_a_member_of_a_union(ListOf);
};

#pragma GCC diagnostic pop

template <class T, auto... Pointers>
struct MemberList {
    template <class M, class Owner>
    static ListedMember find(const T* whole, M Owner::* pointer) {
        const auto offset =
            reinterpret_cast<const char*>(std::addressof(whole->*pointer)) - reinterpret_cast<const char*>(whole);
        return {describe<M>(), size_t(offset), sizeof(M), alignof(M)};
    }

    friend std::vector<ListedMember> listed_members(ListOf<T>) {
        struct Room {
            alignas(T) std::byte bytes[sizeof(T)];
        };
        const auto room = std::make_unique<Room>();
        return {find(reinterpret_cast<const T*>(room.get()), Pointers)...};
    }

    template <class... M, class... Owners>
    static std::type_identity<std::tuple<M...>> types_of(M Owners::*...);

    // Two unions are layout-compatible only if they have equally many members of each type.
    friend bool lacks_a_member_of_a_union(ListOf<T>) {
#ifdef __cpp_lib_is_layout_compatible
        using Types = typename decltype(types_of(Pointers...))::type;
        if constexpr (std::is_union_v<T> && std::is_standard_layout_v<T>)
            return !std::is_layout_compatible_v<T, typename Twin<T>::template Union<Types>>;
#endif
        return false;
    }
};

struct Anything {
    template <class M>
    operator M() const;
};

#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wmissing-braces"
#pragma GCC diagnostic ignored "-Wmissing-field-initializers"

// The bases and members of a plain struct, up to the first that empty braces cannot make, or the 65th. Braces stand
// for a whole array. No pack expands to them, so each macro tries twice the counts of the one before.
template <class T>
constexpr size_t count_members() {
#define HF_TRY_1(...) size_t(requires { T{__VA_ARGS__, {}}; } || requires { T{__VA_ARGS__, Anything()}; })
#define HF_TRY_2(...) HF_TRY_1(__VA_ARGS__) + HF_TRY_1(__VA_ARGS__, {})
#define HF_TRY_4(...) HF_TRY_2(__VA_ARGS__) + HF_TRY_2(__VA_ARGS__, {}, {})
#define HF_TRY_8(...) HF_TRY_4(__VA_ARGS__) + HF_TRY_4(__VA_ARGS__, {}, {}, {}, {})
#define HF_BRACES_8 \
    {}, {}, {}, {}, {}, {}, {}, {}
#define HF_TRY_16(...) HF_TRY_8(__VA_ARGS__) + HF_TRY_8(__VA_ARGS__, HF_BRACES_8)
#define HF_TRY_32(...) HF_TRY_16(__VA_ARGS__) + HF_TRY_16(__VA_ARGS__, HF_BRACES_8, HF_BRACES_8)
    if constexpr (!std::is_aggregate_v<T>) return 0;
    else return !std::is_empty_v<T> + HF_TRY_32({}) + HF_TRY_32({}, HF_BRACES_8, HF_BRACES_8, HF_BRACES_8, HF_BRACES_8);
}

#pragma GCC diagnostic pop

inline std::string without_spaces(std::string_view text) {
    std::string rest(text);
    std::erase(rest, ' ');
    return rest;
}

// A list as it was written, and what the compiler made of it.
struct Listed {
    std::string_view text;
    std::string meaning;

    bool has(std::string_view item) const {
        return without_spaces("," + std::string(text) + ",").find("," + without_spaces(item) + ",") != text.npos;
    }
};

template <class... Lengths>
Listed list_lengths(const char* text, Lengths... lengths) {
    return {text, ((std::to_string(size_t(lengths)) + "; ") + ...)};
}

template <class... Types>
Listed list_types(const char* text) {
    return {text, (describe<Types>() + ...)};
}

inline bool is_in_word(char letter) { return std::isalnum(static_cast<unsigned char>(letter)) || letter == '_'; }

// Its words, but for numbers and quoted characters. Each is a view into the text.
inline std::vector<std::string_view> names_in(std::string_view text) {
    std::vector<std::string_view> names;
    for (size_t at = 0, end; at < text.size(); at = end + 1) {
        for (end = at; end < text.size() && (is_in_word(text[end]) || text[end] == '\'');) end++;
        if (end > at && text[at] != '\'' && (text[at] < '0' || text[at] > '9'))
            names.push_back(text.substr(at, end - at));
    }
    return names;
}

inline bool has_name(std::string_view text) { return !names_in(text).empty(); }

// What lies between the bracket that the text starts with and its partner.
inline std::string_view within_brackets(std::string_view text) {
    size_t end = 1;
    for (int depth = 1; end < text.size(); end++) {
        depth += (text[end] == '(' || text[end] == '{') - (text[end] == ')' || text[end] == '}');
        if (depth == 0) break;
    }
    return text.substr(1, end - 1);
}

// What follows each use of a keyword, from the next of these marks on.
inline std::vector<std::string_view> after_each(std::string_view keyword, const char* marks, std::string_view text) {
    std::vector<std::string_view> rests;
    for (const std::string_view name : names_in(text)) {
        const size_t mark = text.find_first_of(marks, size_t(name.data() - text.data()));
        if (name == keyword && mark != text.npos) rests.push_back(text.substr(mark));
    }
    return rests;
}

// The names that the enums of the text take values from, other than their own earlier constants.
inline std::vector<std::string> outside_constants(std::string_view text) {
    std::vector<std::string> outside;
    for (const std::string_view rest : after_each("enum", "{;", text)) {
        if (rest.starts_with(';')) continue;
        const std::string_view body = within_brackets(rest);
        std::vector<std::string_view> own;
        for (size_t at = 0, end; at < body.size(); at = end + 1) {
            end = std::min(body.find(',', at), body.size());
            const std::vector<std::string_view> names = names_in(body.substr(at, end - at));
            for (size_t place = 1; place < names.size(); place++)
                if (std::ranges::count(own, names[place]) == 0) outside.emplace_back(names[place]);
            if (!names.empty()) own.push_back(names[0]);
        }
    }
    return outside;
}

// The lengths of arrays, widths of bit-fields and alignments that are not written as numbers.
inline std::vector<std::string> named_lengths(std::string_view text) {
    std::vector<std::string> lengths;
    for (const std::string_view rest : after_each("alignas", "(", text))
        if (has_name(within_brackets(rest))) lengths.emplace_back(within_brackets(rest));
    for (size_t at = 0; (at = text.find_first_of("[:=", at)) != text.npos;) {
        const char mark = text[at++];
        if (at < text.size() && text[at] == mark) {
            at++;  // An attribute, or a scope.
            continue;
        }
        const size_t end = std::min(text.find_first_of(mark == '[' ? "]" : ",;={", at), text.size());
        const std::string_view length = text.substr(at, end - at);
        // Neither an initializer nor the base of an enum is one.
        if (mark != '=' && !text.substr(end).starts_with('{') && has_name(length))
            lengths.emplace_back(length.substr(length.find_first_not_of(' ')));
        at = end;
    }
    return lengths;
}

// Takes a word from the front of the text, with its scopes and the arguments of a template or an attribute.
inline std::string_view take_word(std::string_view& text) {
    text.remove_prefix(std::min(text.find_first_not_of(' '), text.size()));
    size_t end = 0;
    for (int depth = 0; end < text.size() && (depth > 0 || text[end] != ' '); end++)
        depth += (std::strchr("<([", text[end]) != nullptr) - (std::strchr(">)]", text[end]) != nullptr);
    const std::string_view word = text.substr(0, end);
    text.remove_prefix(end);
    return word;
}

inline bool is_among(std::string_view word, std::string_view words) {
    return words.find(" " + std::string(word) + " ") != words.npos;
}

// The types of the members, but for the language's own numbers.
inline std::vector<std::string> named_types(std::string_view text) {
    constexpr std::string_view prefixes = " const volatile mutable typename struct union enum public: private: ";
    constexpr std::string_view numbers =
        " bool char short int long signed unsigned float double size_t ptrdiff_t int8_t int16_t int32_t int64_t "
        "uint8_t uint16_t uint32_t uint64_t ";
    std::vector<std::string> types;
    bool follows_body = false;
    for (size_t end; (end = text.find_first_of(";{}")) != text.npos; text.remove_prefix(end + 1)) {
        std::string_view rest = text.substr(0, end), word = take_word(rest);
        // What ends with a brace is the head of a type, or a member with an initializer, or the inside of either.
        bool is_head = text[end] == '{' && is_among(word, " struct union enum ");
        if (is_head && rest.find(':') != rest.npos) {
            // What it is based on counts as a member's type does.
            for (const std::string_view base : names_in(rest.substr(rest.find(':'))))
                if (!is_among(base, " public std ") && !is_among(base, numbers)) types.emplace_back(base);
        } else if (is_head) {
            is_head = std::ranges::count_if(names_in(rest), [](auto name) { return name != "class"; }) < 2;
        }
        while (is_among(word, prefixes) || word.starts_with("alignas") || word.starts_with("[["))
            word = take_word(rest);
        const bool is_declaration = text[end] != '}' && !is_head && !follows_body && has_name(word);
        if (is_declaration && !is_among(word.substr(word.starts_with("std::") ? 5 : 0), numbers))
            types.emplace_back(word);
        follows_body = text[end] == '}';
    }
    return types;
}

}  // namespace hf::detail

#endif
