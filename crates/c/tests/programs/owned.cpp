// Inserts the keys that a rank owns, or with an argument every key. With OWNED set, the table is declared so.

#include <hashferry.hpp>

int main(int count, char**) {
    return hf::run("owned", [&](hf::World& world) {
        std::vector<uint64_t> keys;
        for (uint64_t key = 0; key < 30; key++)
            if (count > 1 || world.owns(hf::mixing_hash(key))) keys.push_back(key);
        hf::Keys nodes = std::getenv("OWNED") ? hf::Keys(world, "nodes", hf::owned) : hf::Keys(world, "nodes");
        world.once([&] { nodes.insert(keys); });
        world.checkpoint();
        const size_t total = world.once([&] { return world.all_reduce(nodes.size()); });
        if (world.rank() == 0) world.publish(std::to_string(total));
    });
}
