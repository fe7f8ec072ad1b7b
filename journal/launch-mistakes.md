# Launches that failed for the wrong reason, or did not fail

Five ordinary set-ups each gave a wrong outcome, or a message that pointed elsewhere.

## No rank joins

Under `env -i`, each of three ranks found no invitation, ran as a job of one, and exited with 0. So did the launch, by a rule
that let any program be run. The manual never promised that, and the result was P wrong answers.

| option | verdict |
| --- | --- |
| the library finds its agent without the environment, by an inherited descriptor or its parent | Containers close descriptors and hide parents too, and a rank's own child would join by accident. |
| fail as soon as one rank exits | It would cut off the output of `run -- ./solver --help` on the others. |
| fail once all have exited, and say so after `--timeout` if none has joined | Chosen. The notice matters where each rank would work for hours first. |

## A rank cannot reach its agent

Abstract sockets belong to a network namespace (`network_namespaces(7)`). The rank's `connect` failed, and the library classed
that with errors that the agent has already shown, which ranks do not print. It is now the rank's own error, and the launcher
quotes it. A second solver in one rank was silent in the same way. A socket with a path would cross the network namespace but not
a private `/tmp`, and an inherited one would hide the rank's process id, by which it is watched. Neither was built.

## `ulimit -f`

It holds for `memfd` files too, and the rings of 16 ranks are one of 8.5 MiB. Every failure to start ranks had the kind
"budget", which a trial took for running out of memory: "needs more than 7.4 GiB". `ulimit -n` and `ulimit -u` went the same way.
Such limits now have a kind of their own, and are named with their values. Ring sizes change no bit, so the rings halve until
the file fits, down to the 32 KiB a rank that large jobs have anyway.

## A name with several addresses

An agent listened on the lowest address of its name, and bound its calls to it. With a bridge for containers, that is a private
one that every host has.

| option | verdict |
| --- | --- |
| listen on every address of the host | It opens the port on networks that the user did not name, and several hosts could no longer be rehearsed on loopback. |
| let the kernel choose where calls come from | The other side calls back there, so traffic could leave the network that the name chose. |
| listen on all addresses of the name, and call from the one on the route | Chosen. If the name has none on that route, the error gives both addresses. |

Three more came out of the same set-up: hosts whose first addresses were equal were taken for one host and given different
ports, a host called itself before its peer, and it could not tell by its addresses which host it was.

A refused call was also proof of death, though a firewall refuses too. It now counts only from a neighbour that has let go of its
link, which a live one never does.

## Host files

The reader was held against the parsers of PRRTE (`hostfile.c` and its lexer) and of Slurm (`slurm_read_hostfile`). Open MPI
gives no process to a host with `slots=0`, spells that `cpu` and `count` too, has `/* */` comments, and knows a host with or
without its domain. Slurm has `node*4`. All of those are now read. Rank files and LSF's `host 4` are still refused by line, since
the second cannot be told from a title. With one host left in a file, the job used to run wherever it was started, even on the
host that was left out. Byte-order marks, line ends, tabs and trailing spaces needed no change.
