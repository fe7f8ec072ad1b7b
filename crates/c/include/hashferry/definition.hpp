// Part of hashferry.hpp: the macros that keep the definition of a saved type, and the names in it that an edit can
// give another meaning.

#ifndef HASHFERRY_DEFINITION_HPP
#define HASHFERRY_DEFINITION_HPP

#include <algorithm>
#include <cctype>
#include <string_view>

#include "base.hpp"

// Declares the members of a struct and keeps their text, as in `struct Bounds { HF_MEMBERS(double low, high;) };`.
// A commit then refuses to be read with other ones. Only a plain struct shows its members' types, so it declares one
// too.
#define HF_MEMBERS(...) \
    __VA_ARGS__ \
    struct hf_plain { \
        __VA_ARGS__ \
    }; \
    static constexpr const char* hf_members() { return HF_QUOTE(__VA_ARGS__); } \
    void hf_has_members() {}

// Follows HF_MEMBERS, and lists the lengths and widths in it that are not written as numbers.
#define HF_LENGTHS(...) \
    static ::hf::detail::Listed hf_lengths() { return ::hf::detail::list_lengths(HF_QUOTE(__VA_ARGS__), __VA_ARGS__); }

// Follows HF_MEMBERS, and lists the types in it, where the compiler does not show them all.
#define HF_TYPES(...) \
    static ::hf::detail::Listed hf_types() { return ::hf::detail::list_types<__VA_ARGS__>(HF_QUOTE(__VA_ARGS__)); }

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
    return {text, ((saved_type<Types>() + saved_members<Types>()) + ...)};
}

inline bool is_in_word(char letter) { return std::isalnum(static_cast<unsigned char>(letter)) || letter == '_'; }

inline bool has_name(std::string_view text) {
    for (size_t at = 0; at < text.size(); at++) {
        const bool starts_word = is_in_word(text[at]) && (at == 0 || !is_in_word(text[at - 1]));
        if (starts_word && (text[at] < '0' || text[at] > '9')) return true;
    }
    return false;
}

// The lengths of arrays and widths of bit-fields that are not written as numbers.
inline std::vector<std::string> named_lengths(std::string_view text) {
    std::vector<std::string> lengths;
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
        const bool is_head = text[end] == '{' && is_among(word, " struct union enum ");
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
