#!/bin/bash
# Runs one job on machines that are network namespaces of this host, joined by a bridge. It needs root.
#
#   namespaces.sh MACHINES P hashferry run|solve ARGUMENT...
#   namespaces.sh MACHINES P mpirun PROGRAM ARGUMENT...
#
# The machines get equal shares of the first P cores that this script may use.
# RATE=10gbit limits what each sends, and CONGESTION=cubic replaces the host's congestion control.
set -euo pipefail

# The bridge and the machines' names then vanish with the script, however it ends.
if [[ -z ${IS_UNSHARED:-} ]]; then
    IS_UNSHARED=1 exec unshare --net --mount "$0" "$@"
fi
machines=$1 processes=$2 launcher=$3
shift 3
read -ra cores < <(python3 -c "import os; print(*sorted(os.sched_getaffinity(0))[:$processes])")
share=$((${#cores[@]} / machines))
folder=$(mktemp -d)
trap 'rm -rf "$folder"' EXIT

mkdir -p /run/netns
mount -t tmpfs none /run/netns
ip link add switch type bridge
ip link set switch up
hosts=()
for ((machine = 0; machine < machines; machine++)); do
    name=tr$machine address=198.18.0.$((machine + 1))
    ip netns add "$name"
    ip link add "$name" type veth peer eth0 netns "$name"
    ip link set "$name" master switch up
    ip -n "$name" address add "$address/24" dev eth0
    ip -n "$name" link set lo up
    ip -n "$name" link set eth0 up
    if [[ -n ${CONGESTION:-} ]]; then
        ip -n "$name" route replace 198.18.0.0/24 dev eth0 congctl "$CONGESTION"
    fi
    if [[ -n ${RATE:-} ]]; then
        tc -n "$name" qdisc add dev eth0 root tbf rate "$RATE" burst 512k latency 50ms
    fi
    own=$(IFS=,; echo "${cores[*]:machine*share:share}")
    cat >"$folder/$address" <<END
#!/bin/sh
exec ip netns exec $name taskset -c $own unshare --uts sh -c 'hostname $name; exec "\$@"' sh "\$@"
END
    chmod +x "$folder/$address"
    hosts+=("$address")
done

if [[ $launcher == mpirun ]]; then
    cat >"$folder/enter" <<END
#!/bin/sh
host=\$1
shift
exec "$folder/\$host" sh -c "\$*"
END
    chmod +x "$folder/enter"
    printf "%s slots=$((processes / machines))\n" "${hosts[@]}" >"$folder/hosts"
    "$folder/${hosts[0]}" mpirun --allow-run-as-root --bind-to none -np "$processes" --hostfile "$folder/hosts" \
        --mca plm_rsh_agent "$folder/enter" --mca orte_tmpdir_base "$folder" --mca pml ob1 --mca btl self,vader,tcp \
        --mca oob_tcp_if_include eth0 --mca btl_tcp_if_include eth0 --mca btl_vader_eager_limit 32768 "$@"
else
    HASHFERRY_SECRET=$(head -c 24 /dev/urandom | base64)
    export HASHFERRY_SECRET
    list=$(IFS=,; echo "${hosts[*]}")
    launch() {
        "$folder/$1" "$launcher" "$2" -n "$processes" --hosts "$list" --dir "$folder/state-$1" "${@:3}"
    }
    for host in "${hosts[@]:1}"; do
        launch "$host" "$@" >/dev/null 2>&1 &
    done
    launch "${hosts[0]}" "$@"
    wait
fi
