// Sends structs whose padding differs in each process. Rank 0 is killed once, after commits that could be journals.

#include <signal.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <hashferry.hpp>

struct Payment {
    uint32_t account;
    double amount;
};

struct Dense {
    uint64_t account;
    double amount;
};

int main() {
    return hf::run("padded", [](hf::World& world) {
        if (!hf::detail::may_have_padding<Payment>() || hf::detail::may_have_padding<uint64_t>()) std::abort();
#if __has_builtin(__builtin_clear_padding)
        if (hf::detail::may_have_padding<Dense>()) std::abort();
#endif
        // It is large, so that a journal is the cheaper way to commit.
        hf::Variable<std::array<double, 20000>> totals(world, "totals", hf::own);
        world.steps(20, [&](uint64_t step) {
            Payment payments[1];
            std::memset(payments, getpid(), sizeof payments);
            payments[0].account = 7, payments[0].amount = step;
            const std::vector<uint32_t> hashes{world.rank() == 0 ? UINT32_MAX : 0};
            world.open_round(hf::fixed(hashes, payments), hf::Combine::no, [&](auto arrived) {
                for (double& total : *totals) total += arrived[0].amount;
            });
            if (step == 3 && !world.is_resumed()) world.barrier(), sleep(1);
            if (step == 4 && !world.is_resumed() && world.rank() == 0) raise(SIGKILL);
        });
        const double total = world.once([&] { return (*totals)[0]; });
        if (world.rank() == 0) std::printf("%g\n", total);
    });
}
