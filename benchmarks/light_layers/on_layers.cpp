// The solver of solver.hpp on layers. It passes a safe point after each layer, but cannot resume.
#include <hashferry.hpp>

#include "solver.hpp"

class OnLayers {
public:
    explicit OnLayers(hf::World& world) : world_(world) {}

    uint32_t rank() const { return world_.rank(); }
    uint32_t size() const { return world_.size(); }
    double sum(double value) { return world_.all_reduce(value); }

    void add_layer(const std::vector<uint32_t>& sources, const std::vector<uint64_t>& targets, auto&& slot_of) {
        hashes_.clear(), slots_.clear();
        for (uint64_t key : targets) hashes_.push_back(owner_hash(key));
        const auto receive = [&](std::span<const uint64_t> keys) {
            for (uint64_t key : keys) slots_.push_back(slot_of(key));
        };
        const hf::Route route = world_.open_round(hf::fixed(hashes_, targets), hf::Combine::no, receive);
        layers_.push_back(world_.retain(route, sources, slots_));
    }

    void replay(size_t layer, bool is_forward, auto&& read, auto&& add) {
        const hf::Direction direction = is_forward ? hf::Direction::forward : hf::Direction::backward;
        auto travelling =
            world_.gather<double>(layers_[layer], direction, [&](hf::Entries ends, std::span<double> out) {
                for (size_t at = 0; at < out.size(); at++) out[at] = read(ends.slots[at]);
            });
        travelling.scatter([&](hf::Entries ends, std::span<const double> in) {
            for (size_t at = 0; at < in.size(); at++) add(ends.slots[at], in[at]);
        });
    }

    void safe_point(std::vector<double>& values) {
        const hf_region region{"values", values.data(), std::span(values).size_bytes(), HF_ARRAY_OF(HF_F64)};
        hf::check(hf_safe_point(world_.get(), &region, 1, nullptr, nullptr));
    }

private:
    hf::World& world_;
    std::vector<hf::Layer> layers_;
    std::vector<uint32_t> hashes_, slots_;
};

int main(int count, char** words) {
    return hf::run("light layers", [&](hf::World& world) {
        if (world.is_resumed()) throw std::runtime_error("this benchmark needs a new folder");
        OnLayers network(world);
        const std::string result = solve(Problem(count, words), network);
        if (world.rank() == 0) world.publish(result);
    });
}
