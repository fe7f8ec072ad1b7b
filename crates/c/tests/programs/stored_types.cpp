// A solver of tests/folders/396046d6, with the types that that release saved as mere bytes. It ends with a column whose
// table is gone. Change nothing that it saves.
#include <hashferry.hpp>

struct Tally {
    HF_MEMBERS(uint64_t steps; double weight;)
};

int main() {
    return hf::run("stored types", [](hf::World& world) {
        std::optional<hf::Keys> sites(std::in_place, world, "sites", hf::owned);
        hf::Column<int8_t> spins(*sites, "spins", -1);
        hf::Variable<Tally> tally(world, "tally", hf::shared, {0, 0.5});
        hf::Variable<std::array<char, 2>> letters(world, "letters", hf::shared, {'o', 'k'});
        const Tally first = world.once([&] {
            sites->insert_own(std::vector<uint64_t>{1, 2, 3, 4, 5, 6, 7});
            return Tally{3, 0.25};
        });
        const auto none = world.once([] { return std::optional<uint8_t>(); });
        world.steps(5, [&](uint64_t step) {
            for (int8_t& spin : spins) spin = int8_t(spin - step);
            tally->steps += first.steps, tally->weight += first.weight;
        });
        const std::string answer = world.once([&] {
            int total = none.value_or(0);
            for (int8_t spin : spins) total += spin;
            return std::to_string(world.all_reduce(total) * tally->weight * double(tally->steps)) + (*letters)[1];
        });
        sites.reset();
        world.checkpoint();
        if (world.rank() == 0) world.publish(answer);
    });
}
