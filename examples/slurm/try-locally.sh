#!/bin/bash
# Checks hashferry and hashferry.sbatch on a real Slurm: one controller and four nodes, all on this machine.
#
#   apt-get install slurmctld slurmd slurm-client munge iproute2 mpich
#   cargo build --release --bins --example collatz --example pagerank
#   sudo examples/slurm/try-locally.sh target/release
#
# It runs in namespaces of its own, so the daemons see only loopback, change no file outside a scratch folder, and end
# with the script. It takes about three minutes.

set -euo pipefail

if (($$ != 1)); then
    exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"
fi

built=$(realpath "${1:?give the folder that cargo built into}")
HASHFERRY=$built/hashferry
here=$(dirname "$(realpath "$0")")
scratch=$(mktemp -d)
export HASHFERRY SLURM_CONF=$scratch/slurm.conf
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"

fail() {
    echo "FAILED: $*" >&2
    tail -n 30 ./*.out ./*.log >&2
    exit 1
}

await() {
    for _ in {1..1500}; do
        "$@" 2> /dev/null && return
        sleep 0.1
    done
    fail "gave up waiting for: $*"
}

start_slurm() {
    ip link set lo up
    # Slurm looks up no name unless the host has an address besides 127.0.0.1.
    ip address add 127.0.0.2/8 dev lo
    {
        echo "127.0.0.1 localhost $(hostname) $(hostname -s)"
        for n in 1 2 3 4; do echo "127.0.0.1$n node$n"; done
    } > hosts
    mount --bind hosts /etc/hosts
    mungekey --create --keyfile=munge.key
    munged --force --key-file=munge.key --socket="$scratch/munge" --pid-file=munge.pid --log-file=munge.log \
        --seed-file=munge.seed 2> /dev/null
    cat > slurm.conf << END
ClusterName=local
SlurmctldHost=$(hostname -s)(127.0.0.1)
SlurmUser=root
AuthInfo=socket=$scratch/munge
StateSaveLocation=$scratch/controller
SlurmctldPidFile=$scratch/controller.pid
SlurmctldLogFile=$scratch/controller.log
SlurmdSpoolDir=$scratch/%n
SlurmdPidFile=$scratch/%n.pid
SlurmdLogFile=$scratch/%n.log
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_Core
MailProg=/bin/true
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0,sched_interval=1
NodeName=node[1-4] Port=[17001-17004] CPUs=4 RealMemory=1000
PartitionName=all Nodes=ALL Default=YES
END
    mkdir controller node{1..4}
    slurmctld
    for node in node{1..4}; do slurmd -N "$node"; done
    await all_idle
}

all_idle() { [[ $(sinfo --noheader --format=%D --states=idle) == 4 ]]; }
in_state() { [[ $(squeue --noheader --states=all --job="$1" --format=%T) == "$2" ]]; }
answer() { grep -o '"terms":.*,"seconds"' "$1"; }

# Slurm holds a requeued job back for two minutes, unless it is told otherwise.
resume_on() {
    await in_state "$1" PENDING
    scontrol update JobId="$1" ReqNodeList="$2" StartTime=now
    await in_state "$1" COMPLETED
    grep -q 'resumed from round' "slurm-$1.out" || fail "job $1 started afresh"
    ! grep -q 'restart 1' "slurm-$1.out" || fail "a rank of job $1 died of the signal"
}

start_slurm
"$HASHFERRY" example ising-200k > ising.json
echo '{"kind": "synthetic", "pattern": "zipf", "terms": 200000, "layers": 2000, "one_in": 50, "evaluations": 40}' \
    > long.json
"$HASHFERRY" solve long.json -n 6 --json > expected.json 2> expected.log

echo "srun on one node, and on three with no host list"
alone=$("$HASHFERRY" run -n 6 -- "$built/examples/collatz" 2> alone.log)
for nodes in 1 3; do
    result=$(HASHFERRY_SECRET=$(base64 munge.key) srun --nodes=$nodes \
        "$HASHFERRY" run -n 6 --dir "srun-$nodes" -- "$built/examples/collatz" 2> srun.log) || fail "srun on $nodes nodes"
    [[ -n $result && $result == "$alone" ]] || fail "the answer on $nodes nodes"
    grep -q "6 on $nodes machine" srun.log || fail "the number of machines"
done

if command -v mpiexec.hydra > /dev/null; then
    echo "MPICH within an allocation, with one task a node and with two"
    mpich() {
        HASHFERRY_SECRET=$(base64 munge.key) salloc --nodes=2 mpiexec.hydra -ppn "$1" -n $((2 * $1)) \
            "$HASHFERRY" run -n 6 --dir mpich -- "$built/examples/collatz" 2> mpich.log
    }
    [[ $(mpich 1) == "$alone" ]] || fail "the answer under MPICH"
    if mpich 2 > /dev/null || ! grep -q 'mpirun started 4 tasks' mpich.log; then fail "two tasks a node"; fi
fi

echo "the manual's srun line gives each task its whole node"
line=$(sed -n 's/^\(salloc .*\) \\$/\1/p' "$here/../../docs/cluster.md")
cores=$(${line/nodes=32/nodes=2} printenv SLURM_CPUS_ON_NODE 2> cores.log | xargs)
[[ $cores == "4 4" ]] || fail "the tasks have $cores cores"

echo "a full disk is not requeued"
mkdir small
mount -t tmpfs -o size=256k none small
job=$(HASHFERRY_DIR=$scratch/small/state sbatch --parsable --nodes=2 "$here/hashferry.sbatch" \
    run -n 6 --commit-every 1 -- "$built/examples/pagerank" 200000 20)
await in_state "$job" FAILED
grep -q 'takes no more data' "slurm-$job.out" || fail "the reason for not requeueing"
umount small

echo "a signal in mid-run: commit, requeue, and resume on other nodes"
job=$(sbatch --parsable --nodes=2 --nodelist='node[1-2]' "$here/hashferry.sbatch" solve long.json -n 6 --json)
await grep -q started "slurm-$job.out"
scancel --signal=USR1 "$job"
resume_on "$job" 'node[3-4]'
[[ $(answer "slurm-$job.out") == "$(answer expected.json)" ]] || fail "the answer after the requeue"

echo "the time limit: a job that waits for points is requeued, and answers them without building again"
mkfifo points
exec 3<> points
job=$(sbatch --parsable --nodes=2 --nodelist='node[3-4]' --time=1 --signal=USR1@25 "$here/hashferry.sbatch" \
    solve ising.json -n 4 --points points)
await grep -q '"ready"' "slurm-$job.out"
rm points
echo '[0.7, 1.4]' > points
resume_on "$job" 'node[1-2]'
grep -q '"value":0.359857863796' "slurm-$job.out" || fail "the answer after the time limit"

echo "the secret reaches the tasks of a job that exports only a few variables"
job=$(sbatch --parsable --nodes=2 --export="HASHFERRY=$HASHFERRY,SLURM_CONF,PATH" "$here/hashferry.sbatch" \
    solve ising.json -n 2)
await in_state "$job" COMPLETED

echo "a signal requeues one task of an array, and leaves the others alone"
mkfifo idle
exec 3<> idle
job=$(sbatch --parsable --nodes=1 --array=0-2 "$here/hashferry.sbatch" solve ising.json -n 1 --points idle 3>&-)
for task in 0 1 2; do await grep -q '"ready"' "slurm-${job}_$task.out"; done
scancel --signal=USR1 "${job}_2"
await in_state "${job}_2" PENDING
for task in 0 1; do in_state "${job}_$task" RUNNING || fail "task $task was requeued too"; done
scancel "$job"
await all_idle

# Slurm marks node3 as down, and kills its task. A spare must take over and answer.
survive_node3() {
    await grep -q '"ready"' "$1"
    scontrol update NodeName=node3 State=DOWN Reason=trial
    await grep -q 'take over the ranks of node3' "$1"
    echo '[0.7, 1.4]' >&3
    exec 3>&-
    await grep -q 'hashferry: finished' "$1"
    grep -q '"value":0.359857863796' "$1" || fail "the answer after a failed node"
}
served=(solve ising.json -n 3 --spares 1 --timeout 3s --points idle)

echo "a job outlives a failed node, and ends with no requeue: under the batch script"
job=$(sbatch --parsable --nodes=4 "$here/hashferry.sbatch" "${served[@]}" 3>&-)
survive_node3 "slurm-$job.out"
await grep -q 'not requeueing: the job has finished' "slurm-$job.out"
scontrol update NodeName=node3 State=RESUME
await all_idle

echo "and under the manual's line"
exec 3<> idle
HASHFERRY_SECRET=$(base64 munge.key) ${line/nodes=32/nodes=4} "$HASHFERRY" "${served[@]}" --dir served \
    &> served.out 3>&- &
survive_node3 served.out

echo "all passed"
