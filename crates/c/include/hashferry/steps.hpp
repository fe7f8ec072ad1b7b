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
            std::ranges::none_of(moves_, [](const Move& move) { return move.has_assignment && move.to != move.from; }),
            "a step has swapped or assigned the handles of state that was declared before it, which no commit would "
            "hold; swap the contents, as with std::swap_ranges");
        moves_ = std::move(outer);
        for (const auto& variable : untidy_)
            if (const auto alive = variable.lock()) alive->close();
    }

    // For a handle that the step under way did not declare.
    void note_move(const void* handle, const void* from, const void* to, bool is_assignment) noexcept {
        auto move = std::ranges::find(moves_, handle, &Move::handle);
        if (move == moves_.end()) move = moves_.insert(move, {handle, from, to, false});
        move->to = to, move->has_assignment |= is_assignment;
    }

    void watch(const std::shared_ptr<Untidy>& variable) {
        std::erase_if(untidy_, [](const auto& other) { return other.expired(); });
        untidy_.push_back(variable);
    }

private:
    struct Move {
        const void *handle, *from, *to;
        // A vector that grows moves its handles too, but assigns none.
        bool has_assignment;
    };

    size_t depth_ = 0;
    std::vector<Move> moves_;
    std::vector<std::weak_ptr<Untidy>> untidy_;
};

// Owns the handle of declared state. A resumed run skips a step that has swapped two of these, so that is refused.
template <class T, auto Free>
class Declared {
public:
    // `call` fills the handle in. State that is never saved may go anywhere.
    Declared(Steps& steps, auto&& call, bool is_saved = true)
        : steps_(&steps), depth_(is_saved ? steps.depth() : SIZE_MAX), handle_(make<Handle<T, Free>>(call)) {}

    Declared(Declared&& other) noexcept { take(other, false); }
    Declared& operator=(Declared&& other) noexcept { return take(other, true), *this; }

    T* get() const noexcept { return handle_.get(); }

private:
    void take(Declared& other, bool is_assignment) noexcept {
        steps_ = other.steps_, depth_ = other.depth_, handle_ = std::move(other.handle_);
        if (handle_ && depth_ < steps_->depth()) steps_->note_move(get(), &other, this, is_assignment);
    }

    Steps* steps_ = nullptr;
    size_t depth_ = 0;
    Handle<T, Free> handle_;
};

}  // namespace hf::detail

#endif
