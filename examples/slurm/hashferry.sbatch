#!/bin/bash
# Runs a hashferry job for as many allocations as it takes. Give it the command without --dir:
#
#   sbatch --nodes=32 --time=4:00:00 hashferry.sbatch solve job.json -n 512
#   sbatch --nodes=32 --time=4:00:00 hashferry.sbatch run -n 512 -- ./solver input.dat
#
# Two minutes before the time limit the job commits and goes back in the queue. It may resume on other nodes, so its
# state is on shared storage: in $HASHFERRY_DIR, or else in hashferry-JOBID beside the log. The replies to --points
# gather in hashferry-JOBID.replies, and move to the job's output after the last allocation.
#
#SBATCH --job-name=hashferry
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --no-kill
#SBATCH --signal=USR1@120
#SBATCH --requeue
#SBATCH --open-mode=append

set -euo pipefail

dir=${HASHFERRY_DIR:-$SLURM_SUBMIT_DIR/hashferry-$SLURM_JOB_ID}
most_requeues=${HASHFERRY_REQUEUES:-100}

# One task of an array has the array's own number, which to scontrol means all of its tasks.
job=$SLURM_JOB_ID
if [[ ${SLURM_ARRAY_JOB_ID:-} ]]; then
    job=${SLURM_ARRAY_JOB_ID}_$SLURM_ARRAY_TASK_ID
fi

# srun hands the environment to every node. The secret guards only the links, so each allocation can have its own.
HASHFERRY_SECRET=$(head -c 32 /dev/urandom | base64)
export HASHFERRY_SECRET

hashferry=${HASHFERRY:-hashferry}

seen() { "$hashferry" status --dir "$dir" --json 2> /dev/null || true; }
saved() { seen | grep -o '"saved":[0-9]*' || echo '"saved":0'; }

# Another allocation is no cure for a full disk, a quota, or whatever else stops a job before its next commit.
has_room() {
    local status=0 probe
    probe=$(mktemp "$dir/probe.XXXXXX") || return
    dd if=/dev/urandom of="$probe" bs=1M count=4 conv=fsync status=none || status=$?
    rm -f "$probe"
    return "$status"
}
was_getting_on() { [[ $(saved) != "$saved_before" ]]; }

# A signal long before the time limit, as for maintenance, says nothing of whether the job would have committed.
was_cut_short() {
    local end
    end=$(scontrol show job "$job" | sed -n 's/.*EndTime=\([0-9][^ ]*\).*/\1/p')
    [[ $end && $(seen) == *'stopped on a signal'* ]] && (($(date -d "$end" +%s) - $(date +%s) > 300))
}

# Where answers cannot be kept, each launch begins a file of points anew. If two have run out of time, so will the next.
is_stuck_in_points() {
    local log
    log=$(scontrol show job "$job" | sed -n 's/^ *StdErr=//p')
    [[ -f $log ]] && (($(grep -c 'error: .* would be evaluated again' "$log") >= 2))
}

# A launch on a finished folder answers a file of points from its start.
has_finished_points() {
    local now
    now=$(seen)
    [[ $replies && $now == *'"state":"finished"'* && $now != "$seen_before" ]]
}

# Each launch prints all replies from its `ready` line on, and so does a host that stands in for the first. They have no
# numbers, so only the last of those runs may reach the output, to which Slurm appends.
print_replies() {
    [[ $replies ]] || return 0
    local start
    start=$(grep -abo '{"ready":true' "$replies" | tail -n 1 | cut -d: -f1) || start=0
    tail -c "+$((start + 1))" "$replies"
    rm "$replies"
}

replies=
exec 3>&1
if [[ ${1-} == solve && " $*" == *' --points'* ]]; then
    replies=$SLURM_SUBMIT_DIR/hashferry-$SLURM_JOB_ID.replies
    exec 3> "$replies"
fi

saved_before=$(saved)
seen_before=$(seen)

# Each node's one task starts that node's ranks, so it needs all of the cores. No task may be killed because another
# has ended or its node has failed: they take over, or finish the last commit. Without --export=ALL, srun would pass
# on only the variables that sbatch was told to export.
status=0
srun --ntasks-per-node=1 --whole --cpu-bind=none --no-kill --kill-on-bad-exit=0 --wait=0 --export=ALL \
    "$hashferry" "${1:?give a command: solve or run}" --dir "$dir" --shared-storage "${@:2}" >&3 3>&- || status=$?
exec 3>&-

# srun gives the highest status of its tasks, so one that left early hides what became of those that took over. If they
# have finished, the next allocation only prints the result.
if ((status != 75 && status <= 128)); then
    :
elif ((status == 253)); then
    echo "not requeueing: Slurm has killed a process for lack of memory; submit with more, and HASHFERRY_DIR=$dir" >&2
elif has_finished_points; then
    echo "not requeueing: the job has finished its points; the status is that of a launcher that left early" >&2
elif ((${SLURM_RESTART_COUNT:-0} >= most_requeues)); then
    echo "not requeueing: the limit of $most_requeues requeues is reached; the state is in $dir" >&2
elif [[ -d $dir ]] && ! has_room; then
    echo "not requeueing: $dir takes no more data; make room, and submit again with HASHFERRY_DIR=$dir" >&2
elif ! was_getting_on && ((${SLURM_RESTART_COUNT:-0} > 0)) && ! was_cut_short; then
    echo "not requeueing: this allocation committed nothing; mend the cause, and submit with HASHFERRY_DIR=$dir" >&2
elif is_stuck_in_points; then
    echo "not requeueing: the points take over one allocation; put them in evaluate_at, or split their file" >&2
else
    echo "requeueing, to resume from $dir" >&2
    scontrol requeue "$job"
    exit "$status"
fi
print_replies
exit "$status"
