// examples/cpp/own_index.cpp with an exchange for each layer in place of the tape's stages.
//
// It has the same kernel, applies factors as lazily, and skips the same pairs. It passes no safe point in an
// evaluation.
#define main main_of_the_example
#include "../../examples/cpp/own_index.cpp"
#undef main

class LayerByLayer {
public:
    // Finds, from the last layer to the first, until when each term is needed.
    // It never resumes, so it may keep copies of declared state.
    LayerByLayer(hf::World& world, Solver& solver) : inputs_(solver.inputs) {
        world.once([&] {
            keys_.assign(solver.keys.begin(), solver.keys.end()), outputs_ = solver.outputs(), layers_ = world.layers();
            solver.keys.resize(0);
            needed_until_.assign(keys_.size(), 0), pairs_.assign(layers_.size(), 0);
            for (uint32_t slot : outputs_) needed_until_[slot] = layers_.size();
            for (uint32_t gate = layers_.size(); gate-- > 0;)
                world.begin(layers_[gate], hf::Direction::both, needed_until_)
                    .scatter([&](hf::Entries ends, std::span<const uint32_t> partners) {
                        for (size_t at = 0; at < partners.size(); at++) {
                            uint32_t& until = needed_until_[ends.slots[at]];
                            if (partners[at] && !until) until = gate + 1;
                            pairs_[gate] += until != 0;
                        }
                    });
            world.all_reduce_each(pairs_);
        });
    }

    double evaluate(hf::World& world, const Circuit& circuit, Slopes slopes) {
        values_.assign(keys_.size(), 0), reached_.assign(keys_.size(), 0), saved_.clear();
        for (uint32_t slot : inputs_) values_[slot] = 1;
        std::vector<size_t> firsts(layers_.size());
        for (uint32_t gate = 0; gate < layers_.size(); gate++) {
            if (pairs_[gate] == 0) continue;
            const size_t first = firsts[gate] = saved_.size();
            const auto bring_up = [&](uint32_t slot, size_t position) {
                saved_.resize(std::max(saved_.size(), first + position + 1));
                return catch_up(circuit, slot, gate, saved_[first + position]);
            };
            exchange(world, gate, bring_up, [&](uint32_t slot, uint32_t mark, size_t position, double partner) {
                const Pair before = saved_[first + position].pair = in_order(mark, values_[slot], partner);
                values_[slot] = circuit.turn(gate, mark / 2, before)[mark % 2];
            });
        }
        double value = 0;
        std::vector<Saved> last(outputs_.size());
        for (size_t at = 0; at < last.size(); at++) value += catch_up(circuit, outputs_[at], layers_.size(), last[at]);

        std::ranges::fill(values_, 0);
        for (size_t at = 0; uint32_t slot : outputs_)
            values_[slot] = fall_back(circuit, slot, layers_.size(), last[at++], 1, slopes);
        std::vector<double> unused(slopes.size());
        for (uint32_t gate = layers_.size(); gate-- > 0;) {
            if (pairs_[gate] == 0) continue;
            const auto read = [&](uint32_t slot, size_t) { return values_[slot]; };
            exchange(world, gate, read, [&](uint32_t slot, uint32_t mark, size_t position, double partner) {
                const Saved& saved = saved_[firsts[gate] + position];
                const Pair adjoints = in_order(mark, values_[slot], partner);
                const double adjoint =
                    circuit.turn_back(gate, mark / 2, saved.pair, adjoints, mark % 2 ? unused : slopes)[mark % 2];
                values_[slot] = fall_back(circuit, slot, gate, saved, adjoint, slopes);
            });
        }
        world.all_reduce_each(slopes);
        return world.all_reduce(value);
    }

    size_t layers_with_pairs() const { return layers_.size() - std::ranges::count(pairs_, 0); }

private:
    struct Saved {
        uint32_t from;
        double before_idle;
        Pair pair;
    };

    static Pair in_order(uint32_t mark, double own, double partner) {
        return mark % 2 ? Pair{partner, own} : Pair{own, partner};
    }

    double catch_up(const Circuit& circuit, uint32_t slot, uint32_t gate, Saved& saved) {
        saved.from = std::exchange(reached_[slot], gate + 1), saved.before_idle = values_[slot];
        return values_[slot] = values_[slot] == 0 ? 0 : circuit.idle(keys_[slot], saved.from, gate, values_[slot]);
    }

    double fall_back(const Circuit& circuit, uint32_t slot, uint32_t gate, const Saved& saved, double adjoint,
                     Slopes slopes) {
        if (saved.from == 0 && saved.before_idle == 0) return 0;
        return circuit.idle_back(keys_[slot], saved.from, gate, saved.before_idle, adjoint, slopes);
    }

    // Gives each needed term of a layer its partner's number.
    void exchange(hf::World& world, uint32_t gate, auto&& send, auto&& take) {
        const auto each_needed = [&](hf::Entries ends, auto&& visit) {
            for (size_t at = 0; at < ends.slots.size(); at++)
                if (needed_until_[ends.slots[at]] > gate) visit(ends.slots[at], at);
        };
        const auto fill = [&](hf::Entries ends, std::span<double> sent) {
            each_needed(ends, [&](uint32_t slot, size_t at) { sent[at] = send(slot, ends.first + at); });
        };
        world.gather<double>(layers_[gate], hf::Direction::both, fill)
            .scatter([&](hf::Entries ends, std::span<const double> arrived) {
                each_needed(ends,
                            [&](uint32_t slot, size_t at) { take(slot, ends.tags[at], ends.first + at, arrived[at]); });
            });
    }

    std::vector<Key> keys_;
    hf::Slots inputs_, outputs_;
    std::vector<hf::Layer> layers_;
    std::vector<uint32_t> needed_until_, reached_;
    std::vector<uint64_t> pairs_;
    std::vector<double> values_;
    std::vector<Saved> saved_;
};

int main(int count, char** arguments) {
    return hf::run("kicked Ising, layer by layer", [&](hf::World& world) {
        if (count != 5 || world.is_resumed())
            throw hf::Error(HF_ERROR_INPUT, "give own_index's arguments, and --no-commit");
        Solver solver{world, Circuit(std::stoi(arguments[1]), std::stoi(arguments[2]))};
        solver.record(std::stod(arguments[3]));
        LayerByLayer layers(world, solver);
        std::vector<double> slopes(2 * std::stoi(arguments[2]));
        for (int point = 0; point < std::stoi(arguments[4]); point++) {
            const auto start = std::chrono::steady_clock::now();
            solver.circuit.move_to(point), std::ranges::fill(slopes, 0);
            const double value = layers.evaluate(world, solver.circuit, slopes);
            const std::chrono::duration<double> took = std::chrono::steady_clock::now() - start;
            if (world.rank() == 0)
                std::fprintf(stderr, "point %d took %.3f s in %zu layers: value %.17g, last slope %.17g\n", point,
                             took.count(), layers.layers_with_pairs(), value, slopes.back());
        }
    });
}
