// Uses of a table that Rust's borrows rule out or make safe. The argument says which. It publishes the count of errors.
#include <algorithm>
#include <atomic>
#include <hashferry.hpp>
#include <numeric>
#include <thread>

constexpr uint64_t KEYS = 200'000;

static uint64_t retain_by_a_column(hf::Keys& keys) {
    hf::Column<bool> is_alive(keys, "is alive");
    hf::Column<uint64_t> copies(keys, "copies");
    for (size_t slot = 0; slot < keys.size(); slot++) is_alive[slot] = (copies[slot] = keys[slot][0]) % 2;
    hf::check(hf_keys_retain(keys.get(), is_alive.data(), is_alive.size()));
    return (keys.world().all_reduce(keys.size()) != KEYS / 2) + !std::ranges::equal(copies, keys.all());
}

static uint64_t add_from_a_column(hf::Keys& keys, bool sends) {
    // Each hinders the other from growing where it lies.
    hf::Column<std::array<uint64_t, 8>> neighbour(keys), children(keys, "children");
    const std::span<uint64_t> all(children.data()->data(), 8 * keys.size());
    for (size_t at = 0; at < all.size(); at++) all[at] = KEYS + 8 * keys[at / 8][0] + at % 8;
    const auto is_added = [&](uint64_t key) { return sends || keys.world().owns(hf::mixing_hash(key)); };
    const size_t added = keys.world().all_reduce<size_t>(std::ranges::count_if(all, is_added));
    if (sends) keys.send(all);
    else keys.insert_own(all);
    return keys.world().all_reduce(keys.size()) != KEYS + added;
}

static uint64_t find_in_threads(hf::Keys& keys) {
    std::atomic<uint64_t> errors = 0;
    std::vector<std::jthread> threads;
    keys.drop_index();
    for (uint32_t first = 0; first < 4; first++)
        threads.emplace_back([&, first] {
            std::vector<uint32_t> right(keys.size() - first);
            std::iota(right.begin(), right.end(), first);
            for (int time = 0; time < 10; time++) errors += keys.find(keys.all().subspan(first)) != right;
        });
    threads.clear();
    return errors;
}

int main(int, char** arguments) {
    return hf::run("own columns", [use = std::string_view(arguments[1])](hf::World& world) {
        hf::Keys keys(world, "keys");
        const uint64_t errors = world.once([&] {
            std::vector<uint64_t> all(KEYS);
            std::iota(all.begin(), all.end(), 0);
            keys.insert_own(all);
            if (use == "retain") return world.all_reduce(retain_by_a_column(keys));
            return world.all_reduce(use == "find" ? find_in_threads(keys) : add_from_a_column(keys, use == "send"));
        });
        if (world.rank() == 0) world.publish(std::to_string(errors));
    });
}
