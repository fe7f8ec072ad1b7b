# Declared state, and steps

## The problem

Every solver named its regions twice, kept its own place, and had a third path for a resize. A forgotten variable passed
every test in which no cut happened to fall. With all that gone, `heat.rs` went from 59 lines to 40 and gained the
resize, and `window.rs` from 99 to 46.

## Who holds the state

| option | verdict |
| --- | --- |
| One object owns all, and handles index it | Two columns cannot be borrowed at once without a call for each combination. |
| The solver's struct with a visitor | Borrows are checked at compile time, but a table cannot grow its columns, and a safe point inside the library cannot reach the struct. |
| Shared cells that the world also knows | Chosen. It is the one form that C and Python can use as it is. Borrows are checked as the program runs, at every step and not only at cuts. |

These were weighed, not built. An empty step with three parts takes 0.29 microseconds.

## Finding the way back

A resumed program runs from its top and skips finished sections, so the library needs no closure to call and loops can nest.
The trouble is the code between sections, which runs again.

- `x.fill(1.0)` before a loop would wipe the restored `x`. Forbidding it can be checked in Rust, but not through a C pointer or
  a numpy view. So parts are hashed when they are read back, and read again on arrival if they have changed.
- A round there would run on state from the future, and take frames out of a journal. It is an error in the first run.
- A value worked out there sees the state of the commit. No check tells a harmless look from a harmful one, so `once` returns a
  saved result, and `test-resume` finds the rest.

A property test runs random nests of sections from each of their safe points, and demands exactly the work that followed.

## The test mode

Restoring within one process would be faster, but a forgotten variable would survive it. So each restart is a real launch:
200 of them on the tutorial's solver take 11.6 s at P = 2. Both runs write a digest of each region at each safe point, which is
how it names the first region that differs. The verdict comes from the result, since a solver may record a clock.

## Layers at another P

`grow` (xor, 9 million terms, 300 layers) was stopped at P = 2 in its first evaluation, and resized to 32, on 8 cores of a
loaded host:

| way | worst rank, MiB | until the job goes on, s | whole launch, s |
| --- | --: | --: | --: |
| a new job | 16.7 | | 3.2 |
| splitting the old layers, as the release did | 295 | 11.2 | 14.0 |
| building them again | 16.8 | 1.2 | 4.5 |

Splitting keeps the place within an evaluation, and loses on every count. So `synthetic` builds again, and declared solvers
get `build`, a step that runs again after a resize. At P = 1, 3, 32 and 200 the resize then fitted the budget that `plan` gave.

Layers that no build can make again are still split, but the old ones are now read a record at a time. With 19 MB of them
going from 1 process to 8, the worst rank takes 9.3 MiB, and a new job 7.0. Splitting still replays the old routes, so it
cannot shrink a job. A distributed directory of the entries in transit could, at 10 to 25 exchanges a layer in place of 3.
That was counted on paper, and not built.

A build first had leave to add keys. But a build that walks the table would then see its own additions the second time, and make
other layers in silence. Now it may change nothing, and its count of entries must come out as before.

A variable moves only if all old ranks agree on it. "Rank 0's value to rank 0, and the others' to the rest" was dropped on
paper: at an old P of 2 it triples half of a partial sum. At an old P of 1 a partial sum still looks shared, which only the
manual guards against.
