// Saves the type that its argument names. EDITED changes what the bytes of each mean, and no text in its HF_MEMBERS.
#include <hashferry.hpp>

#ifdef EDITED
#define SWAPPED(one, other) other, one
using Real = int64_t;
constexpr int HEADS = 2, TAILS = 1;
#else
#define SWAPPED(one, other) one, other
using Real = double;
constexpr int HEADS = 1, TAILS = 2;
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

struct AfterLongArray {
    HF_MEMBERS(double history[40]; Bounds range;)
    HF_TYPES(Bounds)
};

struct Large {
    HF_MEMBERS(double history[9000]; Real weight;)
    HF_TYPES(Real)
};

enum class Phase { SWAPPED(warm, cold) };
HF_ENUM(Phase, warm, cold);

struct Tosses {
    HF_MEMBERS(double heads[HEADS], tails[TAILS];)
    HF_LENGTHS(HEADS, TAILS)
};

struct Widths {
    HF_MEMBERS(unsigned heads : HEADS, tails : TAILS;)
    HF_LENGTHS(HEADS, TAILS)
};

union Either {
    HF_MEMBERS(char letter; Bounds range;)
};

struct Low {
    double low;
};

struct High {
    double high;
};

struct LikeBases : SWAPPED(Low, High) {
    HF_MEMBERS(uint64_t step;)
};

// No edit of these could be seen.

struct BaseOfClass : Bounds {
    BaseOfClass() : Bounds() {}

    HF_MEMBERS(uint64_t step = 0;)
};

struct MemberOutside {
    HF_MEMBERS(double weight; char stage;)
    char in_its_padding;
};

struct UnlistedType {
    HF_MEMBERS(double history[40]; Bounds range;)
};

struct UnlistedInUnion {
    HF_MEMBERS(union {
        char letter;
        Bounds range;
    };)
};

struct UnlistedLength {
    HF_MEMBERS(double heads[HEADS], tails[TAILS];)
    HF_LENGTHS(HEADS)
};

enum class UnlistedEnum { warm, cold };

union BareUnion {
    char letter;
    Bounds range;
};

struct BareBits {
    uint8_t heads : 3;
    int8_t tails : 5;
    double weight;
};

// These need nothing more.

enum Empty : uint64_t {};
HF_ENUM(Empty);

struct Sound {
    HF_MEMBERS(enum class Kind : uint8_t{one, other}; Kind kind = Kind::one; std::byte flags[2] = {}; Empty id{};
               long double sum = 0; std::array<Real, HEADS + TAILS> all = {};)

    Sound() {}
};

struct LongAndSound {
    HF_MEMBERS(
        alignas(16) double history[4 * 10] = {1, 2}; std::uint64_t step{0}, last; union {
            int count;
            float weight;
        };)
};

struct Mixed {
    char stage;
    Phase phase;
    long double sum;
    std::optional<double> best;
};

template <class... Types>
static void save(hf::World& world) {
    (world.once([] { return Types(); }), ...);
}

int main(int, char** arguments) {
    return hf::run("nested", [&](hf::World& world) {
        const std::string way = arguments[1];
        if (way == "within a class") save<WithinClass>(world);
        if (way == "alias in a class") save<AliasInClass>(world);
        if (way == "after a long array") save<AfterLongArray>(world);
        if (way == "large") save<Large>(world);
        if (way == "enum") save<Phase>(world);
        if (way == "lengths") save<Tosses>(world);
        if (way == "widths") save<Widths>(world);
        if (way == "union") save<Either>(world);
        if (way == "like bases") save<LikeBases>(world);
        if (way == "like choices") save<std::variant<SWAPPED(Low, High)>>(world);
        if (way == "base of a class") save<BaseOfClass>(world);
        if (way == "member outside") save<MemberOutside>(world);
        if (way == "unlisted type") save<UnlistedType>(world);
        if (way == "unlisted in a union") save<UnlistedInUnion>(world);
        if (way == "unlisted length") save<UnlistedLength>(world);
        if (way == "unlisted enum") save<UnlistedEnum>(world);
        if (way == "bare union") save<BareUnion>(world);
        if (way == "bare bits") save<BareBits>(world);
        if (way == "sound") save<Sound, LongAndSound, Mixed>(world);
        world.checkpoint();
    });
}
