// Saves a struct in the way that its argument names. EDITED swaps the fields of the struct within that, and two
// lengths. With a second argument, it leaves the type unnamed.
#include "expect.h"

#ifdef EDITED
HF_TYPE(bounds, struct { double high, low; });
HF_TYPE(lengths, enum {HEADS = 2, TAILS = 1});
#else
HF_TYPE(bounds, struct { double low, high; });
HF_TYPE(lengths, enum {HEADS = 1, TAILS = 2});
#endif

HF_TYPE(tosses, struct { double heads[HEADS], tails[TAILS]; });

HF_TYPE(
    search, struct {
        uint64_t step;
        bounds range;
    });

static hf_world* world;
static bool is_named;

static void check(hf_status status) {
    if (status != HF_OK) hf_fail(world, status, NULL), exit(1);
}

static void name_type(void) {
    if (is_named) check(hf_name_type(world, "search"));
}

static hf_status leave_zeros(void* context, void* result) { return (void)context, (void)result, HF_OK; }

static hf_status stop(void* context, uint64_t step, void* result) {
    return (void)context, (void)step, (void)result, HF_STOP;
}

static int ignore(void* context, const void* data, size_t bytes) { return (void)context, (void)data, (void)bytes, 0; }

static void with_own_place(search* state, bool names_late) {
    if (is_named && !names_late) check(hf_name_region(world, "search", "search"));
    if (hf_is_resumed(world)) check(hf_restore(world, "search", 0, state, sizeof *state));
    if (hf_rank(world) < hf_inherited_size(world))
        check(hf_restore_inherited(world, hf_rank(world), "search", ignore, NULL));
    if (is_named && names_late) check(hf_name_region(world, "search", "search"));
    check(hf_commit(world, &(hf_region){"search", state, sizeof *state, HF_REWRITTEN}, 1, NULL, NULL));
}

static void with_own_numbers(search* state) {
    check(hf_name_region(world, "search", "search"));
    if (hf_is_resumed(world)) check(hf_restore_array(world, "search", HF_U64, 0, state, 3));
    if (hf_rank(world) < hf_inherited_size(world))
        check(hf_restore_inherited(world, hf_rank(world), "search", ignore, NULL));
    check(hf_commit(world, &(hf_region){"search", state, sizeof *state, HF_ARRAY_OF(HF_U64)}, 1, NULL, NULL));
}

static void with_own_shelf(void) {
    hf_shelf* shelf;
    check(hf_name_region(world, "searches", "search")), check(hf_shelf_new(world, HF_U64, &shelf));
    check(hf_shelf_restore(world, "searches", shelf));
    check(hf_commit(world, &(hf_region){"searches", shelf, 0, HF_SHELF}, 1, NULL, NULL));
    hf_shelf_free(shelf);
}

static void with_steps(const char* way, search* state) {
    hf_keys* keys;
    hf_array* array = NULL;
    hf_shelf* shelf = NULL;
    check(hf_keys_declare(world, "keys", 1, NULL, &keys));
    name_type();
    if (!strcmp(way, "lengths")) {
        REFUSED(HF_DESCRIBE(world, tosses), "the value of `HEADS`");
        check(HF_DESCRIBE(world, lengths)), check(HF_DESCRIBE(world, tosses)), check(hf_name_type(world, "tosses"));
        check(hf_variable_shared(world, "tosses", HF_U8, sizeof(tosses), NULL, &array));
    }
    if (!strcmp(way, "column")) check(hf_column_declare(world, keys, "search", HF_U8, sizeof *state, NULL, &array));
    if (!strcmp(way, "variable")) check(hf_variable_shared(world, "search", HF_U8, sizeof *state, NULL, &array));
    if (!strcmp(way, "numbers")) check(hf_variable_shared(world, "search", HF_U64, 3, NULL, &array));
    if (!strcmp(way, "array")) check(hf_array_declare(world, "search", HF_U8, &array));
    if (!strcmp(way, "shelf")) check(hf_shelf_declare(world, "searches", HF_U64, &shelf));
    if (!strcmp(way, "once")) check(hf_once(world, leave_zeros, NULL, state, sizeof *state));
    if (!strcmp(way, "loop")) check(hf_steps(world, 2, stop, NULL, state, sizeof *state));
    check(hf_checkpoint(world));
    hf_shelf_free(shelf), hf_array_free(array), hf_keys_free(keys);
}

int main(int count, char** arguments) {
    search state = {0, {0, 0}};
    is_named = count == 2;
    OK(hf_join("edited", 6, &world));
    REFUSED(HF_DESCRIBE(world, search), "HF_DESCRIBE(world, bounds)");
    OK(HF_DESCRIBE(world, bounds));
    OK(HF_DESCRIBE(world, search));
    if (!strcmp(arguments[1], "own")) with_own_place(&state, false);
    else if (!strcmp(arguments[1], "own and late")) with_own_place(&state, true);
    else if (!strcmp(arguments[1], "own numbers")) with_own_numbers(&state);
    else if (!strcmp(arguments[1], "own shelf")) with_own_shelf();
    else with_steps(arguments[1], &state);
    return hf_finish(world) != HF_OK;
}
