# A container could not listen behind a published port, or restart on its volume

**How it showed.** Both came from public reports on other systems, which a model tried here. A launcher whose name leads to its host's address said `cannot listen as`, with no remedy.
And a volume that Kubernetes makes writable by a group at each mount was refused at each restart.

**Fixes.** `--listen` gives the address to listen on. Such an agent tells the others no address, so they call it only by its name. The containers of two hosts often have the very same address, and one that was passed on would lead a host to itself.
`--trust-group` lets the folder's group write it. Other users still may not.

**Why options.** Listening everywhere whenever the name is not this host's would let a wrong `--machine` take another's place. And whoever can write a folder can make a resumed solver run code, so only the user can vouch for a group. Both refusals now name their option.

**Tests.** `hosts_and_clients_reach_each_other_through_published_ports` and `a_volume_that_each_mount_opens_to_a_group_can_be_trusted`. Each first meets the refusal.
