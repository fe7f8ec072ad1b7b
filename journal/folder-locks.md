# Locks and start-up on shared storage

## The problem

`flock` fails on Lustre's `noflock` and some NFS mounts, and 0.1.0 then stopped with a bare error. With `localflock` it
succeeds and keeps out nobody on another host. Two `bindfs` mounts of one folder show that: 0.1.0 called a running job
stopped, and let a second launch in.

## Options

| design | verdict |
| --- | --- |
| `fcntl` locks | The same mount options turn them off. |
| a file made with `O_EXCL` | A crash leaves it for a person to remove, and two launches that both remove it both win. |
| its age, by the clock | Hosts' clocks differ, and Lustre takes times from its clients. |
| asking the holder over the network | A second launch may lack the secret, or the route. |
| each launch makes its own file, touches it, and then watches the others' | Chosen. It needs no atomic step and compares no clocks. |

Two launches at the same instant may both be refused. A claim names its process, so on the same host a dead one is void at
once. From another host it takes 10 s of silence, and all claims are watched together, so 1,000 machines also take 10 s.

Local disks take no lease, since a beat would wake the disk every second and delay the launch after a power cut. They are
known by the type of the file system, and by a second `flock` that must fail.

A lease cannot fence. An agent that is frozen for 10 s while a second launch comes finds out within about a second of
waking, and may write meanwhile.

## Calls at the start

Each machine read every other's ledger if it had none itself, looked through all parts for one that names the job, and
gathered the status from all. Now each of those reads the first four parts. Calls by one machine on the others' folders in
a new job, by `strace`:

| machines | 0.1.0 | now |
| --: | --: | --: |
| 8 | 77 | 42 |
| 32 | 341 | 46 |

Each machine still lists the job's folder, which is a few calls but grows in bytes.
