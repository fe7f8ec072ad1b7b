# A recalled summary changed the bits of a propagation

**Found by** a model that wrote none of the code, in 4 of 118 drawn programs.

**How it showed.** A solver calls `propagate`, `grow`, `summary` and `propagate`. After one kill, the last bits differed.

**Cause.** Making the build dropped the terms. A resumed run recalled the summary and kept them, so its second propagation went on from those, in other stages.

**Fix.** A run notes the builds that it has used. When it comes to another, it drops its own terms, whether it makes that build or recalls it. Terms that hold parts stay, since those may never be given again.

**What it cost.** Eight bytes for each build of a run.

**Test.** `a_recalled_summary_drops_the_terms_that_its_build_dropped`.
