// Each rank has an empty optional that once held another value, in a member that the header cannot see.

#include <hashferry.hpp>

class Limit {
public:
    void set(double most) { most_ = most; }
    void lift() { most_.reset(); }

private:
    std::optional<double> most_;
};

HF_MEMBERS_OF(Limit, most_);

int main() {
    return hf::run("private optional", [](hf::World& world) {
        hf::Variable<Limit> limit(world, "limit", hf::shared);
        world.once([&] {
            (*limit).set(world.rank() + 0.1);
            (*limit).lift();
        });
        world.checkpoint();
    });
}
