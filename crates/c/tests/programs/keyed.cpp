// Has safe points of its own, and a title that each launch replaces. With an argument, it publishes that without a key.

#include <hashferry.hpp>

int main(int count, char**) {
    return hf::run("keyed", [&](hf::World& world) {
        if (world.rank() == 0) {
            if (count > 1) world.publish("title");
            world.publish_as("title", world.is_resumed() ? "resumed" : "new");
            if (!world.is_resumed()) hf::check(hf_publish_as(world.get(), "mesh", "3 cells", 7));
        }
        hf::check(hf_commit(world.get(), nullptr, 0, nullptr, nullptr));
    });
}
