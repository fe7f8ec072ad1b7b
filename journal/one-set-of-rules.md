# One set of rules, and one number for the layout

## The problem

The build could follow five sets of truncation rules, one of them for a commit that was never released. They served [one promise](bugs/W12-an-upgrade-mixed-two-rules.md): an old folder
is finished under the rules that it began with. That promise did not hold for ties, which the old engines rounded in their own ways, so a further module built again, compared counts and dropped
answers. And the record, the rows, the table of zeros and the plan were all about to get new layouts. Each would have needed a reader for up to three old ones.

## Options

| option | for | against |
| --- | --- | --- |
| Keep the rules, and convert every layout | No work is repeated | Every feature must pass through five sets of rules, and every layout needs a converter that only old folders test |
| Make all old answers again | One result has one set of rules | Answers that were given change, and a resumed optimiser leaves its path |
| Refuse old folders | No code | Grown steps are in no other place |
| **Keep the answers and mark them, and make the work again** | Old code is a few readers | One more build after an upgrade. A result may have answers of two kinds |

## What cannot be made again

We first took it that all unfinished work follows from the circuit. Two things do not.

- **Terms afresh.** A Rust solver asks for `latest_part` and gives only the parts after it. It may have drawn the earlier ones from data that is gone. So old terms are
  read, by code that knows only the old bytes, and pushed one by one into today's rows. If they follow earlier rules, so does every result that comes of them, and it says so.
  The `pauli` solver has all gates in its notes, so it drops such terms before a new step. C and Python have no parts.
- **The solver's own layers** lie among the plan's. The old way to drop work freed every restored layer. Now the old plan's list of layers is read, and nothing else of it.

`crates/cli/tests/solvers/parting.rs` has both, in folders that `30f970d` made.

Reading those terms was not enough. A resumed program runs from its top, and may call `build` or `measure` before it asks for `latest_part`. That had cost nothing, since the
plan was restored. Now it began a build, and a build drops the terms afresh, whose regions it needs. The test had missed it, because its solver built only in its first launch.
So `build` now returns the stored summary while the terms of a part are there. A call that needs the plan itself makes it beside them, with no safe point until it is done.
We did not give the two kinds of terms regions of their own: every commit would change for one rare build.

We also feared that today's engine would round a tiny cut-off otherwise, and so find other counts and drop the stored evaluations. It did not in 31 jobs, echoes among them,
with cut-offs from 1e-10 to 1e-30.

## What stays of the old rules

Their names for a build, since evaluations are stored under those: three hashes. A finished propagation with an operator stores no result, and is read from its terms at each launch.
So terms of earlier rules also keep their way to count: no margin for ties, and `dropped` as what the sum of squares lacks.

The rows of `752b25e` were also summed in their stored order, which every propagation paid for with a test in each row. That is gone. The value is a compensated sum, and kept its bits in all stored folders.

## The layout's number

Every commit has `LAYOUT`. Work under another number is dropped unread, and a higher number is refused. So a change to any region of a build, a plan or an evaluation takes no converter.
A release that changes the rows or the plan's list of layers must still add a reader of those two to `earlier`.
