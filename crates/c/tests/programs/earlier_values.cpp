// Solvers that need values which their commit no longer has. The argument says which. With STOP, each fails after a
// commit.
#include <array>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <hashferry.hpp>
#include <numeric>
#include <optional>
#include <stdexcept>
#include <string>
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

static u64 sum_through_a_file(std::span<const u64> values) {
    FILE* file = std::tmpfile();
    std::setvbuf(file, nullptr, _IONBF, 0);
    std::fwrite(values.data(), sizeof(u64), values.size(), file);
    std::rewind(file);
    u64 sum = 0;
    for (u64 value; std::fread(&value, sizeof value, 1, file);) sum += value;
    std::fclose(file);
    return sum;
}

// It holds pointers from before its build. The inner build makes the library look at the parts too.
static u64 change_a_table(hf::World& world) {
    hf::Keys keys(world, "keys");
    hf::Column<u64> weights(keys, "weights", 1);
    world.once([&] { insert_from(keys, 0); });
    const auto own_keys = keys.all();
    const auto own_weights = weights.span();
    const u64 own = world.build([&] {
        world.build([] { return 0; });
        if (what == "read") return std::accumulate(own_weights.begin(), own_weights.end(), u64(0));
        if (what == "other-keys-held") return std::accumulate(own_keys.begin(), own_keys.end(), u64(0));
        if (what == "file") return sum_through_a_file(weights.span());
        if (what == "handler") std::signal(SIGSEGV, std::_Exit);
        if (what.ends_with("-keys")) return std::accumulate(keys.all().begin(), keys.all().end(), u64(0));
        return u64(keys.size() > 0 && world.rank() == 0);
    });
    world.once([&] {
        for (u64& weight : own_weights) weight = 7;
        if (what.starts_with("other-keys")) keys.clear();
        if (what.starts_with("other-keys") || what == "grown-table" || what == "more-keys") insert_from(keys, 100);
    });
    stop_if_asked(world);
    if (what == "handler") return std::signal(SIGSEGV, SIG_DFL) == std::_Exit;
    world.once([&] { insert_from(keys, 1000); });
    return world.all_reduce(own + std::accumulate(weights.span().begin(), weights.span().end(), u64(0)));
}

// The copies of the variable outgrow their room.
static u64 build_often(hf::World& world) {
    hf::Variable<std::array<u64, 2000>> setting(world, "setting");
    u64 sum = 0;
    for (int build = 0; build < 20; build++) {
        world.once([&] { (*setting)[0] += 1; });
        sum += world.build([&] { return what == "many-builds" ? (*setting)[0] : 1; });
    }
    stop_if_asked(world);
    return sum;
}

// A stored folder of an earlier release has its first checkpoint. With CHANGE, a later step changes what the build has
// read.
static u64 build_before_an_upgrade(hf::World& world) {
    hf::Variable<u64> stride(world, "stride", 0);
    world.once([&] { *stride = 3; });
    const u64 read = world.build([&] { return *static_cast<u64*>(hf_array_data(stride.get())); });
    stop_if_asked(world);
    world.once([&] { *stride += std::getenv("CHANGE") ? 1 : 0; });
    world.checkpoint();
    return read;
}

static u64 free_a_partial_sum(hf::World& world) {
    std::optional<hf::Variable<u64>> part(std::in_place, world, "part", 0);
    const auto add_up = [&] {
        world.checkpoint();
        if (what == "zeroed-sum") **part = 0;
        world.steps(3, [&](u64 step) { **part += step + world.rank(); });
        const auto reduce = [&] { return world.all_reduce(**part); };
        const u64 total = what == "unread-sum" || what == "zeroed-sum" ? world.once(reduce) : reduce();
        world.checkpoint();
        part.reset();
        stop_if_asked(world);
        return total;
    };
    return what == "sum-within-a-step" ? world.once(add_up) : add_up();
}

static u64 solve(hf::World& world) {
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
