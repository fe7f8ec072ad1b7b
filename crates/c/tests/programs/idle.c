// Joins, and publishes how many KiB of files are resident in it.

#include "expect.h"

int main(void) {
    hf_world* world;
    OK(hf_join("idle", 4, &world));
    char line[256], result[64];
    long kib = 0;
    FILE* status = fopen("/proc/self/status", "r");
    while (fgets(line, sizeof line, status)) sscanf(line, "RssFile: %ld", &kib);
    const int length = snprintf(result, sizeof result, "%ld", kib);
    OK(hf_commit(world, NULL, 0, NULL, NULL));
    if (hf_rank(world) == 0) OK(hf_publish(world, result, (size_t)length));
    OK(hf_finish(world));
}
