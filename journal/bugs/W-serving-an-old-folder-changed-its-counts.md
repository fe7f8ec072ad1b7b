# Serving an old folder changed its counts

**Found by** a model that wrote none of the code, testing upgrades.

**How it showed.** A finished folder of 0.1.0 was served. Its stored values then came with the `terms` and `pairs` of the new build.

**Cause.** Serving builds anew under today's rules, and a result always took the latest build's counts.

**Fix.** A program that has had only results of earlier rules gets the counts that were stored under the earlier name.

**Cost.** Up to four look-ups, in such folders alone.

**Test.** `serving_an_old_folder_keeps_its_counts`, which was an expected failure.
