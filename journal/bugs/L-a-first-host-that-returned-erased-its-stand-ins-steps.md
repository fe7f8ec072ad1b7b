# A first host that returned erased its stand-in's steps

**Found by** a model that wrote none of the code, holding a record of requests against the promises.

**How it showed.** The first host of a growing job was cut off. A stand-in grew the job from two steps to five, and left. The old launcher came back, answered one point, and the folder had two steps.

**Cause.** A launcher read the notes once, and then took its own copy for the truth. If the ranks had more, it cut theirs back.

**Fix.** Notes only grow. Before it adds a record, a launcher takes in what the ranks have beyond its copy. Its own new step then counts as a repeat, or is refused if another is in its place.
The order that takes back a refused record names that record's end, so it cannot remove another's.

**Cost.** One more request after such a return, or after a restart that has hidden a commit.

**Test.** `a_launcher_that_returns_keeps_the_steps_of_its_stand_in`, in `crates/workloads/src/pauli/session/tests.rs`.

**Its recap.** Such a launcher also gives no recap until it has caught up. That rule at first lost steps itself: a tester restarted a new build before it had asked for anything, and
the only launcher then took itself for stale. An attempt now names the recap that it has built from, and a launcher knows its own. See the last test of `crates/agent/src/recap.rs`.

## It then refused the stand-in's count

A model that tested the fix found that the returned host refused `{"steps": 5}` until it had done other work, since only that made it look at the ranks' notes. It now looks before it refuses.
A file's lines are judged as before, since a stand-in's steps are those of its later lines. `a_launcher_that_returns_keeps_the_steps_of_its_stand_in` has the case.
