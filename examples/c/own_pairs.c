// A solver that keeps its own table, arrays and safe points, and hands its pairs to a pairing for the gradients.
//
// `own_pairs SIDE KICKS ZZ_ANGLE X_ANGLE LEAST POINTS` finds <Z> at the centre of a kicked Ising lattice.
#define _POSIX_C_SOURCE 200809L
#include <hashferry.h>
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

// A Pauli string: its qubits with an X or a Y, and those with a Z or a Y.
typedef struct {
    uint64_t x, z;
} Key;

// The ends of a gate's pairs on one side.
typedef struct {
    size_t count;
    uint32_t *slots, *tags;
    uint8_t* are_kept;
} Side;

enum { MOST_POINTS = 50, MOST_KICKS = 99 };

static hf_world* world;
static hf_pairing* pairing;
static Key *keys, gate;
static double *values, least, sine, results[1 + MOST_POINTS * (1 + 2 * MOST_KICKS)];  // The first is the terms.
static uint32_t* cells;                                                               // A slot plus 1, or 0.
static size_t slots, cell_count, result_count = 1;

static void check(hf_status status) {
    if (status == HF_OK) return;
    hf_fail(world, status, NULL);
    exit(1);
}

static void* resized(void* array, size_t bytes) {
    if (!(array = realloc(array, bytes + 1))) abort();
    return array;
}

static uint32_t owner_hash(Key key) { return hf_mixing_hash(&key, sizeof key); }
static bool is_turned(Key key) { return __builtin_parityll((key.x & gate.z) ^ (key.z & gate.x)); }
static bool asks(uint32_t slot) { return fabs(sine * values[slot]) > least; }

// Whether a term gains its partner's value times the sine, or loses that. It holds for X and ZZ gates.
static bool gains(Key key) { return (gate.x != 0) == ((key.x & key.z & (gate.x | gate.z)) != 0); }

static uint32_t* cell_of(Key key) {
    for (size_t at = owner_hash(key);; at++) {
        uint32_t* cell = &cells[at & (cell_count - 1)];
        if (!*cell || (keys[*cell - 1].x == key.x && keys[*cell - 1].z == key.z)) return cell;
    }
}

static uint32_t find_or_add(Key key) {
    if (3 * (slots + 1) > 2 * cell_count) {
        for (cell_count = 64; 3 * (slots + 1) > 2 * cell_count;) cell_count *= 2;
        keys = resized(keys, cell_count * sizeof *keys), values = resized(values, cell_count * sizeof *values);
        if (free(cells), !(cells = calloc(cell_count, sizeof *cells))) abort();
        for (uint32_t slot = 0; slot < slots; slot++) *cell_of(keys[slot]) = slot + 1;
    }
    uint32_t* cell = cell_of(key);
    if (!*cell) keys[slots] = key, values[slots] = 0, *cell = ++slots;
    return *cell - 1;
}

static int answer(void* context, size_t count, const void* asked, const uint32_t* marks) {
    Side* side = ((void)marks, context);
    side->slots = resized(side->slots, (side->count + count) * sizeof *side->slots);
    for (size_t at = 0; at < count; at++) side->slots[side->count++] = find_or_add(((const Key*)asked)[at]);
    return 0;
}

static hf_ends narrowed(Side* side) {
    size_t kept = 0;
    side->tags = resized(NULL, side->count * sizeof *side->tags);
    for (size_t at = 0; at < side->count; at++)
        if (side->are_kept[at]) side->tags[kept] = gains(keys[side->slots[at]]), side->slots[kept++] = side->slots[at];
    return (hf_ends){kept, side->slots, side->tags};
}

static int add_partners(void* context, const hf_entries* ends, const void* partners) {
    for (size_t at = ((void)context, 0); at < ends->count; at++)
        values[ends->slots[at]] += (ends->tags[at] ? sine : -sine) * ((const double*)partners)[at];
    return 0;
}

// A term asks for its partner if it would give it more than `least`. If both ask, one request is kept.
static void add_gate(double angle) {
    Side from = {0, resized(NULL, slots * sizeof(uint32_t)), NULL, NULL}, to = {0};
    sine = sin(angle);
    for (uint32_t slot = 0; slot < slots; slot++)
        if (is_turned(keys[slot]) && asks(slot)) from.slots[from.count++] = slot;
    Key* partners = resized(NULL, from.count * sizeof *partners);
    uint32_t* hashes = resized(NULL, from.count * sizeof *hashes);
    for (size_t at = 0; at < from.count; at++) {
        partners[at] = (Key){keys[from.slots[at]].x ^ gate.x, keys[from.slots[at]].z ^ gate.z};
        hashes[at] = owner_hash(partners[at]);
    }
    hf_route* route;
    const hf_records requests = {
        .count = from.count, .hashes = hashes, .data = partners, .width = sizeof(Key), .type = "dense Key"};
    check(hf_open_round(world, &requests, false, answer, &to, &route));

    from.are_kept = resized(NULL, from.count), to.are_kept = resized(NULL, to.count);
    for (size_t at = 0; at < to.count; at++) to.are_kept[at] = !asks(to.slots[at]) || gains(keys[to.slots[at]]);
    check(hf_backward(world, route, HF_U8, 1, to.are_kept, to.count, from.are_kept, from.count));
    check(hf_route_keep(world, route, from.are_kept, from.count, to.are_kept, to.count));
    const hf_ends sources = narrowed(&from), targets = narrowed(&to);
    hf_layer layer;
    check(hf_retain(world, route, &sources, &targets, &layer));
    hf_route_free(route), free(partners), free(hashes), free(from.slots), free(from.tags), free(from.are_kept);
    free(to.slots), free(to.tags), free(to.are_kept);
    check(hf_pairing_add(world, pairing, layer, (const uint64_t*)keys, slots));

    const double factors[] = {1, cos(angle)};
    check(hf_replay_read(world, layer, HF_BOTH, HF_F64, 1, values, slots));
    for (size_t slot = 0; slot < slots; slot++) values[slot] *= factors[is_turned(keys[slot])];
    check(hf_replay_scatter(world, add_partners, NULL));
}

// In the state |0...0>, a string is worth 1 if it has no X and no Y, and else 0.
static void finish(const double* point) {
    size_t count = 0;
    uint32_t* counted = resized(cells, slots * sizeof *counted);
    for (uint32_t slot = 0; slot < slots; slot++)
        if (!keys[slot].x) counted[count++] = slot;
    double* worths = resized(NULL, count * sizeof *worths);
    for (size_t at = 0; at < count; at++) worths[at] = 1;
    const hf_worths given = {count, counted, worths};
    check(hf_pairing_finish(world, pairing, (const uint64_t*)keys, slots, &given, &(hf_built){point, values}));
    results[0] = slots;
    check(hf_all_reduce(world, HF_SUM, HF_F64, results, 1));
    free(counted), free(worths), free(keys), free(values), keys = NULL, values = NULL, slots = 0;
}

static void pass(hf_status (*point)(hf_world*, const hf_region*, size_t, hf_prepare, void*)) {
    const hf_region regions[] = {{"pairs", pairing, 0, HF_PAIRING},
                                 {"keys", keys, slots * sizeof *keys, HF_ARRAY_OF(HF_U64)},
                                 {"values", values, slots * sizeof *values, HF_ARRAY_OF(HF_F64)},
                                 {"results", results, result_count * sizeof *results, HF_ARRAY_OF(HF_F64)}};
    check(point(world, regions, 4, NULL, NULL));
}

static void restore(void) {
    uint64_t bytes;
    check(hf_saved_bytes(world, "results", &bytes));
    check(hf_restore_array(world, "results", HF_F64, 0, results, result_count = bytes / sizeof *results));
    check(hf_saved_bytes(world, "keys", &bytes));
    slots = bytes / sizeof *keys, keys = resized(NULL, bytes), values = resized(NULL, bytes / 2);
    check(hf_restore_array(world, "keys", HF_U64, 0, keys, 2 * slots));
    check(hf_restore_array(world, "values", HF_F64, 0, values, slots));
}

static void show_time(const char* what, int number) {
    static double last;
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    if (what && hf_rank(world) == 0) fprintf(stderr, what, number, now.tv_sec + 1e-9 * now.tv_nsec - last);
    last = now.tv_sec + 1e-9 * now.tv_nsec;
}

int main(int count, char** arguments) {
    double job[6] = {0}, point[2 * MOST_KICKS];
    for (int at = 1; at < count && at <= 6; at++) job[at - 1] = atof(arguments[at]);
    if (!(job[0] >= 1 && job[0] <= 8 && job[1] >= 1 && job[1] <= MOST_KICKS && job[5] >= 1 && job[5] <= MOST_POINTS))
        return fputs("usage: own_pairs SIDE(1-8) KICKS(1-99) ZZ_ANGLE X_ANGLE LEAST POINTS(1-50)\n", stderr), 2;
    const uint32_t side = job[0], parameters = 2 * (uint32_t)job[1], points = job[5], sites = side * side;
    if (least = job[4], hf_join(job, sizeof job, &world) != HF_OK)
        return fprintf(stderr, "%s\n", hf_error_message()), 1;

    Key kick[3 * 64], observable = {0, 1ull << (side / 2 * side + side / 2)};
    uint32_t kick_gates = 0;
    for (uint32_t site = 0; site < sites; site++) {
        if (site % side + 1 < side) kick[kick_gates++] = (Key){0, 3ull << site};
        if (site + side < sites) kick[kick_gates++] = (Key){0, (1ull << side | 1) << site};
    }
    for (uint32_t site = 0; site < sites; site++) kick[kick_gates++] = (Key){1ull << site, 0};
    const uint64_t gates = kick_gates * (parameters / 2);
    hf_circuit* circuit;
    check(hf_circuit_new(2, parameters, &circuit));
    check(hf_circuit_term(circuit, (uint64_t[]){observable.x, observable.z}, 1));
    for (uint64_t number = 0; number < gates; number++) {
        const Key own = kick[number % kick_gates];
        const uint32_t parameter = 2 * (number / kick_gates) + (own.x != 0);
        check(hf_circuit_gate(circuit, (uint64_t[]){own.x, own.z}, (uint64_t[]){own.z, own.x}, parameter, 1));
    }
    check(hf_pairing_new(world, circuit, &pairing));
    hf_circuit_free(circuit);
    check(hf_pairing_restore(world, "pairs", pairing));
    if (hf_is_resumed(world)) restore();
    else if (hf_owner(owner_hash(observable), hf_size(world)) == hf_rank(world)) find_or_add(observable), values[0] = 1;

    uint64_t done;
    bool is_finished, is_done;
    check(hf_pairing_progress(world, pairing, &done, &is_finished));
    for (show_time(NULL, 0); done < gates; pass(hf_safe_point))
        gate = kick[done++ % kick_gates], add_gate(job[2 + (gate.x != 0)]);
    for (uint32_t at = 0; at < parameters; at++) point[at] = job[2 + at % 2];
    if (!is_finished) finish(point);
    show_time("the build%.0d took %.4f s\n", 0);
    for (; (done = (result_count - 1) / (1 + parameters)) < points; pass(hf_safe_point)) {
        for (uint32_t at = 0; at < parameters; at++) point[at] = job[2 + at % 2] + 0.01 * done;
        double* result = results + result_count;
        check(hf_pairing_evaluate_some(world, pairing, point, result, result + 1, &is_done));
        if (is_done) result_count += 1 + parameters, show_time("point %d took %.4f s\n", done);
    }
    pass(hf_commit);

    char* text = resized(NULL, 64 + 32 * result_count);
    int length = sprintf(text, "{\"terms\": %.0f, \"results\": [", results[0]);
    for (size_t at = 1; at < result_count; at++)
        length += sprintf(text + length, "%.17g%s", results[at], at + 1 < result_count ? ", " : "]}");
    if (hf_rank(world) == 0) check(hf_publish(world, text, length));
    free(text), hf_pairing_free(pairing);
    return hf_finish(world) != HF_OK;
}
