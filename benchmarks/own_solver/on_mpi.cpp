// The solver of examples/cpp/own_arrays.hpp on sparse MPI at its best: P is a power of two, so a gate gives a rank one
// partner, and no rank looks for its senders. It saves nothing.
#include <mpi.h>

#include "../../examples/cpp/own_arrays.hpp"

class OnMpi {
public:
    OnMpi() {
        MPI_Comm_rank(MPI_COMM_WORLD, &rank_), MPI_Comm_size(MPI_COMM_WORLD, &size_);
        if (!std::has_single_bit(unsigned(size_))) throw std::invalid_argument("P must be a power of two");
    }

    int rank() const { return rank_; }
    bool owns(uint32_t hash) const { return owner(hash) == rank_; }

    void sum(std::vector<double>& values) {
        MPI_Allreduce(MPI_IN_PLACE, values.data(), values.size(), MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    }

    void pair_up(Key gate, Requests& requests, auto&& answer) {
        const int partner = rank_ ^ owner(owner_hash(gate));
        std::vector<uint32_t> answered;
        std::vector<uint8_t> kept_here;
        for (Key key : trade(requests.partners, partner)) {
            const Answer given = answer(key);
            kept_here.push_back(given.is_kept);
            if (given.is_kept) answered.push_back(2 * given.slot + given.sign);
        }
        requests.keep(trade(kept_here, partner));
        Layer& layer = layers_.emplace_back(partner, requests.slots.size());
        layer.ends.reserve(layer.asking + answered.size());
        for (size_t at = 0; at < layer.asking; at++) layer.ends.push_back(2 * requests.slots[at] + requests.signs[at]);
        layer.ends.insert(layer.ends.end(), answered.begin(), answered.end());
    }

    template <class T>
    void swap(size_t gate, auto&& read, auto&& meanwhile, auto&& take) {
        const auto& [partner, asking, ends] = layers_[gate];
        static std::vector<T> out, in;
        const size_t count = ends.size();
        if (out.size() < count) out.resize(count), in.resize(count);
        // The partner's asking ends come first there, and meet those that answered here.
        for (size_t at = asking; at < count; at++) out[at - asking] = read(ends[at] / 2);
        for (size_t at = 0; at < asking; at++) out[count - asking + at] = read(ends[at] / 2);
        const bool travels = partner != rank_ && count > 0;
        MPI_Request open[2];
        if (travels) {
            MPI_Irecv(in.data(), count * sizeof(T), MPI_BYTE, partner, 0, MPI_COMM_WORLD, &open[0]);
            MPI_Isend(out.data(), count * sizeof(T), MPI_BYTE, partner, 0, MPI_COMM_WORLD, &open[1]);
        }
        meanwhile();
        if (travels) MPI_Waitall(2, open, MPI_STATUSES_IGNORE);
        const T* const arrived = travels ? in.data() : out.data();
        for (size_t at = 0; at < count; at++) take(ends[at] / 2, ends[at] % 2, arrived[at]);
    }

    void safe_point(State&) {}
    void commit(State&) {}
    bool restore(State&) { return false; }

private:
    struct Layer {
        int partner;
        size_t asking;
        // Twice a slot, plus its sign. The ends that asked come first.
        std::vector<uint32_t> ends = {};
    };

    int owner(uint32_t hash) const { return uint64_t(hash) * size_ >> 32; }

    template <class T>
    static std::vector<T> trade(const std::vector<T>& sent, int partner) {
        MPI_Request sending;
        MPI_Status status;
        int bytes = 0;
        MPI_Isend(sent.data(), sent.size() * sizeof(T), MPI_BYTE, partner, 0, MPI_COMM_WORLD, &sending);
        MPI_Probe(partner, 0, MPI_COMM_WORLD, &status);
        MPI_Get_count(&status, MPI_BYTE, &bytes);
        std::vector<T> arrived(bytes / sizeof(T));
        MPI_Recv(arrived.data(), bytes, MPI_BYTE, partner, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Wait(&sending, MPI_STATUS_IGNORE);
        return arrived;
    }

    int rank_ = 0, size_ = 0;
    std::vector<Layer> layers_;
};

int main(int count, char** arguments) {
    MPI_Init(&count, &arguments);
    const Problem problem(count, arguments);
    OnMpi network;
    const std::string result = Solver(problem, network).run();
    if (network.rank() == 0) std::puts(result.c_str());
    MPI_Finalize();
}
