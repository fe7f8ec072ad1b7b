// Equal values whose unused bytes differ on each rank, as results, shared variables, keys and records.

#include <cstring>
#include <hashferry.hpp>

#include "expect.h"

struct Payment {
    HF_MEMBERS(uint32_t account; double amount;)
};

// By itself, the built-in of g++ 12 clears the fields that follow such an array.
struct Ledger {
    HF_MEMBERS(char kind; Payment payments[9]; char flag; double total;)
    HF_TYPES(Payment)
};

struct Limit {
    HF_MEMBERS(std::optional<double> most; char unit;)
};

// Looking at a struct must not run its initializers.
static char searches = 0;

struct Long {
    HF_MEMBERS(char letters[40]; char stage = ++searches;)
};

// Its first member lies in the padding of its base.
struct Search : Limit {
    HF_MEMBERS(char stage = ++searches; std::variant<char, double> best;)
};

static void fill(Ledger& ledger, int stray) {
    std::memset(&ledger, stray, sizeof ledger);
    ledger.kind = 1, ledger.flag = 2, ledger.total = 0.1;
    for (Payment& payment : ledger.payments) payment.account = 7, payment.amount = 0.3;
}

static bool is_whole(const Ledger& ledger) {
    const auto is_paid = [](const Payment& payment) { return payment.account == 7 && payment.amount == 0.3; };
    return ledger.kind == 1 && ledger.flag == 2 && ledger.total == 0.1 && std::ranges::all_of(ledger.payments, is_paid);
}

[[maybe_unused]] static void fill(Search& search, int stray) {
    search.most = stray + 0.1, search.best = stray + 0.1;
    search.most.reset(), search.best = 'b', search.unit = 'u', search.stage = 's';
}

[[maybe_unused]] static bool is_whole(const Search& search) {
    return !search.most && std::get<char>(search.best) == 'b' && search.unit == 'u' && search.stage == 's';
}

template <class T>
static void use(hf::World& world) {
    std::vector<T> values(2);
    for (int at = 0; at < 2; at++) fill(values[at], int(2 * world.rank()) + at + 1);
    const std::vector<uint32_t> hashes{hf::mixing_hash(std::span(&values[0], 1)),
                                       hf::mixing_hash(std::span(&values[1], 1))};
    hf::Variable<T> shared(world, "shared", hf::shared, values[0]);
    EXPECT(is_whole(world.once([&] { return *shared = values[1]; })));
    EXPECT(is_whole(world.once([&] { return values; })[1]));
    world.once([&] {
        const auto receive = [](std::span<const T> arrived) {
            for (const T& value : arrived) EXPECT(is_whole(value));
        };
        const size_t arrived = world.open_round(hf::fixed(hashes, values), hf::Combine::equal, receive).arrived();
        EXPECT(hashes[0] == hashes[1] && arrived <= world.size() && is_whole(*shared));
    });
    world.checkpoint();
}

int main() {
    return hf::run("unused bytes", [](hf::World& world) {
        use<Ledger>(world);
        const hf::Array<Long> longs(world, "longs");
        EXPECT(hf::detail::has_unused_bytes<Search>() && searches == 0);
        if constexpr (hf::detail::HasKnownPadding<Search>) use<Search>(world);
    });
}
