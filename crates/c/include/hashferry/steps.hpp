// Part of hashferry.hpp: what the header itself must do at the end of each step.

#ifndef HASHFERRY_STEPS_HPP
#define HASHFERRY_STEPS_HPP

#include <atomic>
#include <cstdint>

#include "saved.hpp"

namespace hf::detail {

// A shared variable that an assignment may leave with stray bytes, such as an empty optional.
class Untidy {
public:
    template <class T>
    explicit Untidy(std::type_identity<T>)
        : before_(sizeof(T)), tidy_([](void* value) { tidy(*static_cast<T*>(value)); }) {}

    void note_opening(void* value) {
        if (!opened_.exchange(value)) std::memcpy(before_.data(), value, before_.size());
    }

    // A step that has only read it must leave it as it was.
    void close() {
        void* const value = opened_.exchange(nullptr);
        if (value && std::memcmp(value, before_.data(), before_.size()) != 0) tidy_(value);
    }

private:
    std::atomic<void*> opened_ = nullptr;
    std::vector<std::byte> before_;
    void (*tidy_)(void*);
};

// Where the handle of declared state lies.
struct Place {
    uintptr_t address;
    // Those of the object that has the handle, and so the distance between two in a container.
    size_t bytes;
    // The steps that were under way when it was declared.
    size_t depth;

    bool is_beside(uintptr_t other) const noexcept { return address + bytes == other || other + bytes == address; }
};

// A world's steps.
class Steps {
public:
    // Those that are under way.
    size_t depth() const noexcept { return depth_; }

    // An exception ends the job, so nothing needs to be put back after one.
    void run(auto&& step) {
        std::vector<Move> outer = std::exchange(moves_, {});
        depth_++;
        step();
        depth_--;
        require(
            std::ranges::none_of(moves_, [&](const Move& move) { return changes_order(move); }),
            "a step has swapped or assigned the handles of state that was declared before it, or turned a ring of "
            "them, "
            "which no commit would hold; swap the contents, as with std::swap_ranges, or choose by the step's number");
        moves_ = std::move(outer);
        for (const auto& variable : untidy_)
            if (const auto alive = variable.lock()) alive->close();
    }

    // For a handle that the step under way did not declare.
    void note_move(const void* handle, uintptr_t from, uintptr_t to, bool is_assignment) noexcept {
        auto move = std::ranges::find(moves_, handle, &Move::handle);
        if (move == moves_.end()) move = moves_.insert(move, {handle, from, to, false});
        move->to = to, move->has_assignment |= is_assignment;
    }

    void watch(const std::shared_ptr<Untidy>& variable) {
        std::erase_if(untidy_, [](const auto& other) { return other.expired(); });
        untidy_.push_back(variable);
    }

    void watch(const std::shared_ptr<Place>& place) {
        std::erase_if(places_, [](const auto& other) { return other.expired(); });
        places_.push_back(place);
    }

private:
    struct Move {
        const void* handle;
        uintptr_t from, to;
        bool has_assignment;
    };

    // A vector that grows moves its handles too. But it assigns none, and takes their neighbours along.
    bool changes_order(const Move& move) const {
        const auto has_stayed_beside = [&](const std::weak_ptr<Place>& other) {
            const auto place = other.lock();
            return place && place->depth <= depth_ && (place->is_beside(move.from) || place->is_beside(move.to)) &&
                   std::ranges::none_of(moves_, [&](const Move& own) { return own.to == place->address; });
        };
        // The library itself refuses a step that has freed it.
        const bool is_alive = std::ranges::any_of(places_, [&](const std::weak_ptr<Place>& other) {
            const auto place = other.lock();
            return place && place->address == move.to;
        });
        if (move.to == move.from) return false;
        return move.has_assignment || (is_alive && std::ranges::any_of(places_, has_stayed_beside));
    }

    size_t depth_ = 0;
    std::vector<Move> moves_;
    std::vector<std::weak_ptr<Place>> places_;
    std::vector<std::weak_ptr<Untidy>> untidy_;
};

// Owns the handle of declared state. A resumed run skips a step that has swapped two of these, so that is refused.
template <class T, auto Free>
class Declared {
public:
    // `call` fills the handle in. State that is never saved may go anywhere.
    Declared(Steps& steps, auto&& call, bool is_saved = true) : steps_(&steps), handle_(make<Handle<T, Free>>(call)) {
        if (is_saved) steps.watch(place_ = std::make_shared<Place>(Place{address(), sizeof(*this), steps.depth()}));
    }

    Declared(Declared&& other) noexcept { take(other, false); }
    Declared& operator=(Declared&& other) noexcept { return take(other, true), *this; }

    T* get() const noexcept { return handle_.get(); }

    // For an owner that has other members too.
    template <class Owner>
    Declared within() && {
        if (place_) place_->bytes = sizeof(Owner);
        return std::move(*this);
    }

private:
    uintptr_t address() const noexcept { return reinterpret_cast<uintptr_t>(this); }

    void take(Declared& other, bool is_assignment) noexcept {
        steps_ = other.steps_, place_ = std::move(other.place_), handle_ = std::move(other.handle_);
        if (!place_) return;
        const uintptr_t from = std::exchange(place_->address, address());
        if (place_->depth < steps_->depth()) steps_->note_move(get(), from, address(), is_assignment);
    }

    Steps* steps_ = nullptr;
    std::shared_ptr<Place> place_;
    Handle<T, Free> handle_;
};

}  // namespace hf::detail

#endif
