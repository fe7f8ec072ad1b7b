// Part of hashferry.hpp: operator propagation for any algebra of bit strings. docs/propagator.md is the guide.

#ifndef HASHFERRY_PROPAGATOR_HPP
#define HASHFERRY_PROPAGATOR_HPP

#include <concepts>
#include <limits>
#include <optional>
#include <tuple>

#include "world.hpp"

namespace hf {

using Point = std::span<const double>;

// An index into a point. It takes no float, or `Angle(0.3)` would mean parameter 0.
class Parameter {
public:
    template <class Index = uint32_t>
        requires std::is_integral_v<Index> || std::is_enum_v<Index>
    constexpr Parameter(Index index = 0) noexcept : index_(uint32_t(index)) {}

    constexpr operator uint32_t&() noexcept { return index_; }
    constexpr operator uint32_t() const noexcept { return index_; }

private:
    uint32_t index_;
};

template <>
struct detail::Layout<Parameter> : Layout<uint32_t> {};

// A gate's angle: `scale * point[parameter]`, or just `scale` if there is no parameter.
struct Angle {
    Parameter parameter = HF_NO_PARAMETER;
    double scale = 1;
};

// An observable's terms, and then the gates in the order in which they act on those. Every rank writes the same.
class Circuit {
public:
    // For keys of so many 64-bit words, and points of so many numbers.
    Circuit(size_t words, size_t parameters)
        : words_(words),
          parameters_(parameters),
          handle_(detail::make<Handle>([&](auto circuit) { return hf_circuit_new(words, parameters, circuit); })) {}

    // Terms with one key add up.
    void term(Words key, double coefficient) { check(hf_circuit_term(get(), whole(key), coefficient)); }

    // It acts on the terms whose keys have an odd number of the bits of `test`, and pairs each with `key ^ shift`.
    void gate(Words shift, Words test, Angle angle) {
        check(hf_circuit_gate(get(), whole(shift), whole(test), angle.parameter, angle.scale));
    }

    // Noise scales the terms whose keys have an odd number of the bits of `test` by `exp(-2 rate)`.
    void noise(Words test, Angle rate) { check(hf_circuit_noise(get(), whole(test), rate.parameter, rate.scale)); }

    size_t words() const noexcept { return words_; }
    size_t parameters() const noexcept { return parameters_; }
    hf_circuit* get() const noexcept { return handle_.get(); }

private:
    using Handle = detail::Handle<hf_circuit, hf_circuit_free>;

    const uint64_t* whole(Words key) const {
        detail::require(key.size() == words_, "a key must have as many words as its circuit's");
        return key.data();
    }

    size_t words_, parameters_;
    Handle handle_;
};

// The rules of a solver's terms, for one key. They are compiled into loops over blocks of keys.
//
//   bool is_negative(Words shift, Words key)   whether `key ^ shift` gains -sin θ times the key's coefficient
//   double worth(Words key)                    what a coefficient of 1 adds to the value
//   bool keep(Words key)                       optional: whether a term may ask for a partner with this key
//
// For smaller errors, it may also have the bool members `is_bounded` and `keep_only_truncates` of hf_algebra.
template <class A>
concept Algebra = requires(A algebra, Words key) {
    { algebra.is_negative(key, key) } -> std::convertible_to<bool>;
    { algebra.worth(key) } -> std::convertible_to<double>;
};

// See hf_accuracy and hf_error_mode.
enum class Accuracy : hf_accuracy {
    off = HF_ACCURACY_OFF,
    exact = HF_ACCURACY_EXACT,
    estimated = HF_ACCURACY_ESTIMATED,
    strayed = HF_ACCURACY_STRAYED,
    unknown = HF_ACCURACY_UNKNOWN
};
enum class ErrorMode : hf_error_mode { on = HF_ERRORS_ON, paused = HF_ERRORS_PAUSED, off = HF_ERRORS_OFF };

// It unpacks as `auto [value, gradient]`.
struct Evaluation {
    double value;
    std::vector<double> gradient;

    // How far those may be from the answers of the untruncated circuit. See hf_errors. With Accuracy::off, they are NaN
    // or empty.
    Accuracy accuracy = Accuracy::off;
    double value_error = std::numeric_limits<double>::quiet_NaN();
    std::vector<double> gradient_error = {};
    double kept = std::numeric_limits<double>::quiet_NaN();

    // An earlier release has stored it, under other rules of truncation than today's.
    bool earlier_rules = false;

    // Over 3, the point has strayed from the build. See hf_propagator_growth.
    double growth = std::numeric_limits<double>::quiet_NaN();
};

template <size_t AT, class E>
    requires std::same_as<std::remove_cvref_t<E>, Evaluation>
auto&& get(E&& evaluation) noexcept {
    if constexpr (AT == 0) return std::forward<E>(evaluation).value;
    else return std::forward<E>(evaluation).gradient;
}

// It owns the job's state and its safe points, so a job has one, and no steps. A resumed program runs from its top,
// and gets the evaluations that were finished at once. All ranks must make the same calls.
template <Algebra A>
class Propagator {
public:
    // The pairs are those that terms ask for at `point`. A term asks if its coefficient times the sine is larger in
    // size than `min_coefficient`, or always if there is none. Nothing is built until it is needed.
    Propagator(World& world, Circuit circuit, A algebra, Point point, std::optional<double> min_coefficient = {})
        : world_(&world),
          parameters_(circuit.parameters()),
          rules_(new Rules{std::move(algebra), circuit.words(), {}}) {
        hf_algebra callbacks{signs, nullptr, worth, rules_.get(), 0, false, false};
        if constexpr (requires { &A::is_bounded; }) callbacks.is_bounded = rules_->algebra.is_bounded;
        if constexpr (requires { &A::keep_only_truncates; })
            callbacks.keep_only_truncates = rules_->algebra.keep_only_truncates;
        // Asking only for the name makes a `keep` of the wrong shape fail to compile.
        if constexpr (requires { &A::keep; } || requires(Words key) { algebra.keep(key); }) callbacks.keep = keep;
        const double* least = min_coefficient ? &*min_coefficient : nullptr;
        handle_ = detail::make<Handle>([&](auto handle) {
            return hf_propagator_new(world.get(), circuit.get(), &callbacks, whole(point), least, handle);
        });
    }

    // The value and its exact gradient, on every rank.
    Evaluation evaluate(Point point) { return std::move(evaluate_all(std::span(&point, 1))[0]); }

    // The same bits for each of a range of points. Up to eight share a pass.
    std::vector<Evaluation> evaluate_all(const std::ranges::sized_range auto& points) {
        std::vector<double> numbers, values(std::ranges::size(points));
        for (Point point : points) numbers.insert(numbers.end(), whole(point), whole(point) + parameters_);
        seconds_.resize(values.size());
        call(hf_propagator_evaluate, numbers.data(), values.size(), values.data(), numbers.data(), seconds_.data());
        std::vector<Evaluation> evaluations;
        for (auto gradient = numbers.begin(); double value : values) {
            hf_errors errors{};
            check(hf_propagator_errors(get(), evaluations.size(), &errors));
            const Point of_slopes(errors.gradient_error, errors.gradient_error ? parameters_ : 0);
            evaluations.push_back({value,
                                   {gradient, gradient + std::ptrdiff_t(parameters_)},
                                   Accuracy(errors.accuracy),
                                   errors.value_error,
                                   {of_slopes.begin(), of_slopes.end()},
                                   errors.kept,
                                   errors.earlier_rules});
            check(hf_propagator_growth(get(), evaluations.size() - 1, &evaluations.back().growth));
            gradient += std::ptrdiff_t(parameters_);
        }
        return evaluations;
    }

    // The time that each point of the last evaluate() or evaluate_all() took, in whichever run computed it.
    const std::vector<double>& seconds() const noexcept { return seconds_; }

    // The sizes of the build, which is made unless they are known.
    hf_summary summary() {
        hf_summary summary{};
        call(hf_propagator_summary, &summary);
        return summary;
    }

    // Makes later evaluations use the pairs of another point, which takes a new build.
    void move_to(Point point) { call(hf_propagator_move_to, whole(point)); }

    // Gives a gate with a parameter, if its sine is smaller in size than `floor`, the pairs that its slope needs. The
    // default is from 0.001 to 0.1, by `min_coefficient`, and 0 adds none.
    void set_slope_floor(double floor) { call(hf_propagator_set_slope_floor, floor); }

    // Says whether later evaluations come with their errors.
    void set_errors(ErrorMode mode) { call(hf_propagator_set_errors, hf_error_mode(mode)); }

    // Lets the probe that estimates errors hold so many terms, or the default number. Call it before the first build.
    void set_error_terms(std::optional<uint64_t> terms) {
        call(hf_propagator_set_error_terms, terms ? &*terms : nullptr);
    }

    // Says how many evaluations are to come, for the progress display.
    void expect(uint64_t evaluations) { call(hf_propagator_expect, evaluations); }

    // Returns once the build and the evaluations so far are durable everywhere.
    void commit() { call(hf_propagator_commit); }

    // A last commit, which leaves the build out unless the job's folder is kept. Call it before World::publish().
    void finish() { call(hf_propagator_finish); }

    hf_propagator* get() const noexcept { return handle_.get(); }

private:
    using Handle = detail::Handle<hf_propagator, hf_propagator_free>;

    struct Rules {
        A algebra;
        size_t words;
        detail::Relay relay;
    };

    // Sets a result for each key of a block.
    static int for_each(void* context, const uint64_t* keys, size_t count, auto* results, auto rule) noexcept {
        auto& rules = *static_cast<Rules*>(context);
        const auto loop = [&](auto words) {
            for (size_t at = 0; at < count; at++) results[at] = rule(rules.algebra, Words(keys + at * words, words));
        };
        return rules.relay.run([&] {
            // With a constant width, the rule's loops over a key unroll.
            switch (rules.words) {
                case 1:
                    return loop(std::integral_constant<size_t, 1>());
                case 2:
                    return loop(std::integral_constant<size_t, 2>());
                case 3:
                    return loop(std::integral_constant<size_t, 3>());
                case 4:
                    return loop(std::integral_constant<size_t, 4>());
                default:
                    return loop(rules.words);
            }
        });
    }

    static int signs(void* context, const uint64_t* shift, const uint64_t* keys, size_t count, bool* results) noexcept {
        const auto rule = [=](A& algebra, Words key) { return algebra.is_negative(Words(shift, key.size()), key); };
        return for_each(context, keys, count, results, rule);
    }

    static int keep(void* context, const uint64_t* keys, size_t count, bool* results) noexcept {
        return for_each(context, keys, count, results, [](A& algebra, Words key) { return algebra.keep(key); });
    }

    static int worth(void* context, const uint64_t* keys, size_t count, double* results) noexcept {
        return for_each(context, keys, count, results, [](A& algebra, Words key) { return algebra.worth(key); });
    }

    const double* whole(Point point) const {
        detail::require(point.size() == parameters_, "a point must have as many numbers as its circuit has parameters");
        return point.data();
    }

    void call(auto function, auto... arguments) {
        const hf_status status = function(world_->get(), get(), arguments...);
        rules_ ? rules_->relay.check(status) : check(status);
    }

    World* world_;
    size_t parameters_;
    std::unique_ptr<Rules> rules_;
    Handle handle_;
    std::vector<double> seconds_;
};

}  // namespace hf

template <>
struct std::tuple_size<hf::Evaluation> : std::integral_constant<size_t, 2> {};

template <size_t AT>
struct std::tuple_element<AT, hf::Evaluation> : std::tuple_element<AT, std::tuple<double, std::vector<double>>> {};

#endif
