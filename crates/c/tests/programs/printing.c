// Prints a line, commits, and is killed, as a stop or a restart would kill it. With an argument, it prints before it
// joins too.

#include <signal.h>

#include "expect.h"

int main(int count, char** arguments) {
    hf_world* world;
    if (count > 1) puts(arguments[1]);
    OK(hf_join("printing", 8, &world));
    printf("a line of a committed step\n");
    OK(hf_commit(world, NULL, 0, NULL, NULL));
    raise(SIGKILL);
}
