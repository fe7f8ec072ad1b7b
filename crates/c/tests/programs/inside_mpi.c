// A solver under mpirun that mixes MPI's collectives with rounds, replays and commits.
//
// Its arguments, and the words of $WORDS, are NAME=VALUE. Only the words may differ in a launch that resumes.
// They are the settings dir, machines, every, timeout_ms and memory; hosts=N, which deals the
// ranks out to N loopback addresses, from the one of turn=K on; job=TEXT; and faults. At step `at`, rank `victim`
// raises `signal`, or with signal=0 gives up. With odd=1 it has other settings than the rest. With gather=K it dies
// after its K-th all-gather. With own_dir=PATH it has that for dir, and with latin=1 a host that is not UTF-8.
// The settings interface and interval_ms are passed on too. With cuts=N it takes empty steps before step `at`, until
// its state has been saved N times.
// anyway=1 sets accept_changes. With idle=1 the job takes empty steps from step `at` on, until it is stopped.

#include <inttypes.h>
#include <mpi.h>
#include <signal.h>

#include "expect.h"

enum { STEPS = 40, ENTRIES = 1 << 15, SLOTS = 512 };

static char** words;
static bool is_victim;
static hf_world* world;

static const char* text(const char* name) {
    for (char** word = words; *word; word++)
        if (strncmp(*word, name, strlen(name)) == 0 && (*word)[strlen(name)] == '=') return *word + strlen(name) + 1;
    return NULL;
}

static int number(const char* name, int otherwise) { return text(name) ? atoi(text(name)) : otherwise; }

static void check(hf_status status) {
    if (status == HF_OK) return;
    fprintf(stderr, "status %d: %s\n", status, hf_error_message());
    if (world) hf_fail(world, status, NULL);
    exit(1);
}

static int all_gather(void* context, const void* mine, void* all, size_t bytes) {
    const int code = MPI_Allgather(mine, (int)bytes, MPI_BYTE, all, (int)bytes, MPI_BYTE, *(MPI_Comm*)context);
    static int gathers;
    if (is_victim && ++gathers == number("gather", 0)) raise(SIGKILL);
    return code;
}

// Sixteen numbers a slot make frames that no ring or socket buffer holds, so sends are pending during the collective.
static uint64_t values[SLOTS][16], step, trail, saved[2];
static hf_region regions[2];
static int cuts;

static int prepare(void* context) {
    (void)context;
    cuts++;
    saved[0] = step, saved[1] = trail;
    regions[0] = (hf_region){"step and trail", saved, sizeof saved, HF_REWRITTEN};
    regions[1] = (hf_region){"values", values, sizeof values, HF_REWRITTEN};
    return 0;
}

static void take_step(uint32_t rank) {
    static uint32_t slots[ENTRIES], hashes[ENTRIES];
    static struct arrivals arrived;
    for (uint32_t at = 0; at < ENTRIES; at++) {
        const uint64_t draw[] = {step, rank, at};
        hashes[at] = hf_mixing_hash(draw, sizeof draw);
        slots[at] = hashes[at] % SLOTS;
    }
    hf_route* route;
    hf_layer layer;
    arrived.count = 0;
    check(hf_open_round(world, &(hf_records){ENTRIES, hashes, slots, 4, HF_FIXED, NULL, "uint32_t"}, false, collect,
                        &arrived, &route));
    check(hf_retain(world, route, &(hf_ends){ENTRIES, slots, NULL}, &(hf_ends){arrived.count, arrived.keys, NULL},
                    &layer));
    hf_route_free(route);
    MPI_Barrier(MPI_COMM_WORLD);

    check(hf_replay_read(world, (layer + 1) / 2, HF_FORWARD, HF_U64, 16, values, SLOTS));
    uint64_t sum = values[step][rank % 16];
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    trail = trail * 31 + sum;
    check(hf_replay_add(world, values, SLOTS));
}

int main(int argc, char** argv) {
    MPI_Init(&argc, &argv);
    static char* all[64];
    int count = 0;
    for (; argv[count]; count++) all[count] = argv[count];
    static char more[1024];
    snprintf(more, sizeof more, "%s", getenv("WORDS") ? getenv("WORDS") : "");
    for (char* word = strtok(more, " "); word; word = strtok(NULL, " ")) all[count++] = word;
    words = all;
    MPI_Comm communicator = MPI_COMM_WORLD;
    int rank, size;
    MPI_Comm_rank(communicator, &rank);
    MPI_Comm_size(communicator, &size);
    is_victim = rank == number("victim", -1);

    char host[32];
    snprintf(host, sizeof host, "127.0.0.%d", 1 + (rank + number("turn", 0)) % number("hosts", 1));
    if (is_victim && text("latin")) strcpy(host, "n\366de");
    const hf_settings settings = {
        .dir = is_victim && text("own_dir") ? text("own_dir") : text("dir"),
        .machines = (uint16_t)number("machines", 0),
        .host = text("hosts") ? host : NULL,
        .commit_every = (uint64_t)number("every", 0),
        .commit_interval_ms = (uint64_t)number("interval_ms", 0),
        .interface = is_victim && text("own_interface") ? text("own_interface") : text("interface"),
        .timeout_ms = (uint64_t)number("timeout_ms", 0),
        .memory_bytes = (uint64_t)number("memory", 0),
        .tcp_only = is_victim && text("odd"),
        .accept_loss = text("accept_loss") != NULL,
        .accept_changes = text("anyway") != NULL,
        .outputs = (const char*[]){text("output"), NULL},
    };
    const char* job = text("job") ? text("job") : "";
    check(hf_join_among(&(hf_peers){(uint32_t)rank, (uint32_t)size, all_gather, &communicator}, &settings, job,
                        strlen(job), &world));
    check(hf_name_region(world, "step and trail", "uint64_t"));
    check(hf_name_region(world, "values", "uint64_t"));

    if (hf_is_resumed(world)) {
        check(hf_restore(world, "step and trail", 0, saved, sizeof saved));
        check(hf_restore(world, "values", 0, values, sizeof values));
        step = saved[0], trail = saved[1];
    } else {
        for (size_t at = 0; at < SLOTS * 16; at++) values[at / 16][at % 16] = 2 * (at + (size_t)rank) + 1;
    }
    const uint64_t first_step = step;
    while (step < STEPS) {
        while ((int)step == number("at", -1) && cuts < number("cuts", 0)) {
            check(hf_barrier(world));
            check(hf_safe_point(world, regions, 2, prepare, NULL));
        }
        if (is_victim && (int)step == number("at", -1)) {
            if (number("signal", 0) != 0) raise(number("signal", 0));
            else hf_fail(world, HF_ERROR_SOLVER, "the solver gives up"), exit(1);
        }
        while (text("idle") && (int)step == number("at", -1)) {
            check(hf_barrier(world));
            check(hf_safe_point(world, regions, 2, prepare, NULL));
        }
        take_step((uint32_t)rank);
        check((++step % 10 == 0 ? hf_commit : hf_safe_point)(world, regions, 2, prepare, NULL));
        MPI_Barrier(MPI_COMM_WORLD);
    }
    char line[80];
    const int length =
        snprintf(line, sizeof line, "{\"first_step\": %" PRIu64 ", \"trail\": \"%" PRIu64 "\"}", first_step, trail);
    if (rank == 0) check(hf_publish(world, line, (size_t)length));
    OK(hf_finish(world));
    MPI_Finalize();
}
