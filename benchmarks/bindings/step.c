// Prints the nanoseconds of a step that opens an array.

#include <hashferry.h>
#include <stdio.h>
#include <time.h>

enum { TIMES = 3000000 };

static hf_status size(void *array, void *result) {
    (void)result;
    return hf_array_resize(array, 1);
}

static hf_status add(void *array, uint64_t number, void *result) {
    (void)result;
    *(uint64_t *)hf_array_data(array) += number;
    return HF_OK;
}

static double nanoseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return 1e9 * (double)now.tv_sec + (double)now.tv_nsec;
}

int main(void) {
    hf_world *world;
    hf_array *array;
    if (hf_join("step", 4, &world) != HF_OK) return fprintf(stderr, "%s\n", hf_error_message()), 1;
    hf_status status = hf_array_declare(world, "array", HF_U64, &array);
    if (status == HF_OK) status = hf_once(world, size, array, NULL, 0);
    const double start = nanoseconds();
    if (status == HF_OK) status = hf_steps(world, TIMES, add, array, NULL, 0);
    if (status != HF_OK) return hf_fail(world, status, NULL), 1;
    if (hf_rank(world) == 0) printf("opening %.1f\n", (nanoseconds() - start) / TIMES);
    hf_array_free(array);
    return hf_finish(world) != HF_OK;
}
