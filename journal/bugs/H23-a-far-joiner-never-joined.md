# A far joiner never joined

**Found by** a model that wrote none of the code, testing 0.3.0 on networks with delay.

**How it showed.** A joiner at a round trip of 100 ms, or a replacement among ten hosts at 40 ms, stayed `catching up` behind an idle job for as long as anyone watched.

**The cause.** A pass calls its sources in turn, each with a handshake. That took over a second with nothing to copy. No bytes in over a second counted as a crawling link, and each such pass put the join off by 20 s.

**The fix.** A pass measures the time from each call to the first byte of its answer, and is judged by the rest. That rest is what follows the bytes that are left to copy.

Taking any pass with few bytes as caught up would also let in a host whose link does crawl, between two cuts. Subtracting the quickest pass so far fails if the job never stops changing.

**Test.** `a_far_machine_is_taken_in_though_each_call_is_slow`, in the simulation.

**Cost.** One more system call for each source of a pass.
