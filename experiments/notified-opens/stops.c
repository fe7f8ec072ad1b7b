// What a stop at `access` costs under ptrace and under seccomp's user notification, and how often a signal fails it.
// Usage: stops plain|ptrace|notify [MICROSECONDS BETWEEN SIGNALS]
#define _GNU_SOURCE
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <signal.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { CALLS = 200000 };

static volatile int listener = -1;
static volatile sig_atomic_t signals;

static int set_trap(unsigned action, unsigned flags) {
    struct sock_filter steps[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_faccessat, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, action),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    int result = (int)syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &(struct sock_fprog){4, steps});
    if (result < 0) {
        perror("seccomp");
        exit(2);
    }
    return result;
}

static void *answer(void *unused) {
    while (listener < 0) {
        usleep(100);
    }
    for (;;) {
        struct seccomp_notif call = {0};
        if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call) == 0) {
            struct seccomp_notif_resp reply = {.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
            ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &reply);
        }
    }
    return unused;
}

static void count(int signal) { signals += signal == SIGALRM; }

// The handler has no SA_RESTART, as none of Python's has.
static void measure(const char *way, long interval) {
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = count}, NULL);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, interval}, {0, interval}}, NULL);
    struct timespec start, end;
    int failures = 0;
    clock_gettime(CLOCK_MONOTONIC, &start);
    for (int call = 0; call < CALLS; call++) {
        failures += syscall(SYS_faccessat, -100, "/", F_OK) < 0 && errno == EINTR;
    }
    clock_gettime(CLOCK_MONOTONIC, &end);
    double micros = (double)(end.tv_sec - start.tv_sec) * 1e6 + (double)(end.tv_nsec - start.tv_nsec) / 1e3;
    printf("%s: %.1f us a call, %d signals, %d calls failed\n", way, micros / CALLS, signals, failures);
    exit(0);
}

int main(int words, char **word) {
    const char *way = words > 1 ? word[1] : "plain";
    long interval = words > 2 ? atol(word[2]) : 0;
    if (strcmp(way, "notify") == 0) {
        sigset_t all, before;
        sigfillset(&all);
        pthread_sigmask(SIG_SETMASK, &all, &before);
        pthread_create(&(pthread_t){0}, NULL, answer, NULL);
        pthread_sigmask(SIG_SETMASK, &before, NULL);
        // The second flag, of Linux 5.19, keeps signals off a call once its notice has been taken.
        listener =
            set_trap(SECCOMP_RET_USER_NOTIF, SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV);
    } else if (strcmp(way, "ptrace") == 0) {
        int status;
        pid_t child = fork();
        if (child > 0) {
            waitpid(child, &status, 0);
            ptrace(PTRACE_SETOPTIONS, child, 0, PTRACE_O_TRACESECCOMP | PTRACE_O_EXITKILL);
            for (long signal = 0; ptrace(PTRACE_CONT, child, 0, signal) == 0 && waitpid(child, &status, 0) > 0;) {
                signal = status >> 16 ? 0 : WSTOPSIG(status);
            }
            return 0;
        }
        ptrace(PTRACE_TRACEME, 0, 0, 0);
        raise(SIGSTOP);
        set_trap(SECCOMP_RET_TRACE, 0);
    }
    measure(way, interval);
}
