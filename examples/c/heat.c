// Spreads heat over a directed graph: the edges are routed once, and replayed for every step.
// It survives a kill and carries on at another P, with no code for either.
#include <hashferry.h>
#include <stdio.h>
#include <stdlib.h>

enum { NODES = 20000, STEPS = 200 };

static hf_world* world;
static hf_keys* nodes;
static hf_array *heat_column, *share_column;

static void check(hf_status status) {
    if (status == HF_OK) return;
    hf_fail(world, status, NULL);
    fprintf(stderr, "%s\n", hf_error_message());
    exit(1);
}

static hf_status insert_nodes(void* context, void* result) {
    (void)context, (void)result;
    for (uint64_t node = 0; node < NODES; node++) check(hf_keys_insert_own(world, nodes, &node, 1));
    return HF_OK;
}

// Routes the two edges of each of this rank's nodes, and retains them.
static hf_status retain_edges(void* context, void* layer) {
    (void)context;
    const uint64_t* own = hf_keys_data(nodes);
    size_t count = 2 * hf_keys_count(nodes);
    uint32_t* sources = calloc(count + 1, sizeof *sources);
    uint64_t* ends = calloc(count + 1, sizeof *ends);
    for (size_t edge = 0; edge < count; edge++) {
        uint64_t node = own[sources[edge] = (uint32_t)(edge / 2)];
        ends[edge] = edge % 2 ? (3 * node + 1) % NODES : node / 2;
    }
    hf_route* route;
    hf_ends from = {.count = count, .slots = sources}, to = {0};
    check(hf_keys_send(world, nodes, ends, count, true, &route, &to.slots));
    to.count = hf_route_arrived(route);
    check(hf_retain(world, route, &from, &to, layer));
    hf_route_free(route), free(sources), free(ends);
    return HF_OK;
}

static hf_status spread(void* edges, uint64_t number, void* result) {
    (void)number, (void)result;
    size_t count = hf_keys_count(nodes);
    double *heat = hf_array_data(heat_column), *shares = hf_array_data(share_column);
    for (size_t slot = 0; slot < count; slot++) shares[slot] = 0.01 * heat[slot], heat[slot] *= 0.98;
    return hf_replay(world, *(hf_layer*)edges, HF_FORWARD, HF_F64, 1, shares, heat, count);
}

static hf_status find_hottest(void* context, void* result) {
    (void)context;
    double *heat = hf_array_data(heat_column), *hottest = result;
    for (size_t slot = hf_keys_count(nodes); slot-- > 0;) *hottest = heat[slot] > *hottest ? heat[slot] : *hottest;
    return hf_all_reduce(world, HF_MAX, HF_F64, hottest, 1);
}

int main(void) {
    if (hf_join("heat", 4, &world) != HF_OK) return fprintf(stderr, "%s\n", hf_error_message()), 1;
    check(hf_keys_declare(world, "nodes", 1, NULL, &nodes));
    check(hf_column_declare(world, nodes, "heat", HF_F64, 1, &(double){1}, &heat_column));
    check(hf_column_declare(world, nodes, NULL, HF_F64, 1, NULL, &share_column));

    hf_layer edges;
    double hottest;
    check(hf_once(world, insert_nodes, NULL, NULL, 0));
    check(hf_name_type(world, "hf_layer"));
    check(hf_build(world, retain_edges, NULL, &edges, sizeof edges));
    check(hf_steps(world, STEPS, spread, &edges, NULL, 0));
    check(hf_name_type(world, "double"));
    check(hf_once(world, find_hottest, NULL, &hottest, sizeof hottest));
    check(hf_checkpoint(world));

    char line[64];
    if (hf_rank(world) == 0)
        check(hf_publish(world, line, (size_t)sprintf(line, "the hottest node has %.9f", hottest)));
    hf_array_free(heat_column), hf_array_free(share_column), hf_keys_free(nodes);
    return hf_finish(world) != HF_OK;
}
