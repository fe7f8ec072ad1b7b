// Prints the nanoseconds of an empty step, of a step that opens an array, and of one access within a step.

#include <chrono>
#include <hashferry.hpp>

int main() {
    return hf::run("step", [](hf::World& world) {
        constexpr uint64_t TIMES = 3'000'000;
        hf::Array<uint64_t> array(world, "array");
        world.once([&] { array.resize(1); });
        const auto time = [&](const char* what, auto&& work) {
            const auto start = std::chrono::steady_clock::now();
            work();
            const std::chrono::duration<double, std::nano> took = std::chrono::steady_clock::now() - start;
            if (world.rank() == 0) std::printf("%s %.1f\n", what, took.count() / TIMES);
        };
        const auto add_often = [&] {
            for (uint64_t at = 0; at < TIMES; at++) array[0]++;
        };
        time("empty", [&] { world.steps(TIMES, [](uint64_t) {}); });
        time("opening", [&] { world.steps(TIMES, [&](uint64_t) { array[0]++; }); });
        time("access", [&] { world.once(add_often); });
    });
}
