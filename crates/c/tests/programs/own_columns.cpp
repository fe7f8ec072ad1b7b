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

static std::vector<uint64_t> new_keys(hf::Words old, uint64_t each) {
    std::vector<uint64_t> keys;
    for (size_t at = 0; at < each * old.size(); at++) keys.push_back(KEYS + each * old[at / each] + at % each);
    return keys;
}

static uint64_t record_from_a_column(hf::Keys& keys) {
    hf::Column<uint32_t> tags(keys, "tags", 2);
    hf::Column<uint64_t> values(keys, "values", 1);
    hf::AddTape<uint64_t> tape(keys.world(), "tape", {.has_tags = true});
    const auto resolve = [&](hf::Words arrived, std::span<uint32_t> slots) {
        keys.insert(new_keys(arrived, 4));
        std::ranges::copy(keys.insert(arrived), slots.begin());
    };
    keys.world().once([&] {
        std::vector<uint32_t> slots(keys.size());
        std::iota(slots.begin(), slots.end(), 0);
        tape.record({slots, keys.all(), keys.hashes(keys.all()), tags.span()}, resolve);
    });
    tape.finish(resolve);
    uint64_t errors = 0;
    tape.replay(hf::Direction::forward, values, [&](hf::Entries senders, auto from, auto to) {
        std::ranges::copy(from, to.begin());
        errors += senders.tags.size() - std::ranges::count(senders.tags, 2u);
    });
    return errors;
}

static uint64_t run_a_round_from_a_column(hf::Keys& keys) {
    hf::Column<std::array<uint64_t, 8>> rows(keys, "rows");
    std::ranges::transform(keys.all(), rows.begin(), [](uint64_t key) { return std::array<uint64_t, 8>{key, 7}; });
    uint64_t errors = 0;
    keys.world().open_round(hf::fixed(keys.hashes(keys.all()), rows), hf::Combine::no, [&](auto arrived) {
        std::vector<uint64_t> senders;
        for (const auto& row : arrived) errors += row[1] != 7, senders.push_back(row[0]);
        keys.insert(new_keys(senders, 4));
    });
    return errors;
}

static uint64_t put_slots_into_a_column(hf::Keys& keys) {
    hf::Column<uint32_t> neighbour(keys), children(keys, "children");
    const size_t count = keys.size();
    hf::check(hf_keys_insert(keys.get(), new_keys(keys.all(), 1).data(), count, children.data()));
    return !std::ranges::equal(children.span().first(count), std::views::iota(count, 2 * count));
}

static uint64_t keep_the_slots_of_a_send(hf::Keys& keys) {
    const hf::Keys::Sent first = keys.send(keys.all());
    const hf::Slots second = keys.send(keys.all()).slots;
    keys.drop_index();
    return !std::ranges::equal(second, std::views::iota(size_t(), keys.size())) +
           !std::ranges::equal(first.slots, second);
}

int main(int, char** arguments) {
    return hf::run("own columns", [use = std::string_view(arguments[1])](hf::World& world) {
        hf::Keys keys(world, "keys");
        uint64_t errors = world.once([&] {
            std::vector<uint64_t> all(KEYS);
            std::iota(all.begin(), all.end(), 0);
            keys.insert_own(all);
            if (use == "tape") return uint64_t();
            if (use == "round") return world.all_reduce(run_a_round_from_a_column(keys));
            if (use == "slots") return world.all_reduce(put_slots_into_a_column(keys));
            if (use == "sent") return world.all_reduce(keep_the_slots_of_a_send(keys));
            if (use == "retain") return world.all_reduce(retain_by_a_column(keys));
            return world.all_reduce(use == "find" ? find_in_threads(keys) : add_from_a_column(keys, use == "send"));
        });
        if (use == "tape") errors = world.all_reduce(record_from_a_column(keys));
        if (world.rank() == 0) world.publish(std::to_string(errors));
    });
}
