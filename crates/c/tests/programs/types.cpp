// Values whose types the header could mistake. With EDIT in the environment, it acts as an edited program would.
#include <sys/wait.h>
#include <unistd.h>

#include <hashferry.hpp>
#include <variant>

static void expect(bool holds, const char* what) {
    if (!holds) throw std::runtime_error(what);
}

// Its unused bytes differ between the ranks.
template <class T>
static T stained(hf::World& world, const T& first, auto&& change) {
    T value = first;
    change(value);
    static_cast<volatile unsigned char*>(static_cast<void*>(&value))[7] = uint8_t(1 + world.rank());
    return value;
}

template <size_t COUNT>
struct alignas(128) Wide {
    HF_MEMBERS(double values[COUNT] = {};)
    HF_LENGTHS(COUNT)

    Wide() {
        const volatile auto address = reinterpret_cast<uintptr_t>(this);
        expect(address % 128 == 0, "a result is misaligned");
    }
};

static void check_values(hf::World& world) {
    const int8_t spin = world.rank() == 0 ? -1 : 1;
    expect(world.all_reduce(spin, hf::Operation::min) == -1, "a signed byte is reduced as unsigned");

    using Root = std::optional<double>;
    using Either = std::variant<int32_t, double>;
    const auto none = [&] { return stained(world, Root(1), [](Root& root) { root.reset(); }); };
    expect(!world.once(none), "an empty result is lost");
    expect(world.once([&] { return std::vector{Root(2), none()}; }) == std::vector{Root(2), Root()}, "a list is lost");
    const Either either = world.once([&] { return stained(world, Either(1.0), [](Either& value) { value = 5; }); });
    expect(either == Either(5), "a variant is lost");
    hf::Variable<Root> best(world, "best", hf::shared, none());
    world.steps(3, [&](uint64_t step) { *best = step == 1 ? none() : Root(step); });
    expect(world.once([&] { return *best; }) == 2, "a variable is lost");

    world.once([] { return Wide<16>(); }), world.once([] { return Wide<32>(); }), world.once([] { return Wide<48>(); });
}

static void fork_a_child(hf::World& world) {
    if (fork() == 0) _exit(hf_finish(world.get()) != HF_ERROR_USAGE);
    int status = 1;
    expect(wait(&status) > 0 && status == 0, "a forked child has acted for its rank");
}

// None of these moves is one that a resumed run would miss.
static void move_handles(hf::World& world) {
    hf::Keys keys(world, "keys");
    hf::Column<double> first(keys, "first"), second(keys, "second"), one(keys), other(keys);
    std::vector<hf::Column<double>> more;
    more.emplace_back(keys, "third");
    std::swap(first, second);
    world.once([&] { std::swap(first, second), std::swap(first, second), std::swap(one, other), more.reserve(100); });
}

template <class T>
struct Tally {
    HF_MEMBERS(T hits; uint32_t misses, ties;)
};

template <class T>
struct Mixed {
    HF_MEMBERS(std::optional<double> best; union {
        int count;
        float weight;
    };
               T hits;)
    HF_TYPES(std::optional<double>, T)
};

struct Renamed {
    HF_MEMBERS(uint64_t found; uint32_t misses, ties;)
};

template <>
inline constexpr hf::Edit hf::edited<Renamed> = {.was = "T hits", .is = "uint64_t found"};

struct Bounds {
    HF_MEMBERS(double low, high;)
};

struct Swapped {
    HF_MEMBERS(double high, low;)
};

struct Bare {
    double low, high;
};

struct Derived : Bounds {
    int first, last;
};

template <class T>
struct Search {
    HF_MEMBERS(uint64_t step; std::optional<T> range;)
};

int main() {
    return hf::run("types", [](hf::World& world) {
        const std::string edit = std::getenv("EDIT") ? std::getenv("EDIT") : "";
        check_values(world), move_handles(world), fork_a_child(world);
        const auto declare = [&]<class T>(std::type_identity<T>, auto&&... arguments) -> std::shared_ptr<void> {
            return std::make_shared<T>(arguments...);
        };
        const auto variable = [&]<class T>(const char* name, T) {
            return declare(std::type_identity<hf::Variable<T>>(), world, name, hf::shared);
        };
        const auto tally = edit == "member"   ? variable("tally", Tally<double>())
                           : edit == "rename" ? variable("tally", Renamed())
                                              : variable("tally", Tally<uint64_t>());
        const auto mixed = edit == "later" ? variable("mixed", Mixed<double>()) : variable("mixed", Mixed<int64_t>());
        const auto search = edit == "swapped"   ? variable("search", Search<Swapped>())
                            : edit == "bare"    ? variable("search", Search<Bare>())
                            : edit == "derived" ? variable("search", Derived())
                                                : variable("search", Search<Bounds>());
        if (edit == "swapped result") world.once([] { return Swapped(); });
        else world.once([] { return Bounds(); });
        const auto byte = edit == "sign" ? variable("byte", int8_t()) : variable("byte", uint8_t());
        const auto array = edit == "width"
                               ? declare(std::type_identity<hf::Array<std::complex<double>>>(), world, "array")
                               : declare(std::type_identity<hf::Array<double>>(), world, "array");
        const hf::LinearHash hash(1, edit == "seed");
        hf::Keys keys(world, "keys", 1, &hash);
        world.once([&] { keys.insert_own(std::vector<uint64_t>{1, 2, 4, 8, 16, 32, 64, 128}); });
        if (edit == "result") world.once([] { return 1.0; });
        else world.once([] { return uint64_t(1); });
        world.checkpoint();
    });
}
