# Confirming a minimum costs memory, and some verdicts

This bug is open. It came with the [fix for false minima](W1-minimize-converged-at-saddles-and-on-slopes.md). The point and the value are as good as before: `is_converged` is false, with a warning.

**Found by** a model that attacked that fix.

**How it shows.** In two ways, which one script had taken for one. Its control, with 2 GiB, failed too.

| job | the walk's builds | the far ones | verdict |
| --- | --: | --: | --- |
| 24 commuting gates at 0, cut off at 1e-8 | 2,325 terms | 2.9 million | true with 2 GiB, and false with 16 MiB |
| an Ising lattice of 16 qubits, cut off at 1e-4 | up to 50,000 | up to 550,000 | false with any memory, even from its exact ground state: all builds promise about 0.8, and none gains |

**Why the memory must stay.** A path that needs k angles to move has the size t^k in a build that lies t away. Take two jobs that differ only in the sign of such a path, which is large a quarter of a radian away. One
has a lower point there, and the other has not. Every build that is near enough to fit has cut that path off, and gives both the same answers. So a verdict from those builds is false for one of them, as that of 94b79f1 was
for QAOA from zeros. Nor does it help to build a part of the observable at a time: a search needs all parts at each of its hundreds of points.

**What was tried.** The far builds were moved nearer, on the lattice. The builds that refute their promises stay large, and the verdict stays false.

| turn, in radians | the far builds' terms | the largest build's | `is_converged` |
| --: | --: | --: | --- |
| 1/4 | 288,000 | 551,000 | false |
| 1/8 | 55,000 | 523,000 | false |
| 1/16 | 15,000 | 268,000 | false |

Two ways to fall back on smaller far builds, only when one does not fit, were then built as patches. Both make the 24 gates converge in 16 MiB, and both call a false minimum converged.
To show that, the job got k more qubits, each with a `Y` gate at 0, and a term that is the product of their `X`. Its least value is then -2.

| when a far build does not fit | it fits at | k | result in 16 MiB | with 2 GiB and no patch |
| --- | --- | --: | --- | --- |
| halve the turn | 1/16 | 7 | -1, converged | -2 |
| make its cut-off ten times as coarse | 1e-5 | 9 | -1, converged | -2 |

**The doubt** was not mended. A search follows replays as far as they fall, and so to where they are wrong. To count a refuted promise as none is what let ten false minima through before.

Two ways to settle it with more builds were tried as patches, on 178 jobs of `rough_job` with cut-offs of 1e-3, 3e-3 and 1e-2. Of those, 159 end in doubt, and in three of these a state vector finds a point within a quarter of a radian that is lower by over three times the noise and the cut-off.

| converged if nothing is gained by | doubts lifted | false minima among them | the lattice |
| --- | --: | --- | --- |
| builds at 1/2, 1/4, 1/8 and 1/16 of the way to each promise | 148 | all three, too high by 0.04 to 0.18 | converges |
| a walk of up to 15 builds from the end of each promise | 103 | one, too high by 0.18 at a noise of 0.013 | does not: truncation's error makes a walk end 0.27 below the exact ground state |

So neither was kept. Seeds 39 and 79 of `test_a_point_where_truncation_stops_the_steps_is_not_called_a_minimum` are two of the three.

**Tests.** Both scripts in `tests/known_bugs/optimiser` are expected to fail.
