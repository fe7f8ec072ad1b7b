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

struct Either {
    HF_MEMBERS(union {
        char letter;
        Bounds range;
    };)
    HF_TYPES(Bounds)
};

using Grid = double[HEADS][TAILS];

struct AliasOfArray {
    HF_MEMBERS(Grid grid;)
    HF_TYPES(Grid)
};

struct Aligned {
    HF_MEMBERS(char stage; alignas(2 * HEADS) char flag; double weight;)
    HF_LENGTHS(2 * HEADS)
};

struct alignas(2 * HEADS) Letters {
    HF_MEMBERS(char all[4];)
};

struct HoldsAligned {
    HF_MEMBERS(char stage; Letters letters; double weight;)
    HF_TYPES(Letters)
};

struct EnumInClass {
    enum Side { heads = HEADS, tails = TAILS };
    HF_MEMBERS(Side side = heads;)

    EnumInClass() {}
};
HF_ENUM(EnumInClass::Side, heads, tails);

struct Theirs {
    double SWAPPED(low, high);
};

HF_MEMBERS_OF(Theirs, low, high);

struct TheirBase {
    Real SWAPPED(first, second);
};

class TheirClass : public TheirBase {
    char stage_ = 0;
    double history_[2] = {};
};

HF_MEMBERS_OF(TheirClass, first, second, stage_, history_);

struct PartlyListed {
    double low, high;
};

HF_MEMBERS_OF(PartlyListed, low);

// It keeps the text that it had before a harmless edit.
struct Renamed {
    HF_MEMBERS(double SWAPPED(mass, charge);)
};

template <>
inline constexpr hf::Edit hf::edited<Renamed> = {.was = "weight", .is = "mass"};

struct Unnamed {
    double low;
    float high;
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

union OutsideUnion {
    HF_MEMBERS(double weight;)
    Real other;
};

// Neither compiler shows the padding of these, and clang does not show that of an optional.
struct OutsideLarge {
    HF_MEMBERS(double history[9000]; char stage;)
    char in_its_padding;
};

struct BeforeLargeClass {
    char in_its_padding;
    HF_MEMBERS(char stage; double history[9000];)

    BeforeLargeClass() : in_its_padding(), stage(), history() {}
};

struct Letter {
    HF_MEMBERS(char code;)

    explicit Letter(char of) : code(of) {}
};

struct OutsideWithoutDefault {
    HF_MEMBERS(double history[9000]; char stage;)
    Letter in_its_padding{'a'};
};

struct OutsideOptional {
    HF_MEMBERS(std::optional<double> best; char stage;)
    char in_its_padding;
};

struct OutsideConstant {
    HF_MEMBERS(enum Side{heads = HEADS, tails = TAILS}; Side side = heads;)

    OutsideConstant() {}
};

struct OutsideConstantInLong {
    HF_MEMBERS(double history[40]; enum {heads = HEADS, tails = TAILS} side;)
};

struct UnlistedAlias {
    HF_MEMBERS(Grid grid;)
};

struct UnlistedAfterKeyword {
    HF_MEMBERS(double history[40]; struct Bounds range{};)
};

struct UnlistedAlignment {
    HF_MEMBERS(char stage; alignas(2 * HEADS) char flag; double weight;)
};

struct BareAlignment {
    int8_t stage;
    alignas(2 * HEADS) uint8_t flag;
    double weight;
};

struct BareOptional {
#ifdef EDITED
    int64_t count;
    std::optional<double> best;
#else
    std::optional<int64_t> count;
    double best;
#endif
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
    HF_MEMBERS(enum class Kind : uint8_t{one = 'a', other = one + 1}; Kind kind = Kind::one; std::byte flags{};
               Empty id{}; std::array<Real, HEADS + TAILS> all = {};)

    constexpr Sound() {}
};

struct LongAndSound {
    HF_MEMBERS(
        alignas(16) double history[4 * 10] = {1, 2}; std::uint64_t step{0}, last; union {
            int count;
            float weight;
        };)
};

struct Mixed {
    HF_MEMBERS(char stage; Phase phase; double sum;)
};

struct Extended {
    HF_MEMBERS(char stage; long double sum;)
};

struct ClassWithBytes {
    HF_MEMBERS(std::byte flags[2] = {}; long double sum = 0;)

    constexpr ClassWithBytes() {}
};

// What the refusal of a class like BeforeLargeClass asks for.
struct LargeData {
    HF_MEMBERS(char stage; double history[9000]; char flag;)
};

struct LargeClass {
    HF_MEMBERS(LargeData data = {};)
    HF_TYPES(LargeData)

    LargeClass() {}
};

// Under clang, only a constexpr constructor lets its padding show.
struct PaddedClass {
    HF_MEMBERS(char stage = 0; double weight = 0;)

    constexpr PaddedClass() {}
};

// As a folder of an earlier release may hold one.
union OldUnion {
    char letter;
    double weight;
};

HF_MEMBERS_OF(OldUnion, letter, weight);

union [[gnu::packed]] PackedUnion {
    int count, other_count;
    char letters[5];
};

HF_MEMBERS_OF(PackedUnion, letters, count, other_count);

union PartlyListedUnion {
    double weight;
    Theirs bounds;
    Real other_weight;
    Theirs other_bounds;
};

HF_MEMBERS_OF(PartlyListedUnion, weight, bounds, other_weight);

// The compiler compares no union whose members differ in their access.
union PartlyPrivateUnion {
    double weights[2];

private:
    Theirs bounds_;
};

HF_MEMBERS_OF(PartlyPrivateUnion, weights);

struct WithOptional : Low {
    HF_MEMBERS(std::optional<double> best; char stage;)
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
        if (way == "alias of an array") save<AliasOfArray>(world);
        if (way == "array of arrays") save<std::array<std::array<double, HEADS>, TAILS>>(world);
        if (way == "aligned member") save<Aligned>(world);
        if (way == "aligned type") save<HoldsAligned>(world);
        if (way == "enum in a class") save<EnumInClass>(world);
        if (way == "listed") save<Theirs>(world);
        if (way == "listed base") save<TheirClass>(world);
        if (way == "partly listed") save<PartlyListed>(world);
        if (way == "partly listed union") save<PartlyListedUnion>(world);
        if (way == "partly private union") save<PartlyPrivateUnion>(world);
        if (way == "renamed") save<Renamed>(world);
        if (way == "no text") save<Unnamed>(world);
        if (way == "like bases") save<LikeBases>(world);
        if (way == "like choices") save<std::variant<SWAPPED(Low, High)>>(world);
        if (way == "base of a class") save<BaseOfClass>(world);
        if (way == "member outside") save<MemberOutside>(world);
        if (way == "outside in a union") save<OutsideUnion>(world);
        if (way == "outside in a large struct") save<OutsideLarge>(world);
        if (way == "outside in a large class") save<BeforeLargeClass>(world);
        if (way == "outside with no default") save<OutsideWithoutDefault>(world);
        if (way == "outside by an optional") save<OutsideOptional>(world);
        if (way == "outside constant") save<OutsideConstant>(world);
        if (way == "outside constant in a long struct") save<OutsideConstantInLong>(world);
        if (way == "unlisted alias") save<UnlistedAlias>(world);
        if (way == "unlisted after a keyword") save<UnlistedAfterKeyword>(world);
        if (way == "unlisted alignment") save<UnlistedAlignment>(world);
        if (way == "bare optional") save<BareOptional>(world);
        if (way == "bare alignment") save<BareAlignment>(world);
        if (way == "unlisted type") save<UnlistedType>(world);
        if (way == "unlisted in a union") save<UnlistedInUnion>(world);
        if (way == "unlisted length") save<UnlistedLength>(world);
        if (way == "unlisted enum") save<UnlistedEnum>(world);
        if (way == "bare union") save<BareUnion>(world);
        if (way == "bare bits") save<BareBits>(world);
        if (way == "sound") save<Sound, LongAndSound, Mixed, LargeClass, PaddedClass, OldUnion, WithOptional>(world);
        if (way == "sound") save<Extended, ClassWithBytes, PackedUnion>(world);
        world.checkpoint();
    });
}
