// Z under four turns about X that are too small for pairs, so its plan loses 1 - cos^8.
#include <array>
#include <cmath>
#include <hashferry.hpp>

#include "expect.h"

struct Qubit {
    bool is_negative(hf::Words, hf::Words key) const { return key[0] != 2; }
    double worth(hf::Words key) const { return key[0] == 2; }
};

double loss(double angle) { return 1 - std::pow(std::cos(angle), 8); }

int main() {
    return hf::run("straying", [](hf::World& world) {
        const std::array<uint64_t, 1> x{1}, z{2};
        const std::array built{0.015}, near{0.03}, far{0.5};
        hf::Circuit circuit(1, 1);
        circuit.term(z, 1);
        for (int gate = 0; gate < 4; gate++) circuit.gate(x, z, {.parameter = 0, .scale = 1});
        hf::Propagator propagator(world, std::move(circuit), Qubit(), built, 0.02);
        propagator.set_slope_floor(0);
        const auto found = propagator.evaluate_all(std::vector{near, far});
        EXPECT(std::abs(found[0].growth - std::sqrt(loss(0.03) / loss(0.015))) < 1e-9);
        EXPECT(found[1].growth > 3 && found[1].accuracy == hf::Accuracy::strayed);
        propagator.set_errors(hf::ErrorMode::off);
        EXPECT(std::isnan(propagator.evaluate(far).growth));
        if (world.rank() == 0) world.publish("right");
    });
}
