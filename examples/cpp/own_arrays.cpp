// The solver of own_arrays.hpp, on layers.
#include "own_arrays_on_layers.hpp"

int main(int count, char** arguments) {
    return hf::run("kicked Ising, in its own arrays", [&](hf::World& world) {
        const Problem problem(count, arguments);
        OnLayers network(world);
        const std::string result = Solver(problem, network).run();
        if (world.rank() == 0) world.publish(result);
    });
}
