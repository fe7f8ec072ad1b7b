// The solver of own_arrays.hpp hands the layers of its build to a pairing, which then finds all gradients.
#include "own_arrays_on_layers.hpp"

class OnPairing : public OnLayers {
public:
    OnPairing(hf::World& world, const Problem& problem) : OnLayers(world), problem_(problem) {}

    bool restore(State& state) {
        pairing_.restore("pairs"), more_regions_ = {pairing_.region("pairs")}, state_ = &state;
        return OnLayers::restore(state);
    }

    // Only the newest layer is the solver's own.
    void pair_up(Key gate, Requests& requests, auto&& answer) {
        layers_.clear(), OnLayers::pair_up(gate, requests, answer);
        pairing_.add(layers_[0], state_->keys);
    }

    template <class T>
    void swap(size_t, auto&&... work) {
        OnLayers::swap<T>(0, work...);
    }

    void evaluate(uint64_t number) {
        if (!pairing_.is_finished()) finish();
        std::optional<hf::Evaluation> answer;
        for (const auto angles = point(number); !(answer = pairing_.evaluate_some(angles));) safe_point(*state_);
        state_->results.push_back(answer->value);
        state_->results.insert(state_->results.end(), answer->gradient.begin(), answer->gradient.end());
    }

private:
    hf::Circuit circuit() const {
        hf::Circuit circuit(2, problem_.parameters);
        circuit.term(std::array{problem_.observable.x, problem_.observable.z}, 1);
        for (auto [key, parameter] : problem_.gates)
            circuit.gate(std::array{key.x, key.z}, std::array{key.z, key.x}, {parameter});
        return circuit;
    }

    std::vector<double> point(uint64_t number) const {
        std::vector<double> angles(problem_.parameters);
        for (size_t gate = 0; gate < problem_.gates.size(); gate++)
            angles[problem_.gates[gate].parameter] = problem_.angle(gate, number);
        return angles;
    }

    // The solver's terms can then go.
    void finish() {
        std::vector<uint32_t> slots;
        for (uint32_t slot = 0; slot < state_->keys.size(); slot++)
            if (!state_->keys[slot].x) slots.push_back(slot);
        pairing_.finish(state_->keys, {slots, std::vector(slots.size(), 1.0)}, hf::Built{point(0), state_->values});
        state_->keys = std::vector<Key>(), state_->values = std::vector<double>();
    }

    const Problem& problem_;
    hf::Pairing pairing_{world_, circuit()};
    State* state_ = nullptr;
};

int main(int count, char** arguments) {
    return hf::run("kicked Ising, on a pairing", [&](hf::World& world) {
        const Problem problem(count, arguments);
        OnPairing network(world, problem);
        const std::string result = Solver(problem, network).run();
        if (world.rank() == 0) world.publish(result);
    });
}
