// Part of hashferry.hpp: declared state. Declaring is collective, and a part is saved for as long as its object lives.

#ifndef HASHFERRY_STATE_HPP
#define HASHFERRY_STATE_HPP

#include "world.hpp"

namespace hf {

// This rank's keys. Slots count from 0 in order of insertion. Only send() and insert_own() may not be called in a
// lambda that the world is running.
class Keys {
public:
    // A key belongs to the owner of its `hash`, or else of its mixing_hash.
    Keys(World& world, const std::string& name, size_t words = 1, const LinearHash* hash = nullptr)
        : world_(&world), words_(words), handle_(detail::make<Handle>([&](auto keys) {
              return hf_keys_declare(world.get(), name.c_str(), words, hash ? hash->get() : nullptr, keys);
          })) {}

    size_t size() const noexcept { return hf_keys_count(get()); }

    // All keys in slot order, and one of them. They lie there until a key is added.
    Words all() const noexcept { return {hf_keys_data(get()), size() * words_}; }
    Words operator[](size_t slot) const noexcept { return all().subspan(slot * words_, words_); }

    // The owner hash of each key.
    std::vector<uint32_t> hashes(Words keys) const { return for_each(hf_keys_hash, keys); }

    // The slot of each key. Missing keys are added, with a row in each column.
    std::vector<uint32_t> insert(Words keys) { return for_each(hf_keys_insert, keys); }

    // The slot of each key, or HF_ABSENT.
    std::vector<uint32_t> find(Words keys) { return for_each(hf_keys_find, keys); }

    // Adds those of the keys that this rank owns.
    void insert_own(Words keys) { check(hf_keys_insert_own(world().get(), get(), keys.data(), count(keys))); }

    struct Sent {
        Route route;
        // Those of the keys that arrived here. They last until the next insertion or search.
        Slots slots;
    };

    // Sends keys to their owners in an open round, where they are inserted. Collective.
    Sent send(Words keys, Combine combine = Combine::no) {
        hf_route* route = nullptr;
        const uint32_t* slots = nullptr;
        check(hf_keys_send(world().get(), get(), keys.data(), count(keys), combine == Combine::equal, &route, &slots));
        return {Route(route), Slots(slots, hf_route_arrived(route))};
    }

    // Removes all keys, and empties the columns.
    void clear() { check(hf_keys_clear(get())); }

    // Frees the index. The next search builds it again.
    void drop_index() { check(hf_keys_drop_index(get())); }

    World& world() const noexcept { return *world_; }
    hf_keys* get() const noexcept { return handle_.get(); }

private:
    using Handle = detail::Handle<hf_keys, hf_keys_free>;

    size_t count(Words keys) const { return detail::count_keys(keys, words_); }

    template <class Call>
    std::vector<uint32_t> for_each(Call call, Words keys) const {
        std::vector<uint32_t> numbers(count(keys));
        check(call(get(), keys.data(), numbers.size(), numbers.data()));
        return numbers;
    }

    World* world_;
    size_t words_;
    Handle handle_;
};

// A contiguous range of declared elements. They move when it grows. data() is a call into the library, so take a
// span() before a hot loop.
template <Plain T>
class Elements {
public:
    T* data() const noexcept { return static_cast<T*>(hf_array_data(get())); }
    size_t size() const noexcept { return hf_array_count(get()) / Layout::width; }
    std::span<T> span() const noexcept { return {data(), size()}; }
    T* begin() const noexcept { return data(); }
    T* end() const noexcept { return data() + size(); }
    T& operator[](size_t at) const noexcept { return data()[at]; }

    hf_array* get() const noexcept { return handle_.get(); }

protected:
    using Layout = detail::Layout<T>;
    using Handle = detail::Handle<hf_array, hf_array_free>;

    explicit Elements(Handle handle) : handle_(std::move(handle)) {}

private:
    Handle handle_;
};

// A value for each key. It grows with the table, where a new key gets `fill`, and moves with it when P changes.
template <Plain T>
class Column : public Elements<T> {
public:
    Column(Keys& keys, const std::string& name, const T& fill = {}) : Base(declare(keys, name.c_str(), fill)) {}

    // A column that is never saved, for values that last no longer than a step.
    explicit Column(Keys& keys) : Base(declare(keys, nullptr, T{})) {}

private:
    using Base = Elements<T>;

    static auto declare(Keys& keys, const char* name, const T& fill) {
        using L = detail::Layout<T>;
        return detail::make<typename Base::Handle>([&](auto array) {
            return hf_column_declare(keys.world().get(), keys.get(), name, L::type, L::width, &fill, array);
        });
    }
};

// A rank's own array, which starts empty. P can change only while it is empty.
template <Plain T>
class Array : public Elements<T> {
public:
    Array(World& world, const std::string& name)
        : Base(detail::make<typename Base::Handle>(
              [&](auto array) { return hf_array_declare(world.get(), name.c_str(), Base::Layout::type, array); })) {}

    // New elements are zero.
    void resize(size_t count) {
        detail::require(count <= SIZE_MAX / sizeof(T), "the count is larger than any array can be");
        check(hf_array_resize(this->get(), count * Base::Layout::width));
    }

private:
    using Base = Elements<T>;
};

// One value, which never moves in memory. P can change only while it is the same on all ranks.
template <Plain T>
class Variable : private Elements<T> {
public:
    Variable(World& world, const std::string& name, const T& initial = {})
        : Base(detail::make<typename Base::Handle>([&](auto array) {
              using L = detail::Layout<T>;
              return hf_variable_declare(world.get(), name.c_str(), L::type, L::width, &initial, array);
          })),
          value_(this->data()) {}

    T& operator*() const noexcept { return *value_; }
    T* operator->() const noexcept { return value_; }
    using Elements<T>::get;

private:
    using Base = Elements<T>;
    T* value_;
};

}  // namespace hf

#endif
