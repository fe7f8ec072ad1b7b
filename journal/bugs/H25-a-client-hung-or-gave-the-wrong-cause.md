# A client hung, or gave the wrong cause

**Found by** models that wrote none of the code, checking records of clients' requests on sound and on bad networks.

| how it showed | cause | fix |
| --- | --- | --- |
| The 129th client waited for ever if it named another host. So did one whose large packets passed nowhere. | Any host's beats counted as an answer. | One clock. While a line waits, only a reply, its bytes, or the job's word that it is the one to wait for resets that. |
| A client gave up within a lost rack of 70 hosts. | It called in the list's order, twice a second. | It walks with a long stride, calls a given host every other time, moves on at once after a refusal, and tunnels through the host that it hears. |
| A wrong secret gave 75 on 40 hosts. A right one gave 2 behind a gateway, or among 100 far clients. | Denials were guessed from calls that ended, and counted. | A host says that it denies a proof. A call that merely ends counts only at the timeout, and only after a host's nonce. |
| Clients on a congested link sent 24 MB in place of 1, and got few replies. | A desk was heard only by whole chunks, and each lull began a reply again on a new call. | Any bytes are life, and each new call that brings no reply doubles the lull. |
| The 66th client was refused while others waited. | Connections were counted, and a client that waits has two. | Distinct clients are counted, and spare connections make way. |
| Clients and strangers used up the descriptors of a commit. | Nothing was reserved for clients. | `--serve` reserves 272. |
| A Python client raised `JobError` when it closed. | It passed over a repeated refusal only for status 2. | It does for status 1 too. |

**Cost.** A waiting client gets a word of a few bytes at each beat. A served job needs a hard limit on open files that is 272 higher. A client whose desk has been silent several times without a reply is slower to try another way to the same desk, up to 16 lulls.

**Tests.** `crates/cli/tests/end_to_end/clients/limits.rs`, `a_client_gives_up_and_says_why_if_no_large_packet_passes_one_way`, `a_round_comes_to_every_host_and_leaves_a_lost_half_within_a_few_calls`, `bytes_are_life_before_their_chunk_is_whole`, and `test_a_client_whose_only_point_was_refused_closes_quietly`.
