// Saves the type that its argument names. EDITED changes what the bytes of each mean, and no text in its HF_MEMBERS.
#include <hashferry.hpp>

#ifdef EDITED
#define SWAPPED(one, other) other, one
using Real = int64_t;
#else
#define SWAPPED(one, other) one, other
using Real = double;
#endif

struct Bounds {
    HF_MEMBERS(double SWAPPED(low, high);)
};

struct WithinClass {
    HF_MEMBERS(Bounds range = {};)

    WithinClass() {}
};

struct AliasInClass {
    HF_MEMBERS(Real weight = 0;)

    AliasInClass() {}
};

struct BaseOfClass : Bounds {
    BaseOfClass() : Bounds() {}

    HF_MEMBERS(uint64_t step = 0;)
};

struct AfterLongArray {
    HF_MEMBERS(double history[40]; Bounds range;)
};

enum class Phase { SWAPPED(warm, cold) };

int main(int, char** arguments) {
    return hf::run("nested", [&](hf::World& world) {
        const std::string way = arguments[1];
        if (way == "within a class") world.once([] { return WithinClass(); });
        if (way == "alias in a class") world.once([] { return AliasInClass(); });
        if (way == "base of a class") world.once([] { return BaseOfClass(); });
        if (way == "after a long array") world.once([] { return AfterLongArray(); });
        if (way == "enum") world.once([] { return Phase::warm; });
        world.checkpoint();
    });
}
