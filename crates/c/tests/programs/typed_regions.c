// Changes one element of a large typed region between commits, crashes, and restores it rightly and wrongly.
#include "expect.h"

enum { COUNT = 1 << 18 };
static double values[COUNT];

int main(void) {
    hf_world* world;
    OK(hf_join("typed", 5, &world));
    OK(hf_name_region(world, "appended", "double"));
    if (!hf_is_resumed(world)) {
        const hf_region regions[] = {{"typed", values, sizeof values, HF_ARRAY_OF(HF_F64)},
                                     {"appended", values, sizeof values, HF_APPENDED}};
        REFUSED(hf_commit(world, &(hf_region){"odd", values, 12, HF_ARRAY_OF(HF_F64)}, 1, NULL, NULL), "not whole");
        OK(hf_commit(world, regions, 2, NULL, NULL));
        values[COUNT / 2 + 70] = 1.5;
        OK(hf_commit(world, regions, 2, NULL, NULL));
        return 9;
    }
    bool is_saved = true;
    OK(hf_is_saved(world, "nope", &is_saved));
    EXPECT(!is_saved);
    REFUSED(hf_restore(world, "nope", 0, values, 0), "never saved");
    REFUSED(hf_restore_array(world, "typed", HF_F32, 0, values, 2), "an array of f64, not an array of f32");
    REFUSED(hf_restore(world, "typed", 0, values, 8), "an array of f64");
    OK(hf_restore_array(world, "typed", HF_F64, COUNT / 2 + 70, values, 1));
    OK(hf_restore(world, "appended", 8 * (COUNT / 2 + 70), values + 1, 8));
    EXPECT(values[0] == 1.5 && values[1] == 1.5);
    OK(hf_publish(world, "passed", 6));
    return hf_finish(world) != HF_OK;
}
