# Choosing the network and the cores

## The problem

A job used the network that its hosts' names are on. The manual said to list `node01-ib`, but under `srun` the list is Slurm's, and its names are usually on the network for management.
Nothing in the log said which network a job had taken. A solver with threads of its own had no way to say so: its ranks polled as if each had a core, and OpenMP started a thread for
every core in every rank. All this came from reading the code against what sites do. No real site's network was at hand.

## Telling the other hosts where to call

| design | for | against |
| --- | --- | --- |
| Move everything to the interface, heartbeats too | one network, so blame is simple | Hosts must still meet by name, since nothing else gives the addresses. Two networks remain in any case |
| Report the addresses to the leader, which sends all with the layout | no further call | The layout grows by a list for each host, and the protocol learns of sockets |
| List them in every greeting | No message or state of the protocol changes | A greeting grows from 112 to 280 bytes for every job, and has room for only 8 |
| **Call by name and ask** | the same, and a job without the option sends what it always did | one more call to each host, once |

The third was built first, in the belief that a greeting's size mattered to nobody. Six tests of damaged bytes failed: their proxy reads greetings, and they tell a handshake from data by its size, as the independent check does.
The fourth leaves those tests as they were, and is shorter.

After a failed call the caller asks again by name, since an agent that has started afresh may listen elsewhere, and tries the next interface. So a dead interface among two costs one
call for each link. A dead only one is named by the rule that already names a host which is heard but cannot be called.

Links are dealt out by the router that they lead to. Two interfaces on one subnet would need `SO_BINDTODEVICE`, which kernels before 5.7 keep for root, so the manual asks for a subnet or a rule for each.

The warning about a faster interface reads speeds from sysfs. A veth or a bridge for containers claims 10 Gbit/s, and would outshine a real gigabit card. So only an interface with a device under it has a speed.
That part is tested on made-up folders alone.

## Cores

`--cores-per-rank` and `--bind` count physical cores. A rank with one thread still polls if it has a hardware thread to itself. The machine at hand shows one thread a core, so stopping that could not be measured, and it would
change the speed of jobs on cloud machines unseen.

The thread that starts a rank binds itself first. A rank that bound itself on joining would be too late: numpy has started its threads by then, and memory has been touched on the wrong socket.

`mpirun` refuses to bind more ranks than there are cores. Here that would turn a take-over into a failure, so such a host binds nothing. Its ranks would then see more cores, and OpenMP would add in another order.
That is why `--cores-per-rank` sets the number of threads, and does not leave it to the binding.

## Starters

MPICH's `mpiexec` starts its daemons with `srun`, and its tasks inherit the daemons' numbers. But putting `PMI_RANK` first is wrong too, since `srun --mpi=pmi2` sets it. `MPI_LOCALRANKID` comes only from
`mpiexec`, so it decides. `examples/slurm/try-locally.sh` checks this on a real Slurm and a real MPICH. Cray's variables come from public documentation, and are tested only by setting them.
