// Part of hashferry.hpp: this process's place in a job.

#ifndef HASHFERRY_WORLD_HPP
#define HASHFERRY_WORLD_HPP

#include <cstdio>
#include <string_view>

#include "results.hpp"
#include "routes.hpp"
#include "steps.hpp"

namespace hf {

enum class Operation : hf_operation { sum = HF_SUM, min = HF_MIN, max = HF_MAX };

// It must outlive all that is made with it. Destroying it before finish() fails the job.
class World {
public:
    // Joins the job that `hashferry run` started, or is a job of one rank. A folder with another fingerprint is
    // refused.
    explicit World(std::string_view fingerprint) { check(hf_join(fingerprint.data(), fingerprint.size(), &handle_)); }

    // Forms a job from processes that another launcher started. Collective.
    // `all_gather(std::span<const std::byte> mine, std::span<std::byte> all)` does what MPI_Allgather does.
    World(std::string_view fingerprint, uint32_t rank, uint32_t size, auto&& all_gather, hf_settings settings = {}) {
        detail::with_callback<const void*, void*, size_t>(
            [&](const void* mine, void* all, size_t bytes) {
                all_gather(std::span(static_cast<const std::byte*>(mine), bytes),
                           std::span(static_cast<std::byte*>(all), bytes * size));
            },
            [&](hf_all_gather callback, void* context) {
                const hf_peers peers{rank, size, callback, context};
                return hf_join_among(&peers, &settings, fingerprint.data(), fingerprint.size(), &handle_);
            });
    }

    World(const World&) = delete;
    World& operator=(const World&) = delete;

    ~World() {
        if (handle_) fail(Error(HF_ERROR_SOLVER, "the solver left the job without calling finish()"));
    }

    // Leaves the job in good order, once every rank has called this.
    void finish() {
        get();
        std::fflush(nullptr);
        check(hf_finish(std::exchange(handle_, nullptr)));
    }

    // Ends the job for all ranks. Returns whether a launcher has shown the cause. That may kill this process first.
    bool fail(const std::exception& cause) noexcept {
        const auto* error = dynamic_cast<const Error*>(&cause);
        const hf_status status = error ? error->status() : HF_ERROR_SOLVER;
        std::fflush(nullptr);
        if (!handle_) return status == HF_ERROR_STOPPED;
        return hf_fail(std::exchange(handle_, nullptr), status, cause.what()) == HF_ERROR_STOPPED;
    }

    uint32_t rank() const noexcept { return hf_rank(handle_); }
    uint32_t size() const noexcept { return hf_size(handle_); }
    bool is_resumed() const noexcept { return hf_is_resumed(handle_); }
    uint32_t owner(uint32_t hash) const noexcept { return hf_owner(hash, size()); }
    bool owns(uint32_t hash) const noexcept { return owner(hash) == rank(); }

    // Rounds. All are collective.

    // Sends records to their owners. `receive(std::span<const T>)` takes those that arrive, a share at a time and in a
    // fixed order. With a second parameter, it also gets their tags or lengths as Slots.
    template <class T>
    Route open_round(Records<T> records, Combine combine, auto&& receive) {
        // Records are combined if their bytes are equal.
        const bool is_copied = combine == Combine::equal && detail::has_unused_bytes<T>();
        const size_t bytes = is_copied ? records.raw.count * records.raw.width : 0;
        if (bytes > 0) check(hf_reserve(get(), bytes));
        const auto release = [bytes](hf_world* world) { hf_release(world, bytes); };
        const std::unique_ptr<hf_world, decltype(release)> charge(bytes > 0 ? get() : nullptr, release);
        std::vector<std::byte> copy;
        if (bytes > 0) records.raw.data = (copy = detail::tidy_copy<T>(records.raw.data, bytes / sizeof(T))).data();
        return round(records, receive, [&](hf_receive callback, void* context, hf_route** route) {
            return hf_open_round(get(), &records.raw, combine == Combine::equal, callback, context, route);
        });
    }

    // The same for records whose hashes are hashes of this rank XOR `shift`. A rank waits only for its few partners.
    template <class T>
    Route shift_round(Records<T> records, uint32_t shift, auto&& receive) {
        return round(records, receive, [&](hf_receive callback, void* context, hf_route** route) {
            return hf_shift_round(get(), &records.raw, shift, callback, context, route);
        });
    }

    // Sends a value for each record that was sent, and returns one for each that arrived.
    template <NumberRange R>
    std::vector<detail::Element<R>> forward(const Route& route, const R& sent) {
        return follow(hf_forward, route, sent, route.arrived());
    }

    // Replies to each record that arrived, and returns the answer to each that was sent.
    template <PlainRange R>
    std::vector<detail::Element<R>> backward(const Route& route, const R& replies) {
        return follow(hf_backward, route, replies, route.sent());
    }

    // Narrows a route to the entries whose flags are not zero. The two ends of an entry must agree.
    void keep(Route& route, std::span<const uint8_t> sent, std::span<const uint8_t> arrived) {
        check(hf_route_keep(get(), route.get(), sent.data(), sent.size(), arrived.data(), arrived.size()));
    }

    // Layers. All but layers() are collective.

    // Keeps a route, with the slots at its two ends, and a few more bits for each entry if there are tags.
    Layer retain(const Route& route, Slots sources, Slots targets, Slots source_tags = {}, Slots target_tags = {}) {
        const auto ends = [](Slots slots, Slots tags) {
            detail::require(tags.empty() || tags.size() == slots.size(), "a layer needs one tag for each slot");
            return hf_ends{slots.size(), slots.data(), tags.empty() ? nullptr : tags.data()};
        };
        const hf_ends from = ends(sources, source_tags), to = ends(targets, target_tags);
        Layer layer = 0;
        check(hf_retain(get(), route.get(), &from, &to, &layer));
        return layer;
    }

    // The retained layers, oldest first.
    std::vector<Layer> layers() const {
        size_t count = 0;
        check(hf_list_layers(get(), nullptr, 0, &count));
        std::vector<Layer> layers(count);
        check(hf_list_layers(get(), layers.data(), count, &count));
        return layers;
    }

    void drop_layers_before(Layer layer) { check(hf_drop_layers_before(get(), layer)); }
    void drop_layers_from(Layer layer) { check(hf_drop_layers_from(get(), layer)); }

    // Each entry reads `from` at the slot of one end, and adds to `to` at the slot of the other. They may be the same.
    template <NumberRange R>
    void replay(Layer layer, Direction direction, const R& from, std::span<detail::Element<R>> to) {
        begin(layer, direction, from).add(to);
    }

    // The first half of a replay. It reads `from`, which may then change, and waits for nobody.
    template <NumberRange R>
    Replay<detail::Element<R>> begin(Layer layer, Direction direction, const R& from) {
        using L = detail::Layout<detail::Element<R>>;
        check(
            hf_replay_read(get(), layer, hf_direction(direction), L::type, L::width, std::data(from), std::size(from)));
        return Replay<detail::Element<R>>(handle_);
    }

    // The same, with values that `fill(Entries, std::span<T>)` computes, a run at a time.
    template <Number T>
    Replay<T> gather(Layer layer, Direction direction, auto&& fill) {
        using L = detail::Layout<T>;
        detail::with_callback<const hf_entries*, void*>(
            [&](const hf_entries* entries, void* values) {
                fill(Entries(*entries), std::span(static_cast<T*>(values), entries->count));
            },
            [&](hf_gather callback, void* context) {
                return hf_replay_gather(get(), layer, hf_direction(direction), L::type, L::width, callback, context);
            });
        return Replay<T>(handle_);
    }

    // Reductions. All are collective, and give every rank the same bits.

    template <Number T>
    [[nodiscard]] T all_reduce(T value, Operation operation = Operation::sum) {
        all_reduce_each(std::span(&value, 1), operation);
        return value;
    }

    // Element by element, in place.
    template <NumberRange R>
    void all_reduce_each(R&& values, Operation operation = Operation::sum) {
        using L = detail::Layout<detail::Element<R>>;
        check(hf_all_reduce(get(), hf_operation(operation), L::type, std::data(values), std::size(values) * L::width));
    }

    template <PlainRange R>
    void broadcast(uint32_t root, R&& data) {
        check(hf_name_type(get(), detail::type_name<detail::Element<R>>()));
        check(hf_broadcast(get(), root, std::data(data), std::span(data).size_bytes()));
    }

    void barrier() { check(hf_barrier(get())); }

    // Steps. All are collective. A safe point follows each step, and a resumed program skips the steps that are done.
    // A step either opens declared state and runs rounds, or holds further steps. An exception that leaves one ends the
    // job, even if it is caught.

    // Calls `step(uint64_t number)` so many times. If it returns a bool, false ends the loop. If it returns a
    // MayStop<T>, a Stop does, and this returns its saved value in a std::optional<T>.
    auto steps(uint64_t count, auto&& step) {
        using Flow = detail::Flow<std::decay_t<decltype(step(count))>>;
        struct Context {
            decltype(step)& body;
            detail::Steps& steps;
            detail::Relay relay;
        } context{step, steps_, {}};
        const hf_step callback = [](void* pointer, uint64_t number, void* result) noexcept {
            auto& self = *static_cast<Context*>(pointer);
            hf_status status = HF_ERROR_SOLVER;
            self.relay.run([&] {
                bool stops = false;
                self.steps.run([&] { stops = Flow::stops([&] { return self.body(number); }, result); });
                status = stops ? HF_STOP : HF_OK;
            });
            return status;
        };
        name_type<typename Flow::Result>();
        return Flow::finish([&](void* result, size_t bytes) {
            context.relay.check(hf_steps(get(), count, callback, &context, result, bytes));
        });
    }

    // A single step. What it returns is saved, and comes back when the step is skipped. That is a Plain value, or a
    // std::vector or std::string of those, and must be the same on all ranks.
    auto once(auto&& step) { return single(hf_once, step); }

    // A once() that a port has added, and that the folders of earlier releases therefore lack.
    auto new_once(auto&& step) { return single(hf_new_once, step); }

    // A single step that retains layers and only reads declared state. It is run again after a resize, and what it
    // returns may differ between ranks.
    auto build(auto&& step) { return single(hf_build, step); }

    // A single step that writes a file. `step(const char* draft)` runs on every rank, and one that has something to
    // write makes and closes a file there, which then becomes `path`. See hf_write.
    void write(const std::string& path, auto&& step) {
        detail::with_callback<const char*>(
            [&](const char* draft) { steps_.run([&] { step(draft); }); },
            [&](hf_write_step callback, void* context) { return hf_write(get(), path.c_str(), callback, context); });
    }

    // Commits the declared state, and returns once that is durable everywhere.
    void checkpoint() { check(hf_checkpoint(get())); }

    // Memory.

    // Returns the worst process's predicted peak in bytes, or throws if that does not fit.
    uint64_t declare(const hf_sizes& sizes) const {
        uint64_t peak_bytes = 0;
        check(hf_declare(get(), &sizes, &peak_bytes));
        return peak_bytes;
    }

    hf_budget budget() const { return read<hf_budget>(hf_read_budget); }
    void release_scratch() { check(hf_release_scratch(get())); }

    // Reporting.

    void show_progress(uint64_t keys, uint64_t work_done, uint64_t work_total) {
        check(hf_show_progress(get(), keys, work_done, work_total));
    }

    // Adds a line to the job's result. Call it on rank 0, and after the last safe point if those are your own.
    void publish(std::string_view result) { check(hf_publish(get(), result.data(), result.size())); }

    // The same under a key, anywhere in a solver with its own safe points. The same key replaces its line.
    void publish_as(const std::string& key, std::string_view line) {
        check(hf_publish_as(get(), key.c_str(), line.data(), line.size()));
    }

    hf_stats measure() const { return read<hf_stats>(hf_measure); }

    hf_world* get() const {
        detail::require(handle_, "this rank has left the job");
        return handle_;
    }

    // For the types that declare state.

    detail::Steps& steps_under_way() noexcept { return steps_; }

    template <class T>
    void name_type() {
        if constexpr (Plain<T>) {
            static const std::string definition = '"' + detail::saved_members<T>() + '"';
            check(hf_describe_type(get(), detail::saved_type<T>().c_str(), definition.c_str()));
            check(hf_name_type(get(), detail::saved_type<T>().c_str()));
        }
    }

private:
    template <class T>
    T read(hf_status (*call)(const hf_world*, T*)) const {
        T result{};
        check(call(get(), &result));
        return result;
    }

    template <class T>
    Route round(const Records<T>& records, auto& receive, auto&& call) {
        hf_route* route = nullptr;
        detail::with_callback<size_t, const void*, const uint32_t*>(
            [&](size_t count, const void* data, const uint32_t* raw_marks) {
                const Slots marks(raw_marks, raw_marks ? count : 0);
                size_t bytes = count * records.raw.width;
                if (records.raw.form == HF_RAGGED)
                    for (uint32_t length : marks) bytes += length;
                const std::span arrived(static_cast<const T*>(data), bytes / sizeof(T));
                if constexpr (std::is_invocable_v<decltype(receive), decltype(arrived), Slots>) receive(arrived, marks);
                else receive(arrived);
            },
            [&](hf_receive callback, void* context) { return call(callback, context, &route); });
        return Route(route);
    }

    template <class R>
    std::vector<detail::Element<R>> follow(auto call, const Route& route, const R& values, size_t count) {
        using L = detail::Layout<detail::Element<R>>;
        std::vector<detail::Element<R>> moved(count);
        if constexpr (!L::is_number) check(hf_name_type(get(), detail::type_name<detail::Element<R>>()));
        check(call(get(), route.get(), L::type, L::width, std::data(values), std::size(values), moved.data(), count));
        return moved;
    }

    auto single(auto section, auto& step) {
        using Result = std::decay_t<decltype(step())>;
        const auto run = [&](auto body, void* result, size_t bytes) {
            const auto checked = [&](void* room) { steps_.run([&] { body(room); }); };
            detail::with_callback<void*>(checked, [&](hf_single_step callback, void* context) {
                return section(get(), callback, context, result, bytes);
            });
        };
        if constexpr (std::is_void_v<Result>) {
            run([&](void*) { step(); }, nullptr, 0);
        } else if constexpr (detail::List<Result>) {
            Result list;
            hf_bytes saved{};
            name_type<detail::Element<Result>>();
            run(
                [&](void* room) {
                    list = step();
                    for (auto& element : list) detail::tidy(element);
                    *static_cast<hf_bytes*>(room) = {list.data(), std::span(list).size_bytes()};
                },
                &saved, HF_ANY_SIZE);
            return detail::list_from<Result>(saved);
        } else {
            detail::Bytes<Result> saved;
            name_type<Result>();
            run([&](void* room) { detail::save<Result>(step, room); }, &saved, sizeof saved);
            return std::bit_cast<Result>(saved);
        }
    }

    hf_world* handle_ = nullptr;
    detail::Steps steps_;
};

// Charges the budget for memory that the solver allocates itself, for as long as this lives.
class Reservation {
public:
    Reservation(World& world, uint64_t bytes) : world_(world), bytes_(bytes) { check(hf_reserve(world.get(), bytes)); }
    Reservation(Reservation&& other) noexcept : world_(other.world_), bytes_(std::exchange(other.bytes_, 0)) {}

    ~Reservation() {
        try {
            hf_release(world_.get(), bytes_);
        } catch (const Error&) {
            // The job is over, and its account with it.
        }
    }

private:
    World& world_;
    uint64_t bytes_;
};

// Joins the job, calls `solver(World&)`, and leaves. An exception ends the job, and its message is shown once.
// Returns the process's exit status.
int run(std::string_view fingerprint, auto&& solver) noexcept {
    std::unique_ptr<World> world;
    const auto report = [&](const std::exception& cause) {
        const auto* error = dynamic_cast<const Error*>(&cause);
        const bool is_shown = world ? world->fail(cause) : error && error->status() == HF_ERROR_STOPPED;
        if (!is_shown) std::fprintf(stderr, "error: %s\n", cause.what());
        return 1;
    };
    try {
        world = std::make_unique<World>(fingerprint);
        solver(*world);
        world->finish();
        return 0;
    } catch (const std::exception& cause) {
        return report(cause);
    } catch (...) {
        return report(Error(HF_ERROR_SOLVER, "the solver threw something that is not a std::exception"));
    }
}

}  // namespace hf

#endif
