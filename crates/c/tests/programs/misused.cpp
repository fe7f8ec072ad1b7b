// Makes the mistake with steps that its argument names. A resumed or resized job would answer wrongly after each.

#include <deque>
#include <hashferry.hpp>

static hf_status ignore_a_failure(void* world, void*) {
    double value = 0;
    hf_replay(static_cast<hf_world*>(world), 9, HF_FORWARD, HF_F64, 1, &value, &value, 1);
    return HF_OK;
}

static hf_status hand_on_a_refusal(void* world, void*) {
    return hf_broadcast(static_cast<hf_world*>(world), 99, nullptr, 0);
}

static hf_status fail_and_go_on(void* world, void*) {
    hf_fail(static_cast<hf_world*>(world), HF_ERROR_SOLVER, "gave up");
    return HF_OK;
}

template <class Handle>
static void turn_a_ring(hf::World& world, auto& owner, auto... kind) {
    std::deque<Handle> ring;
    for (const char* name : {"older", "old", "new"}) ring.emplace_back(owner, name, kind...);
    world.once([&] { ring.push_back(std::move(ring.front())), ring.pop_front(); });
}

struct TimedColumn {
    TimedColumn(hf::Keys& keys, const char* name) : values(keys, name) {}

    hf::Column<double> values;
    double time = 0;
};

static void make(hf::World& world, std::string_view mistake) {
    hf::Keys keys(world, "keys");
    hf::Column<double> heat(keys, "heat"), next(keys, "next");
    hf::Variable<uint32_t> total(world, "total", hf::shared);
    world.once([&] { keys.insert(std::array<uint64_t, 1>{world.rank()}); });

    if (mistake == "look") std::printf("%u\n", *total);
    if (mistake == "count") std::printf("%zu\n", keys.size());
    if (mistake == "change") heat[0] += 1;
    if (mistake == "pointer-in-c") hf_array_data(heat.get());
    if (mistake == "count-in-c") std::printf("%zu\n", hf_keys_count(keys.get()));
    if (mistake == "before-inner") world.once([&] { ++*total, world.once([] {}); });
    if (mistake == "after-inner") world.once([&] { world.once([] {}), ++*total; });
    if (mistake == "unshared") world.once([&] { *total = world.rank(); });
    if (mistake == "result") world.once([&] { return world.rank(); });
    if (mistake == "list") world.once([&] { return std::string(world.rank(), 'x'); });
    if (mistake == "stop") world.steps(3, [&](uint64_t) -> hf::MayStop<uint32_t> { return hf::Stop{world.rank()}; });
    if (mistake == "build") world.build([&] { heat[0] += 1; });
    if (mistake == "freed") world.once([&] { (void)hf::Column<double>(std::move(heat)); });
    if (mistake == "swapped") world.steps(2, [&](uint64_t) { std::swap(heat, next); });
    if (mistake == "ring-of-columns") turn_a_ring<hf::Column<double>>(world, keys);
    if (mistake == "ring-of-variables") turn_a_ring<hf::Variable<double>>(world, world, hf::shared);
    if (mistake == "ring-of-structs") turn_a_ring<TimedColumn>(world, keys);
    if (mistake == "tape-function") {
        hf::PairTape<double, 1> tape(world, "tape", hf::LinearHash(1));
        const auto slots = [&] { return ++*total, std::vector<uint32_t>(); };
        tape.compile(keys, slots, slots);
    }
    if (mistake == "tape-width") {
        hf::AddTape<double> tape(world, "tape");
        hf::Column<std::complex<double>> wide(keys, "wide");
        hf::check(hf_add_tape_replay(world.get(), tape.get(), HF_FORWARD, wide.get(), nullptr, nullptr));
    }
    if (mistake == "ignored") hf_once(world.get(), ignore_a_failure, world.get(), nullptr, 0);
    if (mistake == "handed-on") hf_once(world.get(), hand_on_a_refusal, world.get(), nullptr, 0);
    if (mistake == "failed") hf_once(world.get(), fail_and_go_on, world.get(), nullptr, 0);
    if (mistake == "minus-one")
        hf_steps(world.get(), 3, [](void*, uint64_t, void*) { return -1; }, nullptr, nullptr, 0);
    if (mistake == "half-a-replay")
        world.once([&] {
            const hf::Layer layer = world.retain(keys.send({}).route, {}, {});
            (void)world.begin(layer, hf::Direction::forward, heat);
        });
    world.checkpoint();
}

int main(int, char** arguments) {
    return hf::run("misused", [&](hf::World& world) { make(world, arguments[1]); });
}
