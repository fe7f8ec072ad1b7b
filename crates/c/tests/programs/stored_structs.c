// The C solvers of tests/folders/6feeafd2, which save structs and publish as they go. Change nothing that they save.
// The argument `own` has its own safe points. The others have steps. `unnamed` made its folder with no `hf_name_type`.
#include "expect.h"

enum { SITES = 40 };

HF_TYPE(
    site, struct site {
        uint64_t visits;
        double heat;
    });

HF_TYPE(
    tally, struct tally {
        uint64_t steps;
        double weight;
    });

static const struct site COLD = {0, 0.5};
static hf_world* world;
static bool needs_keys;
static hf_keys* keys;
static hf_array *column, *variable;

static void publish(const char* format, uint64_t count, double number) {
    char key[20], line[80];
    snprintf(key, sizeof key, "%d", (int)count);
    const size_t bytes = (size_t)snprintf(line, sizeof line, format, (int)count, number);
    if (hf_rank(world) == 0) OK(needs_keys ? hf_publish_as(world, key, line, bytes) : hf_publish(world, line, bytes));
}

static void advance(struct site* sites, size_t count, struct tally* tally) {
    double total = 0;
    for (struct site* site = sites; site < sites + count; site++) {
        site->visits += tally->steps, site->heat += tally->weight;
        total += (double)site->visits + 1000 * site->heat;
    }
    tally->steps++, tally->weight += 0.25;
    OK(hf_all_reduce(world, HF_SUM, HF_F64, &total, 1));
    publish("step %d has %.2f", tally->steps, total);
}

static hf_status insert(void* context, void* result) {
    (void)context, (void)result;
    for (uint64_t key = 0; key < SITES; key++) OK(hf_keys_insert_own(world, keys, &key, 1));
    return HF_OK;
}

static hf_status step(void* context, uint64_t number, void* result) {
    (void)context, (void)number, (void)result;
    advance(hf_array_data(column), hf_keys_count(keys), hf_array_data(variable));
    return HF_OK;
}

static hf_status copy_tally(void* context, void* result) {
    (void)context;
    memcpy(result, hf_array_data(variable), sizeof(struct tally));
    return HF_OK;
}

static void with_steps(struct tally* tally) {
    OK(hf_keys_declare_owned(world, "sites", 1, NULL, &keys));
    OK(hf_name_type(world, "struct site"));
    OK(hf_column_declare(world, keys, "state", HF_U8, sizeof COLD, &COLD, &column));
    OK(hf_name_type(world, "struct tally"));
    OK(hf_variable_shared(world, "tally", HF_U8, sizeof *tally, tally, &variable));
    OK(hf_once(world, insert, NULL, NULL, 0));
    OK(hf_name_type(world, "struct tally"));
    OK(hf_once(world, copy_tally, NULL, tally, sizeof *tally));
    publish("%d steps weigh %.2f", tally->steps, tally->weight);
    OK(hf_steps(world, 6, step, NULL, NULL, 0));
    OK(hf_name_type(world, "struct tally"));
    OK(hf_once(world, copy_tally, NULL, tally, sizeof *tally));
    OK(hf_checkpoint(world));
}

static void with_own_place(struct tally* tally) {
    static struct site sites[SITES];
    const hf_region regions[] = {{"sites", sites, sizeof sites, HF_REWRITTEN},
                                 {"tally", tally, sizeof *tally, HF_REWRITTEN}};
    OK(hf_name_region(world, "sites", "site"));
    OK(hf_name_region(world, "tally", "tally"));
    if (hf_is_resumed(world)) {
        OK(hf_restore(world, "sites", 0, sites, sizeof sites));
        OK(hf_restore(world, "tally", 0, tally, sizeof *tally));
    }
    needs_keys = true;
    while (tally->steps < 6) {
        advance(sites, SITES, tally);
        OK(hf_safe_point(world, regions, 2, NULL, NULL));
    }
    OK(hf_commit(world, regions, 2, NULL, NULL));
    needs_keys = false;
}

int main(int count, char** arguments) {
    struct tally tally = {0, 0.5};
    EXPECT(count == 2);
    OK(hf_join("stored structs", 14, &world));
    OK(HF_DESCRIBE(world, site));
    OK(HF_DESCRIBE(world, tally));
    if (strcmp(arguments[1], "own") == 0) with_own_place(&tally);
    else with_steps(&tally);
    publish("%d steps weigh %.2f", tally.steps, tally.weight);
    hf_array_free(column), hf_array_free(variable), hf_keys_free(keys);
    OK(hf_finish(world));
}
