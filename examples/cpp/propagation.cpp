// Propagates Pauli strings through a circuit, and gives the value, the gradient and their errors at each point.
// It survives a kill, with no code for that. job_as_text.py writes its input, and --times adds the seconds.
#include <bit>
#include <fstream>
#include <hashferry.hpp>
#include <sstream>

// A qubit has two bits side by side, X and then Z.
constexpr uint64_t X = 0x5555'5555'5555'5555;

// The rules of Pauli strings in the state |0...0>.
struct Paulis {
    static constexpr bool is_bounded = true, keep_only_truncates = true;
    int max_weight;

    // The sign in i G P = ± Q.
    bool is_negative(hf::Words gate, hf::Words key) const {
        const auto ys = [](uint64_t word) { return std::popcount(word & word >> 1 & X); };
        int quarter_turns = 1;
        for (size_t at = 0; at < key.size(); at++) {
            const uint64_t g = gate[at], p = key[at];
            if (g) quarter_turns += ys(g) + ys(p) - ys(g ^ p) + 2 * std::popcount(g >> 1 & p & X);
        }
        return quarter_turns & 2;
    }

    bool keep(hf::Words key) const {
        int weight = 0;
        for (uint64_t word : key) weight += std::popcount((word | word >> 1) & X);
        return (weight <= max_weight) | (worth(key) != 0);
    }

    double worth(hf::Words key) const {
        uint64_t all = 0;
        for (uint64_t word : key) all |= word;
        return (all & X) == 0;
    }
};

template <class T>
T read(std::istream& input) {
    T item;
    if (!(input >> item)) throw hf::Error(HF_ERROR_INPUT, "the job is not as job_as_text.py writes it");
    return item;
}

// Reads a count of factors, and then the factors: "2 Z0 X5".
std::vector<uint64_t> read_string(std::istream& input, size_t words) {
    std::vector<uint64_t> key(words);
    for (int factors = read<int>(input); factors > 0; factors--) {
        const char axis = read<char>(input);
        const size_t qubit = read<size_t>(input);
        key.at(qubit / 32) |= uint64_t(axis == 'X' ? 1 : axis == 'Z' ? 2 : 3) << 2 * (qubit % 32);
    }
    return key;
}

hf::Circuit read_circuit(std::istream& input, size_t words, size_t parameters) {
    hf::Circuit circuit(words, parameters);
    for (int terms = read<int>(input); terms > 0; terms--) {
        const double coefficient = read<double>(input);
        circuit.term(read_string(input, words), coefficient);
    }
    for (int gates = read<int>(input); gates > 0; gates--) {
        hf::Angle angle;
        if (const int parameter = read<int>(input); parameter >= 0) angle.parameter = parameter;
        angle.scale = read<double>(input);
        // A gate acts on the strings that anticommute with it, so its test is its own string with X and Z swapped.
        const std::vector<uint64_t> shift = read_string(input, words);
        std::vector<uint64_t> test = shift;
        for (uint64_t& word : test) word = (word & X) << 1 | (word >> 1 & X);
        circuit.gate(shift, test, angle);
    }
    return circuit;
}

std::ostream& operator<<(std::ostream& output, const std::vector<double>& numbers) {
    output << '[';
    for (size_t at = 0; at < numbers.size(); at++) output << (at ? ", " : "") << numbers[at];
    return output << ']';
}

int main(int count, char** arguments) {
    return hf::run("Pauli propagation", [&](hf::World& world) {
        const bool is_timed = count == 3 && arguments[2] == std::string("--times");
        std::ifstream input(count == 2 + is_timed ? arguments[1] : "");
        if (!input) throw hf::Error(HF_ERROR_INPUT, "usage: propagation JOB.txt [--times], with a readable file");
        const size_t words = (read<size_t>(input) + 31) / 32, parameters = read<size_t>(input);
        const Paulis paulis{.max_weight = read<int>(input)};
        const double least = read<double>(input);
        std::vector points(read<size_t>(input), std::vector<double>(parameters));
        for (auto& point : points)
            for (double& number : point) number = read<double>(input);

        hf::Propagator propagator(world, read_circuit(input, words, parameters), paulis, points.at(0),
                                  least < 0 ? std::nullopt : std::optional(least));
        const std::vector<hf::Evaluation> evaluations = propagator.evaluate_all(points);
        const hf_summary build = propagator.summary();
        propagator.finish();

        std::ostringstream result;
        result.precision(17);
        result << R"({"terms": )" << build.terms << R"(, "pairs": )" << build.pairs << R"(, "evaluations": [)";
        for (const char* comma = ""; const hf::Evaluation& each : evaluations)
            result << std::exchange(comma, ", ") << R"({"value": )" << each.value << R"(, "gradient": )"
                   << each.gradient << R"(, "value_error": )" << each.value_error << R"(, "gradient_error": )"
                   << each.gradient_error << '}';
        result << ']';
        if (is_timed)
            result << R"(, "seconds": {"build": )" << build.seconds << R"(, "evaluations": )" << propagator.seconds()
                   << '}';
        if (world.rank() == 0) world.publish(result.str() + '}');
    });
}
