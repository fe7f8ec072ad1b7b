// The solver of solver.hpp on sparse MPI. A build finds its senders by NBX, and a replay has one message for each
// partner. It saves nothing.
#include <mpi.h>

#include <map>

#include "solver.hpp"

class OnMpi {
public:
    OnMpi() { MPI_Comm_rank(MPI_COMM_WORLD, &rank_), MPI_Comm_size(MPI_COMM_WORLD, &size_); }

    uint32_t rank() const { return rank_; }
    uint32_t size() const { return size_; }

    double sum(double value) {
        MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
        return value;
    }

    void add_layer(const std::vector<uint32_t>& sources, const std::vector<uint64_t>& targets, auto&& slot_of) {
        std::vector<int> ends(size_ + 1);
        for (uint64_t key : targets) ends[owner_of(key, size_) + 1]++;
        std::partial_sum(ends.begin(), ends.end(), ends.begin());
        auto& [from, to] = layers_.emplace_back();
        std::vector<uint64_t> keys(targets.size());
        from.slots.resize(targets.size());
        for (size_t at = 0; at < targets.size(); at++) {
            const int place = ends[owner_of(targets[at], size_)]++;
            keys[place] = targets[at], from.slots[place] = sources[at];
        }
        for (int owner = 0, start = 0; owner < size_; start = ends[owner++])
            if (ends[owner] > start) from.lanes.push_back({owner, start, ends[owner] - start});
        for (const auto& [sender, arrived] : deliver(from.lanes, keys)) {
            to.lanes.push_back({sender, int(to.slots.size()), int(arrived.size())});
            for (uint64_t key : arrived) to.slots.push_back(slot_of(key));
        }
    }

    void replay(size_t layer, bool is_forward, auto&& read, auto&& add) {
        const Side& from = is_forward ? layers_[layer].first : layers_[layer].second;
        const Side& to = is_forward ? layers_[layer].second : layers_[layer].first;
        out_.resize(std::max(out_.size(), from.slots.size())), in_.resize(std::max(in_.size(), to.slots.size()));
        for (size_t at = 0; at < from.slots.size(); at++) out_[at] = read(from.slots[at]);
        open_.clear();
        int staying = 0;
        for (const auto& [partner, start, count] : to.lanes)
            if (partner == rank_) staying = start;
            else MPI_Irecv(&in_[start], count, MPI_DOUBLE, partner, REPLAY, MPI_COMM_WORLD, &open_.emplace_back());
        for (const auto& [partner, start, count] : from.lanes)
            if (partner == rank_) std::copy_n(&out_[start], count, &in_[staying]);
            else MPI_Isend(&out_[start], count, MPI_DOUBLE, partner, REPLAY, MPI_COMM_WORLD, &open_.emplace_back());
        MPI_Waitall(open_.size(), open_.data(), MPI_STATUSES_IGNORE);
        for (size_t at = 0; at < to.slots.size(); at++) add(to.slots[at], in_[at]);
    }

    void safe_point(std::vector<double>&) {}

private:
    // Builds use the two tags before it in turn, since a rank may be one layer ahead.
    static constexpr int REPLAY = 2;

    struct Lane {
        int partner, start, count;
    };
    struct Side {
        std::vector<Lane> lanes;
        std::vector<uint32_t> slots;
    };

    // Returns the keys that come, by their senders.
    std::map<int, std::vector<uint64_t>> deliver(const std::vector<Lane>& lanes, const std::vector<uint64_t>& keys) {
        std::map<int, std::vector<uint64_t>> arrived;
        const int tag = layers_.size() % 2;
        open_.clear();
        for (const auto& [partner, start, count] : lanes)
            if (partner == rank_) arrived[rank_].assign(&keys[start], &keys[start] + count);
            else MPI_Issend(&keys[start], count, MPI_UINT64_T, partner, tag, MPI_COMM_WORLD, &open_.emplace_back());
        MPI_Request barrier;
        for (int are_sent = 0, is_over = 0; !is_over;) {
            int has_come = 0, count = 0;
            MPI_Status status;
            MPI_Iprobe(MPI_ANY_SOURCE, tag, MPI_COMM_WORLD, &has_come, &status);
            if (has_come) {
                MPI_Get_count(&status, MPI_UINT64_T, &count);
                std::vector<uint64_t>& room = arrived[status.MPI_SOURCE];
                room.resize(count);
                MPI_Recv(room.data(), count, MPI_UINT64_T, status.MPI_SOURCE, tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            } else if (are_sent) {
                MPI_Test(&barrier, &is_over, MPI_STATUS_IGNORE);
            } else {
                MPI_Testall(open_.size(), open_.data(), &are_sent, MPI_STATUSES_IGNORE);
                if (are_sent) MPI_Ibarrier(MPI_COMM_WORLD, &barrier);
            }
        }
        return arrived;
    }

    int rank_ = 0, size_ = 0;
    // The sources' side and the targets'.
    std::vector<std::pair<Side, Side>> layers_;
    std::vector<double> out_, in_;
    std::vector<MPI_Request> open_;
};

int main(int count, char** words) {
    MPI_Init(&count, &words);
    OnMpi network;
    const std::string result = solve(Problem(count, words), network);
    if (network.rank() == 0) std::puts(result.c_str());
    MPI_Finalize();
}
