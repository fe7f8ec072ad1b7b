// Part of hashferry.hpp: the types and bytes of values, as commits hold them and ranks compare them.

#ifndef HASHFERRY_SAVED_HPP
#define HASHFERRY_SAVED_HPP

#include <cxxabi.h>

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <optional>
#include <typeindex>
#include <variant>

#include "definition.hpp"
#include "padding.hpp"

namespace hf {

// An edit that leaves the meaning of saved bytes as it is: a piece of a type's text, as it was and as it is now.
struct Edit {
    std::string_view was, is;
};

// Specialize it to resume after such an edit. The rest of the text still counts, so a later edit is seen.
template <class T>
inline constexpr Edit edited = {};

}  // namespace hf

namespace hf::detail {

template <class T>
using Bytes = std::array<std::byte, sizeof(T)>;

template <class T>
void tidy(T& value);

template <class T>
struct Saving;

inline std::string full_name(const std::type_info& type) {
    char* const demangled = abi::__cxa_demangle(type.name(), nullptr, nullptr, nullptr);
    const std::string name = demangled ? demangled : type.name();
    std::free(demangled);
    return name;
}

// A type's name without the namespace, function or lambda around it, which an edit may change.
inline std::string last_name(const std::type_info& type) {
    const std::string name = full_name(type);
    size_t start = 0, depth = 0;
    for (size_t at = 0; at < name.size(); at++) {
        if (std::strchr("<({", name[at])) depth++;
        if (std::strchr(">)}", name[at])) depth--;
        if (name[at] == ':' && depth == 0) start = at + 1;
    }
    return name.substr(start);
}

// Becomes any member of a struct, with the bytes that `make(std::type_identity<M>)` returns. The `const` lets a
// member's own constructor win, as that of an optional, where the choice would be ambiguous.
template <class Make>
struct Member {
    Make make;

    template <class M>
        requires std::is_trivially_copyable_v<M>
    operator M() const&& {
        return std::bit_cast<M>(make(std::type_identity<std::remove_cv_t<M>>()));
    }
};

#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wconversion"
#pragma GCC diagnostic ignored "-Wmissing-braces"
#pragma GCC diagnostic ignored "-Wmissing-field-initializers"

// The bytes of a struct with as many of its first members made so as it has, up to the number of indices.
template <class T, class Make, size_t... Indices>
Bytes<T> from_members(Make make, std::index_sequence<Indices...>) {
    if constexpr (sizeof...(Indices) == 0) return (void)make, Bytes<T>{};
    else if constexpr (requires { T{(void(Indices), Member<Make>{make})...}; })
        return std::bit_cast<Bytes<T>>(T{(void(Indices), Member<Make>{make})...});
    else return from_members<T>(make, std::make_index_sequence<sizeof...(Indices) - 1>());
}

struct Zeros {
    template <class M>
    Bytes<M> operator()(std::type_identity<M>) const {
        return {};
    }
};

using FirstMembers = std::make_index_sequence<32>;

// A member that is or holds an optional or a variant.
struct Choice {
    size_t offset;
    void (*tidy)(unsigned char*);
};

// Other members may lie in this one's padding.
template <class M>
void tidy_member(unsigned char* bytes) {
    alignas(M) unsigned char copy[sizeof(M)];
    tidy(*static_cast<M*>(std::memcpy(copy, bytes, sizeof copy)));
    const unsigned char* const used = used_bits<M>();
    for (size_t at = 0; at < sizeof copy; at++)
        if (!used || used[at]) bytes[at] = copy[at];
}

template <class M>
constexpr bool is_optional = false;

template <class M>
constexpr bool is_optional<std::optional<M>> = true;

// Becomes a member with a given first byte. It is ambiguous where a member's own constructor would take it instead,
// so the member is the very type that it became. The constructor of an optional must not find its value's type here.
template <bool IsForOptional>
struct Probe {
    std::byte first;
    Choice& choice;

    template <class M>
        requires(IsForOptional && !is_optional<M>)
    operator M() && = delete;

    template <class M>
        requires(std::is_trivially_copyable_v<M> && (!IsForOptional || is_optional<M>))
    operator M() && {
        // g++ 12 crashes on the padding of an anonymous union.
        if constexpr (std::is_class_v<M>)
            if (Saving<std::remove_cv_t<M>>::has_choices()) choice.tidy = tidy_member<std::remove_cv_t<M>>;
        return std::bit_cast<M>(Bytes<M>{first});
    }
};

template <bool IsSought>
auto probe_or_zeros([[maybe_unused]] auto probe) {
    if constexpr (IsSought) return probe;
    else return Member<Zeros>{};
}

// A member lies where the struct changes with its first byte. All others are given too, or their initializers would
// run.
template <class T, bool IsForOptional, size_t Sought, size_t... All>
void find_choice(std::vector<Choice>& choices, [[maybe_unused]] std::index_sequence<All...> all) {
    Choice choice{};
    [[maybe_unused]] Probe<IsForOptional> probe{{}, choice};
    if constexpr (requires { T{probe_or_zeros < All == Sought > (probe)...}; }) {
        Bytes<T> bytes[2];
        for (int first = 0; first < 2; first++) {
            probe.first = std::byte(first);
            bytes[first] = std::bit_cast<Bytes<T>>(T{probe_or_zeros < All == Sought > (probe)...});
        }
        const unsigned char* const used = used_bits<T>();
        size_t& at = choice.offset;
        while (at < sizeof(T) && ((bytes[0][at] ^ bytes[1][at]) & std::byte(used ? used[at] : 0xFF)) == std::byte{0})
            at++;
        if (choice.tidy && at < sizeof(T)) choices.push_back(choice);
    } else if constexpr (IsForOptional) {
        find_choice<T, false, Sought>(choices, all);
    }
}

// Counts the members down. A struct with more than the FirstMembers is left alone.
template <class T, size_t... All>
std::vector<Choice> find_choices([[maybe_unused]] std::index_sequence<All...> all) {
    std::vector<Choice> choices;
    if constexpr (sizeof...(All) > 0 && !requires { T{(void(All), Member<Zeros>{})...}; })
        choices = find_choices<T>(std::make_index_sequence<sizeof...(All) - 1>());
    else if constexpr (sizeof...(All) <= FirstMembers::size()) (find_choice<T, true, All>(choices, all), ...);
    return choices;
}

#pragma GCC diagnostic pop

inline void refuse_unless(bool is_seen, const std::string& edit, const std::string& remedy) {
    if (!is_seen) throw Error(HF_ERROR_USAGE, "a commit could not tell when " + edit + "; " + remedy);
}

// The user does not edit these types.
inline bool is_a_librarys(const std::string& path) { return path.starts_with("std::") || path.starts_with("hf::"); }

template <class T>
std::string before_edit(std::string text) {
    const size_t at = text.find(edited<T>.is);
    return at == text.npos ? text : text.replace(at, edited<T>.is.size(), edited<T>.was);
}

// The descriptions of the members of a struct, or of the choices of a variant, in their order.
struct Parts {
    std::string text;
    std::vector<std::string> types;

    // Bases and choices have no name but their type's, so that tells like ones apart.
    template <class M, bool IsNameless>
    void add() {
        const bool is_repeated = std::ranges::count(types, saved_type<M>()) > 0;
        types.push_back(saved_type<M>());
        text += describe<M>();
        if constexpr (IsNameless)
            if (is_repeated) text += last_name(typeid(M));
    }
};

// How a type is named, and how the bytes that are no part of its value are zeroed.
template <class T>
struct Saving {
    // Looking at its members builds one on the stack.
    static constexpr bool has_members =
        std::is_aggregate_v<T> && !std::is_array_v<T> && sizeof(T) <= most_inspected_bytes;

    static bool has_choices() { return !choices().empty(); }

    // A plain struct goes by its members, so that it may be renamed.
    static std::string name() {
        const std::string size = " of " + std::to_string(sizeof(T)) + " bytes";
        // Either may be anonymous, and g++ 12 crashes on the typeid of such a type.
        if constexpr (std::is_union_v<T> || (has_members && std::is_class_v<T>)) {
            std::string members;
            visit_members([&]<class M>(std::type_identity<M>) { members += saved_type<M>() + "; "; });
            return (std::is_union_v<T> ? "union { " : "struct { ") + members + "}" + size;
        } else {
            return last_name(typeid(T)) + size;
        }
    }

    // What its name does not show. A type is refused if an edit could change neither.
    static std::string members() {
        if constexpr (std::is_enum_v<T>) return describe_enum();
        else if constexpr (*listed_names<T>) return describe_listed() + std::to_string(alignof(T));
        else if constexpr (std::is_union_v<T>) return describe_union();
        else if constexpr (std::is_array_v<T>) return describe<std::remove_all_extents_t<T>>();
        else if constexpr (!std::is_class_v<T>) return {};
        // Its alignment moves it within another.
        else if constexpr (HasOwnMembers<T>) return describe_declared_class() + std::to_string(alignof(T));
        else return describe_other_class() + std::to_string(alignof(T));
    }

    static void zero_unused(T& value) {
        for (const Choice& choice : choices())
            choice.tidy(reinterpret_cast<unsigned char*>(std::addressof(value)) + choice.offset);
        zero_padding(value);
    }

private:
    template <class>
    friend struct Saving;

    static std::string describe_enum() {
        const std::string text = constants<T>(), path = full_name(typeid(T));
        // One that HF_MEMBERS has declared again is in that text.
        const bool is_fixed = is_a_librarys(path) || path.find("::hf_plain::") != path.npos;
        refuse_unless(is_fixed || !text.empty(), "the constants of " + name() + " change places",
                      "list them with HF_ENUM(...)");
        return before_edit<T>(text);
    }

    // What the compiler shows of the members of a class.
    struct Survey : Parts {
        bool is_whole = false, has_integers = false;
        std::vector<std::type_index> bases;
        size_t base_bits = 0;
        // The used bits of a struct of these types that has no bit-field, and neither packs nor aligns any.
        std::vector<unsigned char> natural_bits;

        template <class M>
        void note() {
            add<M, std::is_base_of_v<M, T>>();
            has_integers |= std::is_integral_v<M> || std::is_enum_v<M>;
            if constexpr (std::is_base_of_v<M, T>) {
                // A member may have the type of a base.
                if (std::ranges::count(bases, std::type_index(typeid(M))) == 0) {
                    bases.emplace_back(typeid(M));
                    base_bits += count_used_bits<M>();
                    if (std::is_empty_v<M>) return;
                }
            }
            natural_bits.resize((natural_bits.size() + alignof(M) - 1) / alignof(M) * alignof(M));
            for (size_t at = 0; at < sizeof(M); at++) natural_bits.push_back(used_bits_at<M>(at));
        }

        // Whether the types alone say which bits each member has.
        template <class Plain>
        bool has_natural_layout() const {
            if (!HasKnownPadding<Plain> && has_integers) return false;
            for (size_t at = 0; at < sizeof(Plain); at++)
                if (used_bits_at<Plain>(at) != (at < natural_bits.size() ? natural_bits[at] : 0)) return false;
            return true;
        }
    };

    // Only a plain struct shows any.
    template <class Plain>
    static Survey survey() {
        Survey found;
        bool has_union = false;
        Saving<Plain>::visit_members([&]<class M>(std::type_identity<M>) {
            // It may be anonymous, and then only the text around it can describe it.
            if constexpr (std::is_union_v<M> && !*listed_names<M>) {
                has_union = true;
                found.types.push_back(saved_type<M>());
            } else {
                found.template note<M>();
            }
        });
        found.is_whole = Saving<Plain>::has_members && !has_union && found.types.size() < FirstMembers::size();
        return found;
    }

    // A member outside would add to the size, to the used bits or to the count. Each is known of only some classes.
    static bool has_only_declared_data(const Survey& found) {
        using Declared = typename T::hf_plain;
        if constexpr (HasKnownPadding<T> && HasKnownPadding<Declared>)
            return count_used_bits<T>() <= count_used_bits<Declared>() + found.base_bits;
        const size_t declared = count_members<Declared>();
        const bool is_counted = std::is_aggregate_v<T> && count_members<typename T::hf_bit_last>() == declared + 1;
        if (is_counted) return count_members<T>() == declared + found.bases.size();
        return alignof(T) >= alignof(Declared) &&
               sizeof(T) < std::min(sizeof(typename T::hf_bit_first), sizeof(typename T::hf_bit_last));
    }

    static std::string describe_listed() {
        std::vector<ListedMember> members = listed_members(ListOf<T>());
        std::string text = before_edit<T>(listed_names<T>);
        for (const ListedMember& member : members) text += member.description + std::to_string(member.offset);
        refuse_unless(!lacks_a_member(members) && !lacks_a_member_of_a_union(ListOf<T>()),
                      "a member of " + name() + " is edited",
                      std::string("list all of its data in HF_MEMBERS_OF(...)") +
                          (std::is_union_v<T> ? ". Put its bit-fields and anonymous structs into named members" : ""));
        return text;
    }

    // Where the padding is unknown, any gap that an alignment explains is taken for it.
    static bool lacks_a_member(std::vector<ListedMember>& members) {
        std::ranges::sort(members, {}, &ListedMember::offset);
        members.push_back({"", sizeof(T), 0, alignof(T)});
        size_t end = 0;
        for (const ListedMember& next : members) {
            if constexpr (HasKnownPadding<T>) {
                for (; end < next.offset; end++)
                    if (used_bits_at<T>(end)) return true;
            } else if (end + next.alignment <= next.offset) {
                return true;
            }
            end = std::max(end, next.offset + next.size);
        }
        return false;
    }

    static std::string describe_union() {
        // One more member changes nothing that the compiler shows.
        refuse_unless(false, "a member of " + name() + " is edited",
                      "make it an anonymous union within the HF_MEMBERS(...) of a struct, or a std::variant");
        return {};
    }

    static std::string describe_declared_class() {
        using Declared = typename T::hf_plain;
        using Shown = std::conditional_t<has_members, T, Declared>;
        const std::string text = T::hf_members(), edited = " in " + name() + " is edited";
        const Survey found = survey<Shown>();
        Listed lengths, types;
        if constexpr (requires { T::hf_lengths(); }) lengths = T::hf_lengths();
        if constexpr (requires { T::hf_types(); }) types = T::hf_types();
        refuse_unless(has_only_declared_data(found), "a base or a member of " + name() + " is edited",
                      std::string("declare all of its data within HF_MEMBERS(...)") +
                          (HasKnownPadding<T> ? "" : ". If you have, hold that data in one plain struct"));
        for (const std::string& constant : outside_constants(text))
            refuse_unless(false, "the value of `" + constant + "`" + edited,
                          "define its enum outside HF_MEMBERS(...), and list that with HF_ENUM(...)");
        for (const std::string& length : named_lengths(text))
            refuse_unless(lengths.has(length), "the length `" + length + "`" + edited, "list it with HF_LENGTHS(...)");
        // A C array shows as its elements and an optional as its value, and an alias may stand for either.
        const bool is_exact =
            count_members<Shown>() == found.types.size() && found.template has_natural_layout<Shown>();
        for (const std::string& type : named_types(text))
            refuse_unless((found.is_whole && (is_exact || type.starts_with("std::"))) || types.has(type),
                          "the type `" + type + "`" + edited, "list it with HF_TYPES(...)");
        return before_edit<T>(text) + found.text + lengths.meaning + types.meaning;
    }

    // The compiler shows no names, but a lone member has none to change places with.
    static std::string describe_other_class() {
        const Survey found = survey<T>();
        const bool is_lone = found.is_whole && found.types.size() == 1 && found.template has_natural_layout<T>();
        refuse_unless(std::is_empty_v<T> || is_lone || is_a_librarys(full_name(typeid(T))),
                      "the members of " + name() + " change places", "declare them within HF_MEMBERS(...)");
        return found.text;
    }

    static void visit_members(auto&& visit) {
        size_t count = 0;
        const auto note = [&]<class M>(std::type_identity<M> member) {
            visit(member);
            // The initializers of further members must not run.
            if (++count == FirstMembers::size()) throw FirstMembers();
            return Bytes<M>{};
        };
        try {
            from_members<T>(note, std::conditional_t<has_members, FirstMembers, std::index_sequence<>>());
        } catch (const FirstMembers&) {
            // All that count have been visited.
        }
    }

    static std::span<const Choice> choices() {
        if constexpr (has_members && std::is_class_v<T> && !std::is_trivially_default_constructible_v<T> &&
                      HasKnownPadding<T>) {
            static const std::vector<Choice> found =
                find_choices<T>(std::make_index_sequence<FirstMembers::size() + 1>());
            return found;
        }
        return {};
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
    static bool has_choices() { return true; }
    static std::string name() { return "optional " + saved_type<T>(); }
    static std::string members() { return saved_members<T>(); }
    static void zero_unused(std::optional<T>& value) { zero_other_choices<T>(value, value ? tidy_choice(*value) : 0); }
};

template <class... Choices>
struct Saving<std::variant<Choices...>> {
    static bool has_choices() { return true; }
    static std::string name() { return "variant { " + ((saved_type<Choices>() + "; ") + ...) + "}"; }

    static std::string members() {
        Parts choices;
        (choices.add<Choices, true>(), ...);
        return choices.text;
    }

    static void zero_unused(std::variant<Choices...>& value) {
        zero_other_choices<Choices...>(value, std::visit([](auto& choice) { return tidy_choice(choice); }, value));
    }
};

template <class T, size_t N>
struct Saving<std::array<T, N>> {
    static bool has_choices() { return Saving<std::remove_cv_t<T>>::has_choices(); }
    static std::string name() { return std::to_string(N) + " of " + saved_type<T>(); }
    static std::string members() { return saved_members<T>(); }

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

// What HF_MEMBERS says of the type and of those within it.
template <class T>
const std::string& saved_members() {
    static const std::string text = []() -> std::string {
        using U = std::remove_cv_t<T>;
        if constexpr (!Layout<U>::is_number) return Saving<U>::members();
        // The name of an array of arrays has only the product of their lengths.
        else if constexpr (requires { requires Layout<typename U::value_type>::width > 1; })
            return describe<typename U::value_type>();
        else return {};
    }();
    return text;
}

// Gives equal values equal bytes, since ranks compare those.
template <class T>
void tidy(T& value) {
    using U = std::remove_cv_t<T>;
    if constexpr (!Layout<U>::is_number) Saving<U>::zero_unused(const_cast<U&>(value));
}

// Whether tidy() can change one.
template <class T>
bool has_unused_bytes() {
    using U = std::remove_cv_t<T>;
    if constexpr (Layout<U>::is_number) return false;
    else return may_have_padding<U>() || Saving<U>::has_choices();
}

// The bytes of some values, in which equal values are equal.
template <class T>
std::vector<std::byte> tidy_copy(const void* values, size_t count) {
    struct Room {
        alignas(T) Bytes<T> bytes;
    };
    std::vector<std::byte> copy(count * sizeof(T));
    const auto room = std::make_unique<Room>();
    for (size_t at = 0; at < copy.size(); at += sizeof(T)) {
        tidy(*static_cast<T*>(std::memcpy(room.get(), static_cast<const std::byte*>(values) + at, sizeof(T))));
        std::memcpy(&copy[at], room.get(), sizeof(T));
    }
    return copy;
}

}  // namespace hf::detail

#endif
