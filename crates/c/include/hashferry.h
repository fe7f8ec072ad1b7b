// hashferry: message routing for hash-partitioned parallel solvers. docs/c.md is the guide.
//
// - A call that can fail returns an hf_status, and hf_error_message() then says why.
// - An array is a pointer and a count. The pointer may be NULL if the count is 0. Text is UTF-8.
// - No pointer is kept after a call returns, but for an hf_algebra's. One that a callback gets lasts until it returns.
// - A callback returns 0, or anything else to fail the call. It must not throw or longjmp.
// - Declared state opens only within a step that holds no further steps. A pointer to it is dead once that step ends.
// - "Collective" means that all ranks make the call, in the same order.
// - A bad pointer, code or count is refused before anything changes. After a failure in the middle of a collective
//   call, every later call on that world fails in the same way, and hf_fail() ends the job.

#ifndef HASHFERRY_H
#define HASHFERRY_H

// Generated from crates/c/src by `UPDATE_HEADER=1 cargo test -p hashferry-c header`.

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

// The `change` of an hf_region whose elements have this hf_type.
#define HF_ARRAY_OF(type) ((hf_change)(type) << HF_TYPE_SHIFT)

// A typedef whose text is kept, as in HF_TYPE(walker, struct { double place, weight; }). Macros in it are expanded.
#define HF_TYPE(name, ...) typedef __VA_ARGS__ name; static const char name##_hf_definition[] = HF_QUOTE(__VA_ARGS__)
#define HF_QUOTE(...) #__VA_ARGS__

// Hands that text to the library, so that hf_name_type and hf_name_region know the name. It gives an hf_status.
#define HF_DESCRIBE(world, name) hf_describe_type(world, #name, name##_hf_definition)

// What `hf_keys_find` gives for a key that is not there.
#define HF_ABSENT 4294967295u

// The `bytes` of a single step whose result has no fixed size. Its `result` is then an `hf_bytes`.
#define HF_ANY_SIZE 18446744073709551615ull

// The `parameter` of a gate whose angle is the same at every point.
#define HF_NO_PARAMETER 4294967295u

// Where `HF_ARRAY_OF` puts the type.
#define HF_TYPE_SHIFT 8

// Layers in which each send adds a linear function of its slot, as that was before the layer, to its target. Many
// sparse layers share one exchange. It is saved until it is freed.
typedef struct hf_add_tape hf_add_tape;

// A column, a variable or a rank's own array. It is charged to the budget, and saved until it is freed.
typedef struct hf_array hf_array;

// An observable's terms, and then the gates in the order in which they act on those. Every rank writes the same.
typedef struct hf_circuit hf_circuit;

// Like an `hf_pairing`, for layers whose arithmetic is an `hf_pair_kernel`. Start it, add each layer, finish it, and then
// run passes. No call passes a safe point.
typedef struct hf_kernel_pairing hf_kernel_pairing;

// This rank's keys, as declared state. Slots count from 0 in order of insertion. The calls that take no world may be
// made in a callback.
typedef struct hf_keys hf_keys;

// A hash with `hash(k ^ g) == hash(k) ^ hash(g)`. A round that moves every key by `g` is then a shift round.
typedef struct hf_linear_hash hf_linear_hash;

// Layers that each pair some terms with their keys XOR a generator, and replace the two values of each pair. A pass
// takes one exchange for each stage of many layers. It is saved until it is freed.
typedef struct hf_pair_tape hf_pair_tape;

// Prunes and replays the pairs of a solver that keeps its own index, arrays and safe points. It is given a retained layer
// for each rotation of a circuit, and then gives the value and the gradient at any point. No call passes a safe point. P
// cannot change once it has a layer.
typedef struct hf_pairing hf_pairing;

// Propagates an observable through a circuit. It owns the job's state and its safe points, so a job has one, and no
// steps. A resumed program runs from its top, and gets the evaluations that were finished at once.
typedef struct hf_propagator hf_propagator;

// The ways that a round's records took. Values follow them with no keys.
typedef struct hf_route hf_route;

// A rank's list of arrays that never change, numbered from 0. They stay in memory while the budget has room, and
// otherwise lie in the state folder. P cannot change while it holds an array.
typedef struct hf_shelf hf_shelf;

// This process's place in a job. It may move between threads; a call that overlaps another is refused.
typedef struct hf_world hf_world;

// What became of a call: `HF_OK`, or one of `HF_ERROR_*`.
typedef int32_t hf_status;

// Gathers `bytes` bytes from every rank into `all`, in order of rank, as `MPI_Allgather` does.
typedef int (*hf_all_gather)(void *context, const void *mine, void *all, size_t bytes);

// The processes that another launcher, such as `mpirun`, has started.
typedef struct hf_peers {
    // This one's number.
    uint32_t rank;
    // How many there are.
    uint32_t size;
    // It is used only while joining.
    hf_all_gather all_gather;
    // Passed to it.
    void *context;
} hf_peers;

// The options of `hashferry run`, for a job that it does not start. Zero or NULL is the default of each.
typedef struct hf_settings {
    // Where commits go, so that launching again resumes. Default on one host: a new folder, removed on success.
    const char *dir;
    // Each process's budget. Default: its share of the machine's free memory.
    uint64_t memory_bytes;
    // How long a partner may be unreachable. Default: 30 s.
    uint64_t timeout_ms;
    // Commit at the first safe point after every so many rounds. Default: every few seconds.
    uint64_t commit_every;
    // This machine's name or address, which picks the network. Default: its host name.
    const char *host;
    // The `hashferry` command, which runs the agents. Default: the one on the `PATH`.
    const char *program;
    // Act as so many machines on this one.
    uint16_t machines;
    // Store nothing.
    bool no_commit;
    // `dir` is one folder that every machine sees and that outlives them, so make no second copies.
    bool shared_storage;
    // Send all traffic through routers that talk TCP, also within a machine.
    bool tcp_only;
    // If both copies of part of the last commit are lost, go further back, to the start if need be.
    bool accept_loss;
    // Carry on from a folder that was committed at another P.
    bool resize;
    // Carry on though the program or an input has changed since the folder's commits.
    bool accept_changes;
    // Files or folders to check, though the solver may not open them. Each list ends with NULL.
    const char *const *inputs;
    // The same for those that may differ between hosts. Ranks must then stay on theirs.
    const char *const *host_inputs;
    // Files or folders that are not checked, such as one that the solver reads and then writes.
    const char *const *outputs;
    // The names of the variables of the environment that the answer depends on.
    const char *const *env;
    // The network interfaces for the job's traffic, with commas between. Default: the one that `host` is on.
    const char *interface;
    // In place of `commit_every`, commit after each such stretch of running time.
    uint64_t commit_interval_ms;
} hf_settings;

// What a rank has sent and what it holds.
typedef struct hf_stats {
    // The process's peak resident size.
    uint64_t peak_rss_bytes;
    // Retained routing metadata.
    uint64_t routing_bytes;
    // Retained slot lists that never leave the process.
    uint64_t local_bytes;
    // Retained entries that this rank sends, receives or relays, at their value's size and at least 8 bytes.
    uint64_t traffic_bytes;
    // Frames sent in this attempt.
    uint64_t messages;
    // Rings to other ranks and to its router.
    uint64_t links;
    // Rounds since the job began or was last resized.
    uint64_t rounds;
} hf_stats;

// How records differ. All ranks use the same form in a round, and the same width.
typedef uint32_t hf_form;

// The records that one rank sends in a round. Each goes to the owner of its hash.
typedef struct hf_records {
    // How many.
    size_t count;
    // One for each.
    const uint32_t *hashes;
    // The records, back to back.
    const void *data;
    // The bytes of one, unless they are ragged.
    size_t width;
    // `HF_FIXED`, `HF_TAGGED` or `HF_RAGGED`.
    hf_form form;
    // One for each, unless they are fixed.
    const uint32_t *marks;
    // The name of their type, such as "uint64_t" or "struct walker". Ranks that differ in it get an error.
    // Under `--commit-every`, a journal holds the round only if it is a number's, or starts with "dense ", which says
    // that the type has no padding.
    const char *type;
} hf_records;

// Takes a bounded share of the records that arrive, in an order that depends only on the job and P. `data` is
// aligned for any type. `marks` is NULL for fixed records.
typedef int (*hf_receive)(void *context, size_t count, const void *data, const uint32_t *marks);

// The type of a value's elements. Integers wrap when they are added. A value is `width` elements, so a complex
// number is `HF_F64` at width 2.
typedef uint32_t hf_type;

// One end of a route's entries, in the order in which its records were sent, or arrived.
typedef struct hf_ends {
    // How many.
    size_t count;
    // The solver's own number for each, which replays hand back. Numbers that lie close together pack best.
    const uint32_t *slots;
    // A few more bits for each, or NULL for all zero.
    const uint32_t *tags;
} hf_ends;

// A retained round. Handles count up from 1, none is used twice, and they are the same on all ranks and after a resume.
typedef uint64_t hf_layer;

// Which way a replay's values travel.
typedef uint32_t hf_direction;

// A run of a layer's entries at one of their ends, a few hundred at most.
typedef struct hf_entries {
    // How many.
    size_t count;
    // Their slots.
    const uint32_t *slots;
    // Their tags, which are zero if none were retained.
    const uint32_t *tags;
    // The first one's position. With `HF_BOTH`, the targets are counted after the sources.
    size_t first;
} hf_entries;

// Fills in a value for each of the entries.
typedef int (*hf_gather)(void *context, const struct hf_entries *entries, void *values);

// Takes the value that has arrived for each of the entries.
typedef int (*hf_scatter)(void *context, const struct hf_entries *entries, const void *values);

// How a reduction combines two numbers.
typedef uint32_t hf_operation;

// The round that made a layer.
typedef struct hf_round_kind {
    // Whether it was a shift round.
    bool is_shift;
    // If not, whether it combined.
    bool combine;
    // If so, its shift.
    uint32_t shift;
} hf_round_kind;

// Fills in `kind`, which starts as an open round that does not combine.
typedef int (*hf_describe)(void *context, hf_layer layer, struct hf_round_kind *kind);

// A step of a loop. It returns `HF_OK` or `HF_STOP`. Anything else, such as the status of a failed call, ends the
// attempt. `result` is zeroed room for the loop's result, which counts only with `HF_STOP`.
typedef hf_status (*hf_step)(void *context, uint64_t number, void *result);

// A single step. It fills in `result`, which starts as zeros, and returns `HF_OK`. Anything else ends the attempt.
typedef hf_status (*hf_single_step)(void *context, void *result);

// The step of `hf_write`. A rank that has something to write makes a file at the path `draft`, and closes it.
typedef hf_status (*hf_write_step)(void *context, const char *draft);

// Sets whether the partner `key ^ shift` gains `-sin θ` times the key's coefficient, and not `+sin θ` times it. The
// gate acts on every key that is given.
typedef int (*hf_signs)(void *context, const uint64_t *shift, const uint64_t *keys, size_t count, bool *is_negative);

// Sets whether a term may ask for a partner with each key.
typedef int (*hf_keep)(void *context, const uint64_t *keys, size_t count, bool *is_kept);

// Sets what a coefficient of 1 on each key adds to the value.
typedef int (*hf_worth)(void *context, const uint64_t *keys, size_t count, double *worths);

// The rules of a solver's terms. Each callback gets `count` keys that lie back to back, and its answer for a key
// depends on nothing but that key and the shift.
typedef struct hf_algebra {
    // The sign of a pair.
    hf_signs signs;
    // The truncation, or NULL for none.
    hf_keep keep;
    // The state.
    hf_worth worth;
    // Passed to each. It must last as long as the propagator.
    void *context;
    // The terms to take through a stage together, or 0 for as many as fit the cache. More make for larger calls.
    size_t block_terms;
    // The key 0 is worth 1, and any other term with a coefficient of 1 has a value from -1 to 1 after any gates, as a
    // Pauli string has. Otherwise an unknown error is `DBL_MAX`.
    bool is_bounded;
    // `keep` only truncates, and the other rules hold for any key. Errors are then estimated without it, and are smaller.
    bool keep_only_truncates;
} hf_algebra;

// The sizes of a build, over all ranks.
typedef struct hf_summary {
    // The terms that it made, the observable's included.
    uint64_t terms;
    // The pairs, over all gates and before pruning.
    uint64_t pairs;
    // The time that it took.
    double seconds;
} hf_summary;

// Where an evaluation's errors come from.
typedef uint32_t hf_accuracy;

// How far an evaluation may be from that of the untruncated circuit.
typedef struct hf_errors {
    // With `HF_ACCURACY_OFF`, the next three are NaN, NULL and NaN.
    hf_accuracy accuracy;
    // The value's error.
    double value_error;
    // Each slope's. They lie there until the next evaluation.
    const double *gradient_error;
    // The share of the observable's squared norm, without its constant, that the build has kept. It is NaN if an earlier
    // release made the build, or if `keep` alone truncated it.
    double kept;
    // The time that they took.
    double seconds;
    // An earlier release has stored the evaluation, under other rules of truncation than today's.
    bool earlier_rules;
} hf_errors;

// Whether evaluations come with their errors.
typedef uint32_t hf_error_mode;

// The terms of one rank that count toward the value, which is the sum of their coefficients times their worths.
typedef struct hf_worths {
    // How many. Leave out those that are worth 0, since whatever only feeds them is then skipped.
    size_t count;
    // Their slots, each at most once.
    const uint32_t *slots;
    // The worth of each.
    const double *worths;
} hf_worths;

// What the solver's own arithmetic has found.
typedef struct hf_built {
    // The point of the build.
    const double *point;
    // The coefficient in each slot after the last gate.
    const double *values;
} hf_built;

// Where the sends of a layer go.
typedef uint32_t hf_targets;

// What all layers of an `hf_add_tape` have in common. It is the same on all ranks.
typedef struct hf_add_options {
    // The words of a key.
    size_t words;
    // `HF_SPREAD`, `HF_HOT` or `HF_SHIFTED`.
    hf_targets targets;
    // Each send has a tag. Otherwise its tag is the number of its layer.
    bool has_tags;
    // No layer depends on keys that an earlier one has added to the index. Keys are then looked up a wave at a time,
    // which saves two exchanges a layer while recording.
    bool has_fixed_index;
} hf_add_options;

// One rank's part of a layer.
typedef struct hf_sends {
    // How many.
    size_t count;
    // The slot of each sender.
    const uint32_t *slots;
    // The key of each target, back to back.
    const uint64_t *keys;
    // The owner hash of each target.
    const uint32_t *hashes;
    // A number for each send, if the tape has tags.
    const uint32_t *tags;
    // With `HF_SHIFTED`, the hash of the layer's generator.
    uint32_t shift;
} hf_sends;

// The solver's index. It fills in the slot of each of `count` keys that lie back to back, as `hf_keys_insert` does.
typedef int (*hf_resolve)(void *context, size_t count, const uint64_t *keys, uint32_t *slots);

// Sets each of `to` to a linear function of its `from`, for a run of sends. Going backward, `from` is the value of the
// target, and `to` is added to the sender. The two arrays do not overlap.
typedef int (*hf_weigh)(void *context, const struct hf_entries *senders, const void *from, void *to);

// The terms of one rank that ask for their partners in a layer.
typedef struct hf_asks {
    // The layer's generator, which is the same on all ranks. A term's partner is its key XOR this.
    const uint64_t *shift;
    // How many.
    size_t count;
    // Their slots, each at most once.
    const uint32_t *slots;
    // Their own keys, back to back. They are read before `resolve` is called.
    const uint64_t *keys;
    // A number below 65536 for each pair, as seen from the term that asks, or NULL for all 0.
    const uint32_t *tags;
} hf_asks;

// An array that a tape asks for within its own steps, where it may come from declared state.
typedef struct hf_source {
    // Gives its items and their number. They must lie there until it is called again, or the tape's call returns. It
    // may be called in every step, and in a resumed run not at all.
    int (*open)(void *context, const void **data, size_t *count);
    // Passed to it.
    void *context;
} hf_source;

// Some pairs, no two of which share a term. Each has two values, of which the first is that of a term that asked.
typedef struct hf_pairs {
    // How many.
    size_t count;
    // The layer of each.
    const uint32_t *layers;
    // The tag that its first term gave it.
    const uint32_t *tags;
} hf_pairs;

// Some terms, each with a run of layers that do not pair it.
typedef struct hf_idle {
    // How many.
    size_t count;
    // Their keys, back to back.
    const uint64_t *keys;
    // The first layer of each run.
    const uint32_t *from;
    // The layer after its last.
    const uint32_t *until;
} hf_idle;

// What layers do to values. Calls come on any rank and in any order that the pairs allow, and may be repeated, so each
// result must follow from its own arguments alone. A function that is never needed may be NULL.
typedef struct hf_pair_kernel {
    // Replaces the two values of each pair with those after its layer.
    int (*turn)(void *context, const struct hf_pairs *pairs, void *values);
    // Takes each term's value through its run of layers. A value of 0 must stay 0.
    int (*idle)(void *context, const struct hf_idle *terms, void *values);
    // Replaces the adjoints after `turn` with those before it, and adds to any of the sums.
    int (*turn_back)(void *context, const struct hf_pairs *pairs, const void *before, void *adjoints, double *sums);
    // The same for `idle`.
    int (*idle_back)(void *context, const struct hf_idle *terms, const void *before, void *adjoints, double *sums);
    // What each of them gets.
    void *context;
} hf_pair_kernel;

// What a tape of pairs holds. The pointers are dead once the step ends, or a call takes the tape and a world.
typedef struct hf_pair_results {
    // The pairs that all ranks recorded. It is 0 until the tape is compiled, as are the next two.
    uint64_t pairs;
    // Those that can reach an output.
    uint64_t kept_pairs;
    // The stages of a pass, each of which takes an exchange at most.
    uint64_t stages;
    // The length of `outputs`.
    size_t output_count;
    // The value of each output after the last forward pass.
    const void *outputs;
    // The length of `sums`.
    size_t sum_count;
    // The kernel's sums over all ranks, after the last backward pass.
    const double *sums;
    // The length of `input_adjoints`, which is 0 unless the last pass went backward.
    size_t input_count;
    // The adjoint of each input.
    const void *input_adjoints;
} hf_pair_results;

// What a region is. Use `HF_ARRAY_OF(type)` for numbers, so that they cannot be restored as anything else.
//
// Whatever it is, a cut finds its changes by the checksums of blocks of 64 KiB, and writes only those that differ.
typedef uint32_t hf_change;

// A part of the solver's state. A region that a commit does not name is dropped.
typedef struct hf_region {
    // Any text.
    const char *name;
    // Its contents.
    const void *data;
    // Their size.
    size_t bytes;
    // `HF_ARRAY_OF(type)`, `HF_REWRITTEN`, `HF_KEPT`, `HF_SHELF`, `HF_PAIRING` or `HF_KERNEL_PAIRING`.
    hf_change change;
} hf_region;

// Runs just before the regions are read: when a commit is made, a few times a second to price one, at the safe point
// after an `hf_commit`, and from then on while a region is kept. It may fill them in, so state that has to be
// serialised first costs nothing at the other safe points. What they point to must outlive the callback.
typedef int (*hf_prepare)(void *context);

// Takes the whole of a region. `data` is aligned for any type.
typedef int (*hf_take)(void *context, const void *data, size_t bytes);

// Where a key lives at the new P.
typedef struct hf_home {
    // A hash that its new owner owns.
    uint32_t hash;
    // Its slot there.
    uint32_t slot;
} hf_home;

// How a job's contributions travel.
typedef uint32_t hf_traffic;

// What a solver declares about its job. Counts are for all ranks together.
typedef struct hf_sizes {
    // The keys.
    uint64_t keys;
    // What the owner holds for each: the key, its place in the index, and its values.
    uint64_t bytes_per_key;
    // The layers that are retained at one time.
    uint64_t layers;
    // Their entries.
    uint64_t entries;
    // The entries of the largest round.
    uint64_t largest_round;
    // The bytes of a record in a round.
    uint32_t record_bytes;
    // The bytes of the widest value in a replay, doubled if it goes both ways at once.
    uint32_t value_bytes;
    // The bits of an entry's tags, at both ends together.
    uint32_t tag_bits;
    // `HF_EVEN`, `HF_COMBINED`, `HF_SKEWED` or `HF_SHIFTS`.
    hf_traffic traffic;
    // With `HF_SHIFTS`, how many different ones there are.
    uint64_t shifts;
    // What each process holds besides, whatever P is.
    uint64_t fixed_bytes;
} hf_sizes;

// A process's memory account.
typedef struct hf_budget {
    // The most that may be charged.
    uint64_t limit_bytes;
    // What is charged now.
    uint64_t used_bytes;
    // The most that was ever charged.
    uint64_t peak_bytes;
} hf_budget;

// A result of any size. The step points it at bytes that outlast the step's return. Its caller gets a copy, which lasts
// until that thread's next step.
typedef struct hf_bytes {
    // They have no alignment.
    const void *data;
    // Their number.
    size_t bytes;
} hf_bytes;

// It succeeded.
#define HF_OK 0

// An argument is null or out of range, or a rule of the library was broken.
#define HF_ERROR_USAGE 1

// The job itself is bad.
#define HF_ERROR_INPUT 2

// The memory budget cannot be met.
#define HF_ERROR_BUDGET 3

// The attempt is over. The message names the cause, such as a rank that died, and the agents have shown it.
#define HF_ERROR_STOPPED 4

// The solver's own error, such as a callback that did not return 0.
#define HF_ERROR_SOLVER 5

// A system call failed, or bytes from a partner or a commit do not decode.
#define HF_ERROR_SYSTEM 6

// A bug in hashferry.
#define HF_ERROR_INTERNAL 7

// Each has `width` bytes.
#define HF_FIXED 0

// Each has `width` bytes, and a number in `marks` that travels beside it.
#define HF_TAGGED 1

// Each has its own length in bytes, in `marks`.
#define HF_RAGGED 2

// `double`.
#define HF_F64 1

// `float`.
#define HF_F32 2

// `uint64_t`.
#define HF_U64 3

// `int64_t`.
#define HF_I64 4

// `uint32_t`.
#define HF_U32 5

// `int32_t`.
#define HF_I32 6

// `uint8_t`, which also carries any struct that is never added. To save one, name it with `hf_name_type`.
#define HF_U8 7

// `int8_t`.
#define HF_I8 8

// From sources to targets. The values of combined entries are added.
#define HF_FORWARD 1

// From targets to sources.
#define HF_BACKWARD 2

// Both at once, so that each end of an entry gets the other's value.
#define HF_BOTH 3

// Their sum.
#define HF_SUM 1

// The smaller. A NaN loses to any number.
#define HF_MIN 2

// The larger. A NaN loses to any number.
#define HF_MAX 3

// What a step returns, on all ranks at once, to end its loop. It is no number that a failure would give.
#define HF_STOP 1398034256

// They are switched off.
#define HF_ACCURACY_OFF 0

// Nothing was truncated, and they bound the rounding.
#define HF_ACCURACY_EXACT 1

// They are cautious estimates.
#define HF_ACCURACY_ESTIMATED 2

// The point has left what the build can answer, by its growth or by its errors. A build at this point may do better.
#define HF_ACCURACY_STRAYED 3

// Some are at or near the limits, which hold for any answer. The value may still have a narrow bound.
#define HF_ACCURACY_UNKNOWN 4

// They do, which is the default.
#define HF_ERRORS_ON 1

// The next ones have only their growth, but the job's memory need allows for later ones that do.
#define HF_ERRORS_PAUSED 2

// None does.
#define HF_ERRORS_OFF 0

// Anywhere.
#define HF_SPREAD 0

// Often to the same few keys, so that they are worth combining.
#define HF_HOT 1

// Each to its own key XOR the layer's generator, under an `hf_linear_hash`.
#define HF_SHIFTED 2

// Bytes whose type `hf_name_region` has given.
#define HF_REWRITTEN 0

// The same as `HF_REWRITTEN`.
#define HF_APPENDED 1

// It need not be in memory, since `hf_commit` wrote it and every safe point since has kept it. Any other region is
// refused. `data` and `bytes` are ignored.
#define HF_KEPT 2

// `data` is an `hf_shelf` from `hf_shelf_new`. `bytes` is ignored.
#define HF_SHELF 3

// `data` is an `hf_pairing` from `hf_pairing_new`. `bytes` is ignored.
#define HF_PAIRING 4

// The same for an `hf_kernel_pairing` with no name.
#define HF_KERNEL_PAIRING 5

// Open rounds, to keys that are spread evenly.
#define HF_EVEN 0

// Open rounds that combine, so that any key may be hot.
#define HF_COMBINED 1

// Open rounds that do not combine, in which every rank may send to the same one.
#define HF_SKEWED 2

// Shift rounds.
#define HF_SHIFTS 3

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// Why this thread's last failed call failed, or "". The text lasts until its next failure.
const char *hf_error_message(void);

// Joins the job that `hashferry run` started this process for. Run by itself, the process is a job of one rank that
// stores nothing. `fingerprint` is any bytes that tell this job from others: a folder with another job is refused.
hf_status hf_join(const void *fingerprint, size_t bytes, struct hf_world **world);

// Forms a job from processes that are running already, and starts an agent on each of their machines. Collective.
// Start each as `hashferry watch PROGRAM`, unless the job makes no commits.
// `settings` may be NULL. All ranks give the same, but for `host`, `interface` and paths.
hf_status hf_join_among(const struct hf_peers *peers,
                        const struct hf_settings *settings,
                        const void *fingerprint,
                        size_t bytes,
                        struct hf_world **world);

// Leaves the job in good order, once every rank has called this, and frees the world, also if it fails.
hf_status hf_finish(struct hf_world *world);

// Ends the job for all ranks, and frees the world. The launcher shows `message` once, or `hf_error_message()` if it
// is NULL, and takes its exit status from `status`. It may kill this process before the call returns.
//
// Within a step it frees nothing, and every later call on the world fails.
hf_status hf_fail(struct hf_world *world, hf_status status, const char *message);

// Names the type of what the next `hf_broadcast`, `hf_forward` or `hf_backward` sends as mere bytes. Ranks that differ
// in that name, or in whether they give one, get an error.
//
// Before a column, variable or array is declared, or a step is run, it names the type of that or of its result. A result
// needs it, and so does state of more than one `HF_U8`. The name is then one that `HF_DESCRIBE` has described, or a number
// such as `"double"` or `"uint64_t[2]"`. A resumed job that has another name or other fields is refused.
hf_status hf_name_type(struct hf_world *world,
                       const char *name);

// Makes the next commit hold the state, and no journal. Call it before sending bytes that may differ when the round
// is run again. The library does so itself for the padding of structs. It matters only under `--commit-every`.
hf_status hf_skip_journal(struct hf_world *world);

// This process's number, from 0. `UINT32_MAX` if `world` is NULL.
uint32_t hf_rank(const struct hf_world *world);

// The number of processes, P. 0 if `world` is NULL.
uint32_t hf_size(const struct hf_world *world);

// Whether this attempt carries on from a commit.
bool hf_is_resumed(const struct hf_world *world);

// Tells the progress display how many keys this rank holds, and how far the job has come.
hf_status hf_show_progress(struct hf_world *world, uint64_t keys, uint64_t work_done, uint64_t work_total);

// Adds a line to the job's result, which is printed once, when the job has finished. Call it on rank 0. A solver with
// safe points of its own may do so only after the last of them.
hf_status hf_publish(struct hf_world *world, const void *result, size_t bytes);

// The same under a key, anywhere in a solver with its own safe points. The same key replaces its line. Later commits hold it, so
// a resumed solver may publish it again or not.
hf_status hf_publish_as(struct hf_world *world,
                        const char *key,
                        const void *line,
                        size_t bytes);

// Measures this rank. It reads every retained layer.
hf_status hf_measure(const struct hf_world *world, struct hf_stats *stats);

// The rank that owns the keys with this hash.
uint32_t hf_owner(uint32_t hash, uint32_t processes);

// A hash that `rank` owns, for a solver that has its own owner function. 0 unless `rank < processes`.
uint32_t hf_hash_for_rank(uint32_t rank, uint32_t processes);

// A hash for keys with no structure. 0 if `key` is NULL.
uint32_t hf_mixing_hash(const void *key, size_t bytes);

// Makes a linear hash of keys of `words` words, which spreads the span of `count` generators evenly over the ranks.
hf_status hf_linear_hash_new(size_t words,
                             uint64_t seed,
                             const uint64_t *generators,
                             size_t count,
                             struct hf_linear_hash **hash);

// Hashes `count` keys that lie back to back.
hf_status hf_linear_hash_keys(const struct hf_linear_hash *hash, const uint64_t *keys, size_t count, uint32_t *hashes);

// Frees a linear hash, or NULL.
void hf_linear_hash_free(struct hf_linear_hash *hash);

// Sends records to their owners, whoever those are. Collective. `route` may be NULL if none is wanted.
//
// With `combine`, equal records become one at each hop, and the values that follow them are added. The owner of a
// hot key then gets a few records, not one from every sender.
hf_status hf_open_round(struct hf_world *world,
                        const struct hf_records *records,
                        bool combine,
                        hf_receive receive,
                        void *context,
                        struct hf_route **route);

// Sends records whose hashes are hashes of this rank XOR `shift`. Collective, but a rank waits only for its few
// partners: one if P is a power of two.
hf_status hf_shift_round(struct hf_world *world,
                         const struct hf_records *records,
                         uint32_t shift,
                         hf_receive receive,
                         void *context,
                         struct hf_route **route);

// The records that this rank sent. 0 if `route` is NULL.
size_t hf_route_sent(const struct hf_route *route);

// The records that arrived here. 0 if `route` is NULL.
size_t hf_route_arrived(const struct hf_route *route);

// Frees a route, or NULL.
void hf_route_free(struct hf_route *route);

// Sends a value for each record that this rank sent, and fills in one for each that arrived here. Collective.
hf_status hf_forward(struct hf_world *world,
                     const struct hf_route *route,
                     hf_type type,
                     size_t width,
                     const void *sent,
                     size_t sent_count,
                     void *arrived,
                     size_t arrived_count);

// Replies with a value to each record that arrived here, and fills in the answer to each that was sent. Collective.
hf_status hf_backward(struct hf_world *world,
                      const struct hf_route *route,
                      hf_type type,
                      size_t width,
                      const void *replies,
                      size_t reply_count,
                      void *answers,
                      size_t answer_count);

// Narrows a route to the entries whose flags are not zero. Collective. There is a flag for each record that was
// sent and each that arrived, and the two ends of an entry must agree.
hf_status hf_route_keep(struct hf_world *world,
                        struct hf_route *route,
                        const uint8_t *sent_flags,
                        size_t sent_count,
                        const uint8_t *arrived_flags,
                        size_t arrived_count);

// Adds another route's entries after this one's, so that one layer can hold both. All ranks must do the same.
hf_status hf_route_append(struct hf_route *route, const struct hf_route *other);

// Makes open rounds cross a grid of ranks, with at most so many ways out of a hop, from 2 to 32. Collective. Without
// it the library chooses, which is faster beyond 64 processes. It changes the order of arrival, so a commit keeps it.
hf_status hf_set_radix(struct hf_world *world, uint32_t radix);

// Says how a type is defined, for `hf_name_type` and `hf_name_region`. `HF_DESCRIBE` calls it. The types within it must
// be numbers, or have been described. A definition in double quotes is taken as it stands.
hf_status hf_describe_type(struct hf_world *world, const char *name, const char *definition);

// Gives the type of a region that is no `HF_ARRAY_OF`, or of its elements. That is a described one, or a number such as
// `"double"`. Call it once, before the region is restored or saved. It cannot come back with other fields.
hf_status hf_name_region(struct hf_world *world, const char *region, const char *type);

// Keeps a route, with the slots at its two ends. Collective, but it sends nothing. The route may then be freed.
hf_status hf_retain(struct hf_world *world,
                    const struct hf_route *route,
                    const struct hf_ends *sources,
                    const struct hf_ends *targets,
                    hf_layer *layer);

// Sets `count` to the number of retained layers, and lists as many as `capacity` allows, oldest first.
hf_status hf_list_layers(const struct hf_world *world, hf_layer *layers, size_t capacity, size_t *count);

// Frees the layers before `layer`, in memory now and on disk at the next commit. Collective.
hf_status hf_drop_layers_before(struct hf_world *world, hf_layer layer);

// Frees `layer` and all after it. Collective.
hf_status hf_drop_layers_from(struct hf_world *world, hf_layer layer);

// Replays a layer: each entry reads `from` at the slot of one end, and adds to `to` at the slot of the other. Both
// arrays have `slots` values. They may be the same, since all reads come first. Collective, but a rank with no part in
// the layer waits for nobody.
hf_status hf_replay(struct hf_world *world,
                    hf_layer layer,
                    hf_direction direction,
                    hf_type type,
                    size_t width,
                    const void *from,
                    void *to,
                    size_t slots);

// The first half of `hf_replay`. It reads `from`, which may then change, and waits for nobody. Do local work, and
// then call `hf_replay_add` or `hf_replay_scatter`.
hf_status hf_replay_read(struct hf_world *world,
                         hf_layer layer,
                         hf_direction direction,
                         hf_type type,
                         size_t width,
                         const void *from,
                         size_t slots);

// Like `hf_replay_read`, with values that a callback computes, a run at a time.
hf_status hf_replay_gather(struct hf_world *world,
                           hf_layer layer,
                           hf_direction direction,
                           hf_type type,
                           size_t width,
                           hf_gather gather,
                           void *context);

// The second half of a replay. It waits for the values, and adds them to `to`, which has `slots` of them.
hf_status hf_replay_add(struct hf_world *world, void *to, size_t slots);

// Like `hf_replay_add`, with a callback that takes the values, a run at a time and in a fixed order.
hf_status hf_replay_scatter(struct hf_world *world, hf_scatter scatter, void *context);

// Combines all ranks' values, element by element, in a fixed order. Every rank gets the same bits. Collective.
hf_status hf_all_reduce(struct hf_world *world, hf_operation operation, hf_type type, void *values, size_t count);

// Gives every rank the bytes of rank `root`. Collective.
hf_status hf_broadcast(struct hf_world *world, uint32_t root, void *data, size_t bytes);

// Returns once every rank has called it.
hf_status hf_barrier(struct hf_world *world);

// Declares a table for keys of `words` 64-bit words, which a resumed job gets back filled. Collective. A key belongs
// to the owner of its `hash`, or of its `hf_mixing_hash` if that is NULL. It is saved until it is freed.
hf_status hf_keys_declare(struct hf_world *world,
                          const char *name,
                          size_t words,
                          const struct hf_linear_hash *hash,
                          struct hf_keys **keys);

// The same for a table whose keys belong only at their owners. `hf_keys_insert` refuses another rank's key, and a
// resize from one rank may deal the keys out even after that call.
hf_status hf_keys_declare_owned(struct hf_world *world,
                                const char *name,
                                size_t words,
                                const struct hf_linear_hash *hash,
                                struct hf_keys **keys);

// Gives all keys in slot order, and their number. It is refused outside a step. The pointer is dead once that step ends
// or the keys change.
hf_status hf_keys_open(const struct hf_keys *keys, const uint64_t **data, size_t *count);

// The keys alone, or NULL if `keys` is. Where `hf_keys_open` is refused, this prints why and exits with 1.
const uint64_t *hf_keys_data(const struct hf_keys *keys);

// Likewise their number, or 0 if `keys` is NULL.
size_t hf_keys_count(const struct hf_keys *keys);

// The owner hash of each of `count` keys that lie back to back.
hf_status hf_keys_hash(const struct hf_keys *keys, const uint64_t *data, size_t count, uint32_t *hashes);

// Fills in the slot of each key. Missing keys are added, with a row in each column.
hf_status hf_keys_insert(struct hf_keys *keys, const uint64_t *data, size_t count, uint32_t *slots);

// Fills in the slot of each key, or `HF_ABSENT`. Any number of threads may do so at once.
hf_status hf_keys_find(struct hf_keys *keys, const uint64_t *data, size_t count, uint32_t *slots);

// Adds those of the keys that this rank owns.
hf_status hf_keys_insert_own(struct hf_world *world, struct hf_keys *keys, const uint64_t *data, size_t count);

// Sends keys to their owners in an open round, where they are inserted. Collective. `slots` is set to those of the
// `hf_route_arrived` keys that came here, and lasts as long as the route, and at least until the next insertion.
hf_status hf_keys_send(struct hf_world *world,
                       struct hf_keys *keys,
                       const uint64_t *data,
                       size_t count,
                       bool combine,
                       struct hf_route **route,
                       const uint32_t **slots);

// Erases the keys whose flags are false, with their rows in all columns. There is a flag for each slot. The others keep
// their order and are numbered anew, so layers with the old slots no longer fit.
hf_status hf_keys_retain(struct hf_keys *keys, const bool *is_kept, size_t count);

// Removes all keys, and empties the columns.
hf_status hf_keys_clear(struct hf_keys *keys);

// Frees the index. The next search builds it again.
hf_status hf_keys_drop_index(struct hf_keys *keys);

// Says that the slots of all layers are this table's, so that they are split after a resize to more processes. It is
// for layers that no build could make again. Collective, and before any step. `describe` may be NULL.
hf_status hf_keys_carry_layers(struct hf_world *world, struct hf_keys *keys, hf_describe describe, void *context);

// Frees a table, or NULL. Its columns can then only be freed.
void hf_keys_free(struct hf_keys *keys);

// Declares an array with a row of `width` elements for each key. Collective. It grows with the table, where a new key
// gets the row `fill`, or zeros if that is NULL, and moves with it when P changes. If `name` is NULL it is never
// saved, and each step finds it filled anew.
hf_status hf_column_declare(struct hf_world *world,
                            struct hf_keys *keys,
                            const char *name,
                            hf_type type,
                            size_t width,
                            const void *fill,
                            struct hf_array **array);

// Declares `count` elements that start as `initial`, or as zeros if that is NULL. Collective. Ranks that differ in them
// after a step get an error. After a resize, every rank has them.
hf_status hf_variable_shared(struct hf_world *world,
                             const char *name,
                             hf_type type,
                             size_t count,
                             const void *initial,
                             struct hf_array **array);

// Like `hf_variable_shared`, for each rank's part of `count` sums. A resize keeps their totals over the ranks.
hf_status hf_variable_sum(struct hf_world *world,
                          const char *name,
                          hf_type type,
                          size_t count,
                          const void *initial,
                          struct hf_array **array);

// Like `hf_variable_shared`, for elements that are a rank's own. P cannot change while they are declared.
hf_status hf_variable_own(struct hf_world *world,
                          const char *name,
                          hf_type type,
                          size_t count,
                          const void *initial,
                          struct hf_array **array);

// Declares a rank's own array, which starts empty. Collective. P can change only while it is empty.
hf_status hf_array_declare(struct hf_world *world, const char *name, hf_type type, struct hf_array **array);

// Gives the elements, which may be written, and their number. It is refused outside a step. The pointer is dead once
// that step ends or the number changes.
hf_status hf_array_open(struct hf_array *array, void **data, size_t *count);

// The elements alone, or NULL if `array` is. Where `hf_array_open` is refused, this prints why and exits with 1.
void *hf_array_data(struct hf_array *array);

// Likewise their number, or 0 if `array` is NULL.
size_t hf_array_count(const struct hf_array *array);

// Sets the number of elements of a rank's own array. New ones are zero.
hf_status hf_array_resize(struct hf_array *array, size_t count);

// Frees an array, or NULL.
void hf_array_free(struct hf_array *array);

// Declares an empty shelf of arrays of `type`. Collective. It is saved until it is freed, and opens only within a step.
hf_status hf_shelf_declare(struct hf_world *world, const char *name, hf_type type, struct hf_shelf **shelf);

// An empty shelf for a solver with its own safe points, which names it there as a region of `HF_SHELF`.
hf_status hf_shelf_new(struct hf_world *world, hf_type type, struct hf_shelf **shelf);

// Gives such a shelf the arrays that were saved under `name`, or none in a new job. Call it once for a name, before the
// first safe point. The arrays stay on the disk until they are read.
hf_status hf_shelf_restore(struct hf_world *world, const char *name, struct hf_shelf *shelf);

// Adds a copy of an array of `count` elements, which may be 0.
hf_status hf_shelf_append(struct hf_world *world, struct hf_shelf *shelf, const void *data, size_t count);

// Gives the number of arrays.
hf_status hf_shelf_arrays(struct hf_world *world, const struct hf_shelf *shelf, size_t *arrays);

// Gives the number of elements of one array. It reads no disk.
hf_status hf_shelf_count(struct hf_world *world, const struct hf_shelf *shelf, size_t number, size_t *count);

// Copies an array, which must have `count` elements. The disk reads ahead in the direction from the last array that was
// read to this one.
hf_status hf_shelf_read(struct hf_world *world, const struct hf_shelf *shelf, size_t number, void *into, size_t count);

// Keeps the first so many arrays, and frees the memory and the disk of the rest.
hf_status hf_shelf_truncate(struct hf_world *world, struct hf_shelf *shelf, size_t arrays);

// Frees a shelf, or NULL.
void hf_shelf_free(struct hf_shelf *shelf);

// Calls `step` for each number below `count`, or until it returns `HF_STOP`. Collective. Only a stop fills in the
// `bytes` of `result`, which must be the same on all ranks. Name their type with `hf_name_type` just before.
//
// A safe point follows each step, and saves all declared state, the layers and the solver's place. A resumed program
// runs from its top, skips what is done, and gets the saved results. A step either opens declared state and runs
// rounds, or holds further steps. Unlike other callbacks, it may make any call on the world but `hf_finish`.
hf_status hf_steps(struct hf_world *world, uint64_t count, hf_step step, void *context, void *result, size_t bytes);

// A single step. Collective. The `bytes` of its result must be the same on all ranks. They are saved, so `result` gets
// them also when the step is skipped. Name their type with `hf_name_type` just before.
hf_status hf_once(struct hf_world *world, hf_single_step step, void *context, void *result, size_t bytes);

// An `hf_once` that a port has added, and that the folders of earlier releases therefore lack.
hf_status hf_new_once(struct hf_world *world, hf_single_step step, void *context, void *result, size_t bytes);

// Like `hf_once`, for a step that retains layers and is run again after a resize. Its result may differ between ranks.
// It only reads declared state, and a resize is refused if what it opened has changed since.
hf_status hf_build(struct hf_world *world, hf_single_step step, void *context, void *result, size_t bytes);

// A single step that writes a file. Collective, with one path or each rank with its own. It waits for a commit, calls
// `step` on every rank, and then renames the draft to `path`. So that file is always whole, and a machine that wakes
// after it was taken over cannot set it back. The step may hold no further steps.
hf_status hf_write(struct hf_world *world, const char *path, hf_write_step step, void *context);

// Commits the declared state, and returns once that is durable everywhere. Collective, and between steps.
hf_status hf_checkpoint(struct hf_world *world);

// Starts a circuit for keys of `words` 64-bit words, and points of `parameters` numbers.
hf_status hf_circuit_new(size_t words, size_t parameters, struct hf_circuit **circuit);

// Adds a term of the observable. Terms with one key add up.
hf_status hf_circuit_term(struct hf_circuit *circuit, const uint64_t *key, double coefficient);

// Adds a rotation by `scale * point[parameter]`, or by `scale` with `HF_NO_PARAMETER`. It acts on the terms whose keys
// have an odd number of the bits of `test`, and pairs each with `key ^ shift`. An even number of bits are in both.
hf_status hf_circuit_gate(struct hf_circuit *circuit,
                          const uint64_t *shift,
                          const uint64_t *test,
                          uint32_t parameter,
                          double scale);

// Adds noise, which scales the terms whose keys have an odd number of the bits of `test` by `exp(-2 rate)`. The rate is
// `scale * point[parameter]`, or `scale` with `HF_NO_PARAMETER`, and may be negative.
hf_status hf_circuit_noise(struct hf_circuit *circuit, const uint64_t *test, uint32_t parameter, double scale);

// Frees a circuit, or NULL.
void hf_circuit_free(struct hf_circuit *circuit);

// Makes a propagator whose pairs are those that terms ask for at `point`. Collective. A term asks if its coefficient
// times the sine is larger in size than `*min_coefficient`, or always if that is NULL. It empties the circuit, which
// must still be freed. Nothing is built until it is needed.
hf_status hf_propagator_new(struct hf_world *world,
                            struct hf_circuit *circuit,
                            const struct hf_algebra *algebra,
                            const double *point,
                            const double *min_coefficient,
                            struct hf_propagator **propagator);

// Gives a gate with a parameter, if its sine is smaller in size than `floor`, the pairs that its slope needs. The
// default is from 0.001 to 0.1, by `min_coefficient`, and 0 adds none. All ranks must do the same.
hf_status hf_propagator_set_slope_floor(struct hf_world *world, struct hf_propagator *propagator, double floor);

// Says how many evaluations are to come, for the progress display.
hf_status hf_propagator_expect(struct hf_world *world, struct hf_propagator *propagator, uint64_t evaluations);

// Evaluates `count` points that lie back to back. Collective. Every rank gets a value, a gradient and a time for each,
// where the array is not NULL. Up to eight points share a pass, which changes no bit.
hf_status hf_propagator_evaluate(struct hf_world *world,
                                 struct hf_propagator *propagator,
                                 const double *points,
                                 size_t count,
                                 double *values,
                                 double *gradients,
                                 double *seconds);

// The sizes of the build, which is made unless they are known. Collective.
hf_status hf_propagator_summary(struct hf_world *world, struct hf_propagator *propagator, struct hf_summary *summary);

// Makes later evaluations use the pairs of another point, which takes a new build. All ranks must do the same.
hf_status hf_propagator_move_to(struct hf_world *world, struct hf_propagator *propagator, const double *point);

// Returns once the build and the evaluations so far are durable everywhere. Collective.
hf_status hf_propagator_commit(struct hf_world *world, struct hf_propagator *propagator);

// A last commit, which leaves the build out unless the job's folder is kept. Collective, and before `hf_publish`.
// The propagator can then only be freed.
hf_status hf_propagator_finish(struct hf_world *world, struct hf_propagator *propagator);

// Frees a propagator, or NULL.
void hf_propagator_free(struct hf_propagator *propagator);

// Reads the errors at one of the points of the last `hf_propagator_evaluate`, which count from 0.
hf_status hf_propagator_errors(const struct hf_propagator *propagator, size_t point, struct hf_errors *errors);

// Reads how many times more the build's pairs lose at one of those points than at their own. Over 3, the point has strayed.
// It is NaN with `HF_ERRORS_OFF`, if the evaluation was stored without one, or if a build at any point would have the same
// pairs.
hf_status hf_propagator_growth(const struct hf_propagator *propagator,
                               size_t point,
                               double *growth);

// Says whether later evaluations come with their errors. All ranks must do the same.
hf_status hf_propagator_set_errors(struct hf_world *world, struct hf_propagator *propagator, hf_error_mode mode);

// Lets the probe that estimates errors hold `*terms` terms, whatever time and memory that takes. NULL goes back to the
// default. All ranks must do the same, before the first build.
hf_status hf_propagator_set_error_terms(struct hf_world *world,
                                        struct hf_propagator *propagator,
                                        const uint64_t *terms);

// A pairing for a solver with its own safe points, which names it there as a region of `HF_PAIRING`. Collective. It empties
// the circuit, which must still be freed.
hf_status hf_pairing_new(struct hf_world *world,
                         struct hf_circuit *circuit,
                         struct hf_pairing **pairing);

// The same as declared state, which is saved until it is freed, and opens only within a step.
hf_status hf_pairing_declare(struct hf_world *world,
                             const char *name,
                             struct hf_circuit *circuit,
                             struct hf_pairing **pairing);

// Gives one from `hf_pairing_new` what was saved under `name`, which is nothing in a new job. Collective. Call it once,
// before the first safe point.
hf_status hf_pairing_restore(struct hf_world *world, const char *name, struct hf_pairing *pairing);

// Gives how many layers it has taken, and whether it is finished. Either may be NULL.
hf_status hf_pairing_progress(struct hf_world *world,
                              const struct hf_pairing *pairing,
                              uint64_t *layers,
                              bool *is_finished);

// Takes over the layer with the pairs of the circuit's next rotation. Collective. The layer can still be replayed until
// the next call. It has each pair once. The end whose tag is odd gains the sine times its partner, and the end whose tag
// is even loses that. `keys` are those of all `slots`, back to back. No term may ever change its slot.
hf_status hf_pairing_add(struct hf_world *world,
                         struct hf_pairing *pairing,
                         hf_layer layer,
                         const uint64_t *keys,
                         size_t slots);

// Ends the build, once each rotation has its layer. Collective. Nothing needs the solver's keys, index or values after
// it. Unless `built` is NULL on all ranks, the first evaluation fails if the value at that point is not the solver's own,
// as when a sign, a test or an angle was described wrongly.
hf_status hf_pairing_finish(struct hf_world *world,
                            struct hf_pairing *pairing,
                            const uint64_t *keys,
                            size_t slots,
                            const struct hf_worths *worths,
                            const struct hf_built *built);

// Does one stage's work toward the answer at a point. Collective. Call it until it sets `is_done`, with a safe point between
// the calls. Every rank then has the value and, unless that is NULL, the gradient. The first point takes the pruning too.
hf_status hf_pairing_evaluate_some(struct hf_world *world,
                                   struct hf_pairing *pairing,
                                   const double *point,
                                   double *value,
                                   double *gradient,
                                   bool *is_done);

// Frees a pairing, or NULL.
void hf_pairing_free(struct hf_pairing *pairing);

// Declares an empty tape. Collective. A value is one number of 4 or 8 bytes, 2 floats, or 2, 4 or 8 doubles.
hf_status hf_add_tape_declare(struct hf_world *world,
                              const char *name,
                              hf_type type,
                              size_t width,
                              const struct hf_add_options *options,
                              struct hf_add_tape **tape);

// Records the next layer. Collective, and within a step.
hf_status hf_add_tape_record(struct hf_world *world,
                             struct hf_add_tape *tape,
                             const struct hf_sends *sends,
                             hf_resolve resolve,
                             void *context);

// Ends the recording, in steps of its own. Collective. More layers may be recorded later.
hf_status hf_add_tape_finish(struct hf_world *world, struct hf_add_tape *tape, hf_resolve resolve, void *context);

// Takes the values of a saved array, by slot, through all layers, in steps of its own. Collective. If `weigh` is NULL,
// every weight is 1. It may open any other declared state.
hf_status hf_add_tape_replay(struct hf_world *world,
                             struct hf_add_tape *tape,
                             hf_direction direction,
                             struct hf_array *values,
                             hf_weigh weigh,
                             void *context);

// Forgets all layers. Collective, and within a step.
hf_status hf_add_tape_clear(struct hf_world *world, struct hf_add_tape *tape);

// Frees a tape, or NULL. Its layers go when a step next begins or ends.
void hf_add_tape_free(struct hf_add_tape *tape);

// Declares an empty tape, for terms that `hash` gives their owners. Collective. Values are as for
// `hf_add_tape_declare`. With `has_idle_terms`, layers also change terms that they do not pair, so the tape keeps keys.
hf_status hf_pair_tape_declare(struct hf_world *world,
                               const char *name,
                               hf_type type,
                               size_t width,
                               const struct hf_linear_hash *hash,
                               bool has_idle_terms,
                               struct hf_pair_tape **tape);

// Records the next layer, with each pair once, whichever of its terms asked. Collective, and within a step.
//
// Until the tape is compiled, `layer` can be replayed with `HF_BOTH`, which gives each term its partner's value. There,
// a pair's first term has twice the pair's tag, and its second has one more.
hf_status hf_pair_tape_record(struct hf_world *world,
                              struct hf_pair_tape *tape,
                              const struct hf_asks *asks,
                              hf_resolve resolve,
                              void *context,
                              hf_layer *layer);

// Ends the recording, drops what cannot reach an output, and cuts stages, in steps of its own. Collective. `keys` are
// those of all slots. `inputs` are the slots that have a value before the first layer, where all others start as 0, and
// `outputs` those whose values are wanted after the last. Passes need none of these, so they may then be freed.
hf_status hf_pair_tape_compile(struct hf_world *world,
                               struct hf_pair_tape *tape,
                               struct hf_source keys,
                               struct hf_source inputs,
                               struct hf_source outputs);

// Takes a value for each input to the outputs, in steps of its own. Collective.
hf_status hf_pair_tape_forward(struct hf_world *world,
                               struct hf_pair_tape *tape,
                               struct hf_source values,
                               const struct hf_pair_kernel *kernel);

// Follows a forward pass back from the adjoint of each output, in steps of its own. Collective. The kernel adds to so
// many `sums`, such as the slope for each parameter.
hf_status hf_pair_tape_backward(struct hf_world *world,
                                struct hf_pair_tape *tape,
                                struct hf_source values,
                                size_t sums,
                                const struct hf_pair_kernel *kernel);

// Reads the tape's sizes, and what its last passes gave, within a step.
hf_status hf_pair_tape_results(const struct hf_pair_tape *tape, struct hf_pair_results *results);

// Forgets all layers, so that others can be recorded. Collective, and within a step.
hf_status hf_pair_tape_clear(struct hf_world *world, struct hf_pair_tape *tape);

// Frees a tape, or NULL. Until it is compiled, its layers stay.
void hf_pair_tape_free(struct hf_pair_tape *tape);

// Makes an empty one, for keys of so many `words`. Collective. Values are as for `hf_add_tape_declare`. With
// `has_idle_terms`, layers also change terms that they do not pair.
//
// With a `name` it is declared state. With NULL, name it at each safe point as a region of `HF_KERNEL_PAIRING`.
hf_status hf_kernel_pairing_new(struct hf_world *world,
                                const char *name,
                                hf_type type,
                                size_t width,
                                size_t words,
                                bool has_idle_terms,
                                struct hf_kernel_pairing **pairing);

// Like `hf_pairing_restore`.
hf_status hf_kernel_pairing_restore(struct hf_world *world, const char *name, struct hf_kernel_pairing *pairing);

// Gives how many layers it has taken, and whether it is started and finished.
hf_status hf_kernel_pairing_progress(struct hf_world *world,
                                     const struct hf_kernel_pairing *pairing,
                                     uint64_t *layers,
                                     bool *is_started,
                                     bool *is_finished);

// Names the `count` slots that have a value before the first layer, where all others start as 0. Collective. `keys` are
// those of all `slots`, back to back.
hf_status hf_kernel_pairing_start(struct hf_world *world,
                                  struct hf_kernel_pairing *pairing,
                                  const uint64_t *keys,
                                  size_t slots,
                                  const uint32_t *inputs,
                                  size_t count);

// Takes over a layer that pairs terms with their keys XOR `shift`. Collective. It can still be replayed until the next call.
// It has each pair once. A pair's first term has twice the pair's tag, which is below 65536, and its second has one more.
hf_status hf_kernel_pairing_add(struct hf_world *world,
                                struct hf_kernel_pairing *pairing,
                                hf_layer layer,
                                const uint64_t *shift,
                                const uint64_t *keys,
                                size_t slots);

// Ends the layers, given the `count` slots whose values are wanted after the last. Collective. Nothing needs the solver's
// keys or index after it.
hf_status hf_kernel_pairing_finish(struct hf_world *world,
                                   struct hf_kernel_pairing *pairing,
                                   const uint64_t *keys,
                                   size_t slots,
                                   const uint32_t *outputs,
                                   size_t count);

// Does one stage's work toward the outputs. Collective. Call it until it sets `is_done`, with a safe point between the
// calls. The first call of a pass reads a value for each of `count` inputs. The first pass takes the pruning too.
hf_status hf_kernel_pairing_forward_some(struct hf_world *world,
                                         struct hf_kernel_pairing *pairing,
                                         const void *inputs,
                                         size_t count,
                                         const struct hf_pair_kernel *kernel,
                                         bool *is_done);

// Likewise follows the last forward pass back from the adjoint of each output. The kernel adds to so many `sums`.
hf_status hf_kernel_pairing_backward_some(struct hf_world *world,
                                          struct hf_kernel_pairing *pairing,
                                          const void *adjoints,
                                          size_t count,
                                          size_t sums,
                                          const struct hf_pair_kernel *kernel,
                                          bool *is_done);

// Reads its sizes, and what its last passes gave. The pointers are dead after its next pass or step.
hf_status hf_kernel_pairing_results(struct hf_world *world,
                                    const struct hf_kernel_pairing *pairing,
                                    struct hf_pair_results *results);

// Frees one, or NULL.
void hf_kernel_pairing_free(struct hf_kernel_pairing *pairing);

// Marks a place from which the solver can resume, given these regions and its layers. Collective, but it mostly
// stores nothing, and waits for a commit only after running for 9.5 s past the last one. `prepare` may be NULL.
hf_status hf_safe_point(struct hf_world *world,
                        const struct hf_region *regions,
                        size_t count,
                        hf_prepare prepare,
                        void *context);

// A safe point at which the state is small, so that commits prefer it.
hf_status hf_cheap_safe_point(struct hf_world *world,
                              const struct hf_region *regions,
                              size_t count,
                              hf_prepare prepare,
                              void *context);

// Commits here, and returns once that is durable everywhere. Collective.
hf_status hf_commit(struct hf_world *world,
                    const struct hf_region *regions,
                    size_t count,
                    hf_prepare prepare,
                    void *context);

// Whether the commit has such a region, even an empty one. Restoring one that it lacks is an error.
hf_status hf_is_saved(struct hf_world *world, const char *name, bool *is_saved);

// The size of a region as it was saved. It is 0 if there is none, as in a new job.
hf_status hf_saved_bytes(const struct hf_world *world, const char *name, uint64_t *bytes);

// Reads `bytes` bytes of a region that `hf_name_region` has named, from `offset` on. Call it before the first safe point, or later for a region
// that has only been kept since an `hf_commit`.
hf_status hf_restore(struct hf_world *world,
                     const char *name,
                     uint64_t offset,
                     void *into,
                     size_t bytes);

// Like `hf_restore`, for `count` elements of an `HF_ARRAY_OF(type)` from its element `first` on.
hf_status hf_restore_array(struct hf_world *world,
                           const char *name,
                           hf_type type,
                           uint64_t first,
                           void *into,
                           size_t count);

// The old P, if the job was launched with `resize` and has not committed at the new one yet. Otherwise 0.
//
// The world is then not resumed, so a solver that ignores this starts afresh.
uint32_t hf_inherited_size(const struct hf_world *world);

// Reads a region of an old rank `r`, on the rank `r % P`, before the first safe point. It must exist.
hf_status hf_restore_inherited(struct hf_world *world,
                               uint32_t old_rank,
                               const char *name,
                               hf_take take,
                               void *context);

// Retains the old ranks' layers anew, under the same handles, after a resize to more processes. Collective, and
// before anything else is retained. `homes` is indexed by the slots of the old rank with this rank's number, and is
// empty on the added ranks. Sources come out in order of slot. `describe` may be NULL.
hf_status hf_split_inherited_layers(struct hf_world *world,
                                    const struct hf_home *homes,
                                    size_t count,
                                    hf_describe describe,
                                    void *context);

// Predicts the worst process's peak, and fails with `HF_ERROR_BUDGET` if that does not fit. The message then names
// a budget and a P that would do. Call it before the first round. `peak_bytes` may be NULL.
hf_status hf_declare(const struct hf_world *world, const struct hf_sizes *sizes, uint64_t *peak_bytes);

// Charges the budget for memory that the solver is about to allocate. If it fails, nothing has changed.
// It may be called from any thread, and from a callback.
hf_status hf_reserve(struct hf_world *world, uint64_t bytes);

// Gives back part of what was reserved. It too may be called from anywhere.
hf_status hf_release(struct hf_world *world, uint64_t bytes);

// Reads the account. It too may be called from anywhere.
hf_status hf_read_budget(const struct hf_world *world, struct hf_budget *budget);

// Frees the buffers that rounds and replays reuse, which otherwise stay as large as the largest so far.
hf_status hf_release_scratch(struct hf_world *world);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* HASHFERRY_H */
