// Part of hashferry.hpp: a solver's own bulk, which goes to the disk when the budget is short.

#ifndef HASHFERRY_SHELF_HPP
#define HASHFERRY_SHELF_HPP

#include "world.hpp"

namespace hf {

// A rank's list of arrays that never change, numbered from 0. P cannot change while it holds an array.
template <Number T>
class Shelf {
public:
    // Declared state, which opens only within a step. Collective.
    Shelf(World& world, const std::string& name)
        : world_(&world), handle_(world.steps_under_way(), [&](auto shelf) {
              world.name_type<T>();
              return hf_shelf_declare(world.get(), name.c_str(), Layout::type, shelf);
          }) {}

    // For a solver with its own safe points, which gives each of them its region().
    explicit Shelf(World& world)
        : world_(&world),
          handle_(
              world.steps_under_way(), [&](auto shelf) { return hf_shelf_new(world.get(), Layout::type, shelf); },
              false) {}

    hf_region region(const char* name) const noexcept { return {name, get(), 0, HF_SHELF}; }

    // Takes the arrays that were saved under the name, or none in a new job.
    void restore(const char* name) { check(hf_shelf_restore(world_->get(), name, get())); }

    // Adds a copy.
    void append(std::span<const T> array) {
        check(hf_shelf_append(world_->get(), get(), array.data(), array.size() * Layout::width));
    }

    // The number of arrays.
    size_t size() const {
        size_t arrays = 0;
        check(hf_shelf_arrays(world_->get(), get(), &arrays));
        return arrays;
    }

    // Makes `into` a copy of an array. The disk reads ahead in the direction from the last one that was read.
    void read(size_t number, std::vector<T>& into) const {
        size_t count = 0;
        check(hf_shelf_count(world_->get(), get(), number, &count));
        into.resize(count / Layout::width);
        check(hf_shelf_read(world_->get(), get(), number, into.data(), into.size() * Layout::width));
    }

    // Keeps the first so many arrays, and frees the rest.
    void truncate(size_t arrays) { check(hf_shelf_truncate(world_->get(), get(), arrays)); }

    hf_shelf* get() const noexcept { return handle_.get(); }

private:
    using Layout = detail::Layout<T>;
    World* world_;
    detail::Declared<hf_shelf, hf_shelf_free> handle_;
};

}  // namespace hf

#endif
