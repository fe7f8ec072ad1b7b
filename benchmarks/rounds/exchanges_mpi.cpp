// `exchanges_mpi MEASURE...` times the measures of exchanges.rs, as a solver on MPI would write them.
#include <mpi.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstdio>
#include <numeric>
#include <string>
#include <vector>

namespace {

constexpr size_t batches = 7;
constexpr size_t cycle_entries = 49152;
int rank, size;

// The seconds of one step in the median batch.
template <class Step>
double time_of(size_t repeats, Step step) {
    step();
    std::array<double, batches> seconds;
    for (double& batch : seconds) {
        MPI_Barrier(MPI_COMM_WORLD);
        const double start = MPI_Wtime();
        for (size_t done = 0; done < repeats; done++) step();
        MPI_Barrier(MPI_COMM_WORLD);
        batch = (MPI_Wtime() - start) / repeats;
    }
    std::sort(seconds.begin(), seconds.end());
    return seconds[batches / 2];
}

double replay(bool is_uneven, size_t kib) {
    const auto weight = [&](size_t owner) { return is_uneven ? 1000000 / (owner + 1) : 1; };
    const size_t cycle = std::min(cycle_entries, kib * 128);
    size_t total = 0;
    for (int owner = 0; owner < size; owner++) total += weight(owner);
    std::vector<size_t> starts{0};
    for (int owner = 0; owner < size; owner++)
        starts.push_back(starts.back() + cycle * weight(owner) / total * (kib * 128 / cycle));

    const size_t sent = starts.back(), lane = starts[rank + 1] - starts[rank], arrived = lane * size;
    std::vector<uint64_t> values(sent, rank + 1), outgoing(sent), incoming(arrived), sums(arrived);
    std::vector<uint32_t> sources(sent), targets(arrived);
    std::iota(sources.begin(), sources.end(), 0);
    std::iota(targets.begin(), targets.end(), 0);
    std::vector<MPI_Request> requests(2 * (size - 1));
    uint64_t replays = 0;
    const size_t repeats = std::max<size_t>(4, 30000 * 16 / std::max(size, 16) / std::max<size_t>(kib, 16));
    const double seconds = time_of(repeats, [&] {
        for (size_t entry = 0; entry < sent; entry++) outgoing[entry] = values[sources[entry]];
        for (int step = 1; step < size; step++) {
            const int from = (rank + size - step) % size, to = (rank + step) % size;
            MPI_Irecv(&incoming[from * lane], lane, MPI_UINT64_T, from, 0, MPI_COMM_WORLD, &requests[2 * step - 2]);
            MPI_Isend(&outgoing[starts[to]], starts[to + 1] - starts[to], MPI_UINT64_T, to, 0, MPI_COMM_WORLD,
                      &requests[2 * step - 1]);
        }
        std::copy_n(&outgoing[starts[rank]], lane, &incoming[rank * lane]);
        MPI_Waitall(requests.size(), requests.data(), MPI_STATUSES_IGNORE);
        for (size_t entry = 0; entry < arrived; entry++) sums[targets[entry]] += incoming[entry];
        replays++;
    });
    for (size_t entry = 0; entry < arrived; entry++)
        if (sums[entry] != (entry / lane + 1) * replays) MPI_Abort(MPI_COMM_WORLD, 1);
    return seconds;
}

// Zero for a measure that has no twin.
double measure(const std::string& name) {
    const size_t few = 32000 / std::max(size, 16);
    std::vector<int> counts(size), heard(size);
    uint64_t sum = 1;
    size_t kib;
    if (name == "sum")
        return time_of(few, [&] { MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD); });
    if (name == "empty")
        return time_of(few, [&] { MPI_Alltoall(counts.data(), 1, MPI_INT, heard.data(), 1, MPI_INT, MPI_COMM_WORLD); });
    if (std::sscanf(name.c_str(), "replay:even:%zu", &kib) == 1) return replay(false, kib);
    if (std::sscanf(name.c_str(), "replay:uneven:%zu", &kib) == 1) return replay(true, kib);
    return 0;
}

}  // namespace

int main(int count, char** words) {
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    for (int word = 1; word < count; word++) {
        const double seconds = measure(words[word]);
        if (rank == 0 && seconds > 0) std::printf("%s %.2f\n", words[word], seconds * 1e6);
    }
    MPI_Finalize();
}
