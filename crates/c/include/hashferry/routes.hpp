// Part of hashferry.hpp: what rounds send, and what they leave.

#ifndef HASHFERRY_ROUTES_HPP
#define HASHFERRY_ROUTES_HPP

#include "saved.hpp"

namespace hf {

// Whether equal records become one on their way, and the values that follow them are added.
enum class Combine : bool { no, equal };

enum class Direction : hf_direction { forward = HF_FORWARD, backward = HF_BACKWARD, both = HF_BOTH };

using Layer = hf_layer;

// A hash for keys with no structure.
template <PlainRange R>
uint32_t mixing_hash(const R& key) {
    using T = detail::Element<R>;
    const auto bytes = std::as_bytes(std::span(key));
    if (bytes.empty()) return hf_mixing_hash("", 0);
    if (!detail::has_unused_bytes<T>()) return hf_mixing_hash(bytes.data(), bytes.size());
    return hf_mixing_hash(detail::tidy_copy<T>(bytes.data(), std::size(key)).data(), bytes.size());
}

namespace detail {

// See hf_records.
template <class T>
const char* record_type() {
    static const std::string name = (has_unused_bytes<T>() ? "padded " : "dense ") + std::string(type_name<T>());
    return name.c_str();
}

}  // namespace detail

// A view of the records that one rank sends in a round, which are made of T. Each goes to the owner of its hash.
template <Plain T>
struct Records {
    hf_records raw;
};

// A record of `width` elements for each hash.
template <PlainRange R>
Records<detail::Element<R>> fixed(Slots hashes, const R& data, size_t width = 1) {
    detail::require(std::size(data) == hashes.size() * width, "a round needs one record for each hash");
    return {{hashes.size(), hashes.data(), std::data(data), width * sizeof(detail::Element<R>), HF_FIXED, nullptr,
             detail::record_type<detail::Element<R>>()}};
}

// The same, with a number that travels beside each.
template <PlainRange R>
Records<detail::Element<R>> tagged(Slots hashes, const R& data, Slots tags, size_t width = 1) {
    detail::require(tags.size() == hashes.size(), "a round needs one tag for each hash");
    auto records = fixed(hashes, data, width);
    records.raw.form = HF_TAGGED;
    records.raw.marks = tags.data();
    return records;
}

// Strings of bytes back to back, each with its own length.
template <PlainRange R>
    requires(sizeof(detail::Element<R>) == 1)
Records<detail::Element<R>> ragged(Slots hashes, const R& data, Slots lengths) {
    size_t bytes = 0;
    for (uint32_t length : lengths) bytes += length;
    detail::require(lengths.size() == hashes.size(), "a round needs one length for each hash");
    detail::require(std::size(data) == bytes, "the lengths do not add up to the records' bytes");
    return {{hashes.size(), hashes.data(), std::data(data), 0, HF_RAGGED, lengths.data(),
             detail::record_type<detail::Element<R>>()}};
}

// The ways that a round's records took. Values follow them with no keys.
class Route {
public:
    explicit Route(hf_route* handle) noexcept : handle_(handle) {}

    // The records that this rank sent, and those that arrived here.
    size_t sent() const noexcept { return hf_route_sent(get()); }
    size_t arrived() const noexcept { return hf_route_arrived(get()); }

    // Adds another route's entries after these, so that one layer can hold both. All ranks must do the same.
    void append(const Route& other) { check(hf_route_append(get(), other.get())); }

    hf_route* get() const noexcept { return handle_.get(); }

private:
    detail::Handle<hf_route, hf_route_free> handle_;
};

// A run of a layer's entries at one of their ends.
struct Entries {
    Slots slots;
    // Zero if none were retained.
    Slots tags;
    // The first one's position. With Direction::both, the targets are counted after the sources.
    size_t first;

    explicit Entries(const hf_entries& raw)
        : slots(raw.slots, raw.count), tags(raw.tags, raw.count), first(raw.first) {}
};

// A replay whose values are on their way. Call one of its methods before any other call on the world.
template <Number T>
class [[nodiscard]] Replay {
public:
    explicit Replay(hf_world* world) noexcept : world_(world) {}

    // Waits for the values, and adds them to `to` by slot.
    void add(std::span<T> to) { check(hf_replay_add(world_, to.data(), to.size())); }

    // Waits for the values, and calls `take(Entries, std::span<const T>)` for a run at a time, in a fixed order.
    void scatter(auto&& take) {
        detail::with_callback<const hf_entries*, const void*>(
            [&](const hf_entries* entries, const void* values) {
                take(Entries(*entries), std::span(static_cast<const T*>(values), entries->count));
            },
            [&](hf_scatter callback, void* context) { return hf_replay_scatter(world_, callback, context); });
    }

private:
    hf_world* world_;
};

}  // namespace hf

#endif
