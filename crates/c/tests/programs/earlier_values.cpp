// Solvers that need values which their commit no longer has. The argument says which. With STOP, each fails after a
// commit.
#include <array>
#include <cstdlib>
#include <hashferry.hpp>
#include <numeric>
#include <optional>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

using u64 = uint64_t;

static std::string what;

static void stop_if_asked(hf::World& world) {
    world.checkpoint();
    if (std::getenv("STOP")) throw std::runtime_error("stopped as asked");
}

static void insert_from(hf::Keys& keys, u64 first) {
    std::vector<u64> all(100);
    std::iota(all.begin(), all.end(), first);
    keys.insert_own(all);
}

// A later step changes what the build has opened, or something else.
static u64 change_a_table(hf::World& world) {
    hf::Keys keys(world, "keys");
    hf::Column<u64> weights(keys, "weights", 1);
    world.once([&] { insert_from(keys, 0); });
    const u64 own = world.build([&] {
        if (what.starts_with("read")) return std::accumulate(weights.begin(), weights.end(), u64(0));
        return std::accumulate(keys.all().begin(), keys.all().end(), u64(0));
    });
    world.once([&] {
        for (u64& weight : weights) weight = what == "read-unchanged" ? 1 : 7;
        if (what == "other-keys") keys.clear();
        if (what.ends_with("-keys")) insert_from(keys, 100);
    });
    stop_if_asked(world);
    return world.once([&] {
        insert_from(keys, 1000);
        return world.all_reduce(own + std::accumulate(weights.begin(), weights.end(), u64(0)));
    });
}

static u64 build_often(hf::World& world) {
    hf::Variable<std::array<u64, 2000>> setting(world, "setting", hf::shared);
    u64 sum = 0;
    for (int build = 0; build < 20; build++) {
        world.once([&] { (*setting)[0] += 1; });
        sum += world.build([&] { return what == "many-builds" ? (*setting)[0] : 1; });
    }
    stop_if_asked(world);
    return sum;
}

// A stored folder of an earlier release has its first checkpoint.
static u64 build_before_an_upgrade(hf::World& world) {
    hf::Variable<u64> stride(world, "stride", hf::shared);
    world.once([&] { *stride = 3; });
    const u64 read = world.build([&] { return *static_cast<u64*>(hf_array_data(stride.get())); });
    // A program that had this between its steps would have left the same commit, whatever it saw.
    if (std::getenv("LOOK_AND_SET")) world.new_once([&] { return std::exchange(*stride, 3); });
    stop_if_asked(world);
    world.once([&] { *stride += 1; });
    world.checkpoint();
    return read;
}

static u64 free_a_partial_sum(hf::World& world) {
    const auto add_up = [&] {
        std::optional<hf::Variable<u64>> part(std::in_place, world, "part", hf::sum);
        world.checkpoint();
        world.steps(3, [&](u64 step) { **part += step + world.rank(); });
        const u64 total = world.once([&] { return world.all_reduce(**part); });
        world.checkpoint();
        part.reset();
        stop_if_asked(world);
        return total;
    };
    return what == "sum-within-a-step" ? world.once(add_up) : add_up();
}

// Each of two ranks adds 3 in every step.
static u64 add_equal_parts(hf::World& world, auto kind) {
    hf::Variable<u64> part(world, "part", kind);
    const auto add = [&](u64) { *part += 6 / world.size(); };
    world.steps(2, add);
    stop_if_asked(world);
    world.steps(2, add);
    return world.once([&] { return world.all_reduce(*part); });
}

struct Padded {
    HF_MEMBERS(uint8_t step; u64 square;)
};

// Its padding differs between the ranks, where the header can tell what is padding.
[[gnu::noinline]] static Padded padded([[maybe_unused]] hf::World& world, u64 step) {
    Padded found{};
#if __has_builtin(__builtin_clear_padding)
    std::memset(&found, int(world.rank()), sizeof found);
#endif
    found.step = step, found.square = step * step;
    return found;
}

static u64 stop_a_loop(hf::World& world) {
    const auto search = [&](u64 step) -> hf::MayStop<Padded> {
        if (step * step > 20) return hf::Stop{padded(world, step)};
        return {};
    };
    const std::optional<Padded> none = world.steps(3, search), found = world.steps(9, search);
    const Padded single = world.once([&] { return padded(world, 2); });
    const std::vector<u64> list = world.once([] { return std::vector<u64>{7, 8}; });
    // As a port does, the second launch drops a result that the commit has.
    if (std::getenv("STOP")) world.once([] { return 1; });
    else world.once([] {});
    stop_if_asked(world);
    if (none || found.value().step != 5 || single.square != 4 || list != std::vector<u64>{7, 8}) std::abort();
    return found->square;
}

static u64 solve(hf::World& world) {
    if (what == "equal-parts") return add_equal_parts(world, hf::sum);
    if (what == "own") return add_equal_parts(world, hf::own);
    if (what == "stop") return stop_a_loop(world);
    if (what.starts_with("many-builds")) return build_often(world);
    if (what == "upgraded") return build_before_an_upgrade(world);
    return what.find("sum") == std::string::npos ? change_a_table(world) : free_a_partial_sum(world);
}

int main(int, char** arguments) {
    what = arguments[1];
    return hf::run("earlier values", [](hf::World& world) {
        const u64 result = solve(world);
        if (world.rank() == 0) world.publish(std::to_string(result));
    });
}
