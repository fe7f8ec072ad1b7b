// Part of hashferry.hpp: declared state. Declaring is collective, and a part is saved for as long as its object lives.
//
// Its contents and its size open only within a step that holds no further steps. A span, pointer or reference into it
// is dead once that step ends.

#ifndef HASHFERRY_STATE_HPP
#define HASHFERRY_STATE_HPP

#include "world.hpp"

namespace hf {

// Marks a table whose keys belong only at their owners.
inline constexpr struct Owned {
} owned;

// This rank's keys. Slots count from 0 in order of insertion. Only send() and insert_own() may not be called in a
// lambda that a round or a tape is running.
class Keys {
public:
    // A key belongs to the owner of its `hash`, or else of its mixing_hash.
    Keys(World& world, const std::string& name, size_t words = 1, const LinearHash* hash = nullptr)
        : Keys(hf_keys_declare, world, name, words, hash) {}

    // insert() then refuses another rank's key, and a resize from one rank may deal the keys out even after that call.
    Keys(World& world, const std::string& name, Owned, size_t words = 1, const LinearHash* hash = nullptr)
        : Keys(hf_keys_declare_owned, world, name, words, hash) {}

    size_t size() const { return open().second; }

    // All keys in slot order, and one of them. They lie there until the keys change.
    Words all() const {
        const auto [data, count] = open();
        return {data, count * words_};
    }
    Words operator[](size_t slot) const { return all().subspan(slot * words_, words_); }

    // The owner hash of each key.
    std::vector<uint32_t> hashes(Words keys) const { return for_each(hf_keys_hash, keys); }

    // The slot of each key. Missing keys are added, with a row in each column.
    std::vector<uint32_t> insert(Words keys) { return for_each(hf_keys_insert, keys); }

    // The slot of each key, or HF_ABSENT. Any number of threads may ask at once.
    std::vector<uint32_t> find(Words keys) const { return for_each(hf_keys_find, keys); }

    // Adds those of the keys that this rank owns.
    void insert_own(Words keys) { check(hf_keys_insert_own(world().get(), get(), keys.data(), count(keys))); }

    struct Sent {
        Route route;
        // Those of the keys that arrived here. They last as long as the route, and at least until the next insertion.
        Slots slots;
    };

    // Sends keys to their owners in an open round, where they are inserted. Collective.
    Sent send(Words keys, Combine combine = Combine::no) {
        hf_route* route = nullptr;
        const uint32_t* slots = nullptr;
        check(hf_keys_send(world().get(), get(), keys.data(), count(keys), combine == Combine::equal, &route, &slots));
        return {Route(route), Slots(slots, hf_route_arrived(route))};
    }

    // Erases the keys for which `is_kept(uint32_t slot)` is false, with their rows in all columns. The others keep
    // their order and are numbered anew, so layers with the old slots no longer fit.
    void retain(auto&& is_kept) {
        const size_t count = size();
        const auto flags = std::make_unique<bool[]>(count);
        for (uint32_t slot = 0; slot < count; slot++) flags[slot] = is_kept(slot);
        check(hf_keys_retain(get(), flags.get(), count));
    }

    // Removes all keys, and empties the columns.
    void clear() { check(hf_keys_clear(get())); }

    // Frees the index. The next search builds it again.
    void drop_index() { check(hf_keys_drop_index(get())); }

    World& world() const noexcept { return *world_; }
    hf_keys* get() const noexcept { return handle_.get(); }

private:
    using Handle = detail::Declared<hf_keys, hf_keys_free>;

    Keys(decltype(hf_keys_declare)* declare, World& world, const std::string& name, size_t words,
         const LinearHash* hash)
        : world_(&world), words_(words), handle_(world.steps_under_way(), [&](auto keys) {
              return declare(world.get(), name.c_str(), words, hash ? hash->get() : nullptr, keys);
          }) {}

    std::pair<const uint64_t*, size_t> open() const {
        std::pair<const uint64_t*, size_t> keys;
        check(hf_keys_open(get(), &keys.first, &keys.second));
        return keys;
    }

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

// A contiguous range of declared elements. They move when it grows. Each access is a call into the library, so take
// a span() before a hot loop.
template <Plain T>
class Elements {
public:
    std::span<T> span() const {
        void* data = nullptr;
        size_t count = 0;
        check(hf_array_open(get(), &data, &count));
        return {static_cast<T*>(data), count / Layout::width};
    }

    T* data() const { return span().data(); }
    size_t size() const { return span().size(); }
    T* begin() const { return data(); }
    T* end() const { return std::to_address(span().end()); }
    T& operator[](size_t at) const { return data()[at]; }

    hf_array* get() const noexcept { return handle_.get(); }

protected:
    using Layout = detail::Layout<T>;
    using Handle = detail::Declared<hf_array, hf_array_free>;

    explicit Elements(Handle handle) : handle_(std::move(handle)) {}

private:
    Handle handle_;
};

// A value for each key. It grows with the table, where a new key gets `fill`, and moves with it when P changes.
template <Plain T>
class Column : public Elements<T> {
public:
    Column(Keys& keys, const std::string& name, const T& fill = {}) : Base(declare(keys, name.c_str(), fill)) {}

    // A column that is never saved. Each step finds it filled anew.
    explicit Column(Keys& keys) : Base(declare(keys, nullptr, T{})) {}

private:
    using Base = Elements<T>;

    static auto declare(Keys& keys, const char* name, const T& fill) {
        using L = detail::Layout<T>;
        const auto call = [&](auto array) {
            if (name) keys.world().name_type<T>();
            return hf_column_declare(keys.world().get(), keys.get(), name, L::type, L::width, &fill, array);
        };
        return typename Base::Handle(keys.world().steps_under_way(), call, name != nullptr);
    }
};

// A rank's own array, which starts empty. P can change only while it is empty.
template <Plain T>
class Array : public Elements<T> {
public:
    Array(World& world, const std::string& name)
        : Base(typename Base::Handle(world.steps_under_way(), [&](auto array) {
              world.name_type<T>();
              return hf_array_declare(world.get(), name.c_str(), Base::Layout::type, array);
          })) {}

    // New elements are zero.
    void resize(size_t count) {
        detail::require(count <= SIZE_MAX / sizeof(T), "the count is larger than any array can be");
        check(hf_array_resize(this->get(), count * Base::Layout::width));
    }

private:
    using Base = Elements<T>;
};

// The kinds of Variable.

// It is the same on all ranks after each step, or they get an error. After a resize, every rank has it.
inline constexpr struct Shared {
} shared;
// It is this rank's part of a sum. A resize keeps the total.
inline constexpr struct Sum {
} sum;
// It is this rank's own. P cannot change while it is declared.
inline constexpr struct Own {
} own;

// One value. Each access is a call into the library, so take a reference before a hot loop.
template <Plain T>
class Variable : private Elements<T> {
public:
    Variable(World& world, const std::string& name, Shared, const T& initial = {})
        : Variable(hf_variable_shared, world, name, tidied(initial)) {
        if (detail::has_unused_bytes<T>())
            world.steps_under_way().watch(untidy_ = std::make_shared<detail::Untidy>(std::type_identity<T>()));
    }

    Variable(World& world, const std::string& name, Sum, const T& initial = {})
        : Variable(hf_variable_sum, world, name, initial) {
        static_assert(Number<T>, "a sum is a number, or a std::complex or std::array of numbers");
    }

    Variable(World& world, const std::string& name, Own, const T& initial = {})
        : Variable(hf_variable_own, world, name, initial) {}

    T& operator*() const { return *operator->(); }

    T* operator->() const {
        T* const value = this->data();
        if constexpr (!Number<T>)
            if (untidy_) untidy_->note_opening(value);
        return value;
    }

    using Elements<T>::get;

private:
    using Base = Elements<T>;

    Variable(decltype(hf_variable_own)* declare, World& world, const std::string& name, const T& initial)
        : Base(typename Base::Handle(world.steps_under_way(), [&](auto array) {
                   world.name_type<T>();
                   return declare(world.get(), name.c_str(), Base::Layout::type, Base::Layout::width, &initial, array);
               }).template within<Variable>()) {}

    // The room is the caller's temporary, since a value that is returned may pick up stray bytes again.
    static const T& tidied(const T& value, [[maybe_unused]] std::shared_ptr<T>&& room = nullptr) {
        if constexpr (!Number<T>) return detail::tidy(*(room = std::make_shared<T>(value))), *room;
        else return value;
    }

    std::shared_ptr<detail::Untidy> untidy_;
};

}  // namespace hf

#endif
