// A declared shelf holds each step's values, and a second loop takes them back from the last to the first.
// usage: shelved_steps STEPS VALUES [between]
#include <bit>
#include <hashferry.hpp>

#include "expect.h"

int main(int count, char** arguments) {
    const uint64_t steps = std::stoul(arguments[1]), size = std::stoul(arguments[2]);
    return hf::run("shelved steps", [&](hf::World& world) {
        using Value = std::complex<double>;
        hf::Shelf<Value> history(world, "history");
        hf::Variable<double> total(world, "total", hf::sum);
        REFUSED(hf_shelf_restore(world.get(), "history", history.get()), "restored for you");
        if (count > 3) history.size();

        const auto values_of = [&](uint64_t step) {
            std::vector<Value> values(size + step);
            for (size_t at = 0; at < values.size(); at++) values[at] = {1.0 / (at + step + 1), 0.1 * world.rank()};
            return values;
        };
        const auto commit = [&](const char* what) {
            world.checkpoint();
            if (world.rank() == 0) fprintf(stderr, "%s\n", what);
        };
        world.steps(steps, [&](uint64_t step) { history.append(values_of(step)); });
        commit("filled");
        for (uint64_t half : {0, 1}) {
            world.steps(steps / 2, [&](uint64_t step) {
                const uint64_t last = steps - 1 - half * steps / 2 - step;
                std::vector<Value> values;
                EXPECT(history.size() == last + 1);
                history.read(last, values);
                EXPECT(values == values_of(last));
                *total = 0.9 * *total + std::abs(values.back());
                if (last > 0) history.truncate(last);
            });
            commit("emptied by half");
        }
        const double result = world.once([&] { return world.all_reduce(*total); });
        if (world.rank() == 0) world.publish(std::to_string(std::bit_cast<uint64_t>(result)));
    });
}
