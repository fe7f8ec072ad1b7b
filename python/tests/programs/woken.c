// The first thread gets SIGCHLD as it sleeps in a wait, and in a long write. At last it has a handler for that.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

static char block[1 << 20];
static int ends[2];

// Returns once the first thread sleeps in this call, with no signal pending.
static void await_sleep(long call) {
    for (long now = -1; now != call; usleep(1000)) {
        char status[4096] = "";
        FILE *state = fopen("/proc/self/status", "r"), *line = fopen("/proc/self/syscall", "r");
        if (!fread(status, 1, sizeof status - 1, state) || fscanf(line, "%ld", &now) != 1) now = -1;
        if (!strstr(status, "State:\tS") || !strstr(status, "SigPnd:\t0000000000000000")) now = -1;
        fclose(state), fclose(line);
    }
}

static void wake(long call) {
    await_sleep(call);
    syscall(SYS_tgkill, getpid(), getpid(), SIGCHLD);
}

static void* help(void* unused) {
    wake(SYS_recvfrom), await_sleep(SYS_recvfrom), send(ends[1], "", 1, 0);
    wake(SYS_write), wake(SYS_write), await_sleep(SYS_write), recv(ends[1], block, sizeof block, MSG_WAITALL);
    wake(SYS_recvfrom);
    return unused;
}

static void handle(int signal) {}

int main(void) {
    const struct timeval patience = {100, 0};
    pthread_t helper;
    socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
    setsockopt(ends[0], SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
    pthread_create(&helper, NULL, help, NULL);
    const long received = recv(ends[0], block, 1, 0), written = write(ends[0], block, sizeof block);
    printf("received %ld\nwrote %ld\n", received, written);
    if (received != 1 || written != sizeof block) return 1;
    signal(SIGCHLD, handle);
    printf("handled: received %zd\n", recv(ends[0], block, 1, 0));
}
