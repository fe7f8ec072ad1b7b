// The solver of dense.cpp on hashferry. It keeps its key index, its owner function and its arrays, and gains commits.
//
//     hashferry run -n 4 --dir DIR -- ./walks KEYS LAYERS SWEEPS
//     mpirun -n 4 hashferry watch ./walks-mpi KEYS LAYERS SWEEPS [DIR]

#include <hashferry.h>
#ifdef WITH_MPI
#include <mpi.h>
#endif

#include <array>

#include "problem.hpp"

static void check(hf_world* world, hf_status status) {
    if (status == HF_OK) return;
    // With a world, the agents say it once for all ranks.
    if (world) hf_fail(world, status, nullptr);
    else std::fprintf(stderr, "walks: %s\n", hf_error_message());
    std::exit(1);
}

// A commit keeps this text, and so refuses a program in which it was edited.
HF_TYPE(Progress, struct { uint64_t layers, sweeps, walks; });

// All that the solver needs to carry on. The library keeps the layers.
struct State {
    KeyIndex index;
    Progress done{};

    std::array<hf_region, 2> regions() const {
        return {{{"keys", index.keys.data(), index.keys.size() * sizeof(uint64_t), HF_ARRAY_OF(HF_U64)},
                 {"done", &done, sizeof done, HF_REWRITTEN}}};
    }

    void restore(hf_world* world) {
        uint64_t bytes;
        check(world, hf_saved_bytes(world, "keys", &bytes));
        index.keys.resize(bytes / sizeof(uint64_t));
        check(world, hf_restore_array(world, "keys", HF_U64, 0, index.keys.data(), index.keys.size()));
        check(world, hf_restore(world, "done", 0, &done, sizeof done));
    }
};

static void build_layer(hf_world* world, const Problem& problem, uint64_t number, KeyIndex& index) {
    const uint32_t processes = hf_size(world);
    std::vector<uint32_t> senders, hashes;
    std::vector<uint64_t> destinations;
    for (uint32_t slot = 0; slot < index.keys.size(); slot++) {
        if (!Problem::sends(index.keys[slot], number)) continue;
        senders.push_back(slot);
        destinations.push_back(problem.destination(index.keys[slot], number));
        hashes.push_back(hf_hash_for_rank(Problem::owner(destinations.back(), processes), processes));
    }

    struct Arrivals {
        KeyIndex& index;
        std::vector<uint32_t> slots;
    } arrivals{index, {}};
    auto receive = [](void* context, size_t count, const void* keys, const uint32_t*) noexcept {
        auto& [index, slots] = *static_cast<Arrivals*>(context);
        for (size_t entry = 0; entry < count; entry++)
            slots.push_back(index.find_or_insert(static_cast<const uint64_t*>(keys)[entry]));
        return 0;
    };
    const hf_records records{senders.size(), hashes.data(), destinations.data(), sizeof(uint64_t), HF_FIXED,
                             nullptr,        "key"};
    hf_route* route;
    check(world, hf_open_round(world, &records, false, receive, &arrivals, &route));

    const hf_ends sources{senders.size(), senders.data(), nullptr};
    const hf_ends targets{arrivals.slots.size(), arrivals.slots.data(), nullptr};
    hf_layer layer;  // Handles count up from 1, so there is no need to store it.
    check(world, hf_retain(world, route, &sources, &targets, &layer));
    hf_route_free(route);
}

static void replay(hf_world* world, hf_layer layer, hf_direction direction, std::vector<uint64_t>& counts) {
    check(world, hf_replay(world, layer, direction, HF_U64, 1, counts.data(), counts.data(), counts.size()));
}

// Refuses a job that cannot fit, before any work is done.
static void declare(hf_world* world, const Problem& problem) {
    hf_sizes sizes{};
    sizes.keys = problem.keys;
    sizes.bytes_per_key = 48;  // A key, its buckets and its count, and the old copies while the vectors grow.
    sizes.layers = problem.layers;
    sizes.largest_round = problem.keys / Problem::one_in;
    sizes.entries = sizes.largest_round * problem.layers;
    sizes.record_bytes = sizes.value_bytes = sizeof(uint64_t);
    check(world, hf_declare(world, &sizes, nullptr));
}

static void solve(hf_world* world, const Problem& problem) {
    declare(world, problem);
    check(world, HF_DESCRIBE(world, Progress));
    check(world, hf_name_region(world, "done", "Progress"));
    State state;
    auto& [index, done] = state;
    if (hf_is_resumed(world)) state.restore(world);
    else index.insert_first_keys(problem, hf_rank(world), hf_size(world));

    while (done.layers < problem.layers) {
        build_layer(world, problem, done.layers++, index);
        check(world, hf_safe_point(world, state.regions().data(), 2, nullptr, nullptr));
        if (hf_rank(world) == 0 && done.layers % 500 == 0) std::fprintf(stderr, "%" PRIu64 " layers\n", done.layers);
    }
    while (done.sweeps < problem.sweeps) {
        std::vector<uint64_t> counts = first_counts(index, done.sweeps++);
        for (hf_layer layer = 1; layer <= problem.layers; layer++) replay(world, layer, HF_FORWARD, counts);
        for (hf_layer layer = problem.layers; layer >= 1; layer--) replay(world, layer, HF_BACKWARD, counts);
        done.walks += weighted_sum(index, counts);
        check(world, hf_safe_point(world, state.regions().data(), 2, nullptr, nullptr));
    }
    check(world, hf_commit(world, state.regions().data(), 2, nullptr, nullptr));

    uint64_t sums[] = {index.keys.size(), done.walks}, peak_bytes = peak_rss_bytes();
    check(world, hf_all_reduce(world, HF_SUM, HF_U64, sums, 2));
    check(world, hf_all_reduce(world, HF_MAX, HF_U64, &peak_bytes, 1));
    if (hf_rank(world) == 0) print_answer(sums[0], sums[1], peak_bytes);
}

int main(int argc, char** argv) {
    const Problem problem = Problem::from_arguments(argc, argv);
    hf_world* world;
#ifdef WITH_MPI
    MPI_Init(&argc, &argv);
    int rank, processes;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &processes);
    auto all_gather = [](void*, const void* mine, void* all, size_t bytes) noexcept {
        return MPI_Allgather(mine, int(bytes), MPI_BYTE, all, int(bytes), MPI_BYTE, MPI_COMM_WORLD);
    };
    const hf_peers peers{uint32_t(rank), uint32_t(processes), all_gather, nullptr};
    hf_settings settings{};
    settings.dir = argv[4];
    check(nullptr, hf_join_among(&peers, &settings, &problem, sizeof problem, &world));
#else
    check(nullptr, hf_join(&problem, sizeof problem, &world));
#endif
    solve(world, problem);
    check(nullptr, hf_finish(world));
#ifdef WITH_MPI
    MPI_Finalize();
#endif
}
