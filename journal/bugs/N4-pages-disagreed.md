# Pages disagreed with each other, and with the brief

**Found by** a model that wrote none of the code, listing what the brief and the manual promise.

**Cause.** A change had rewritten one page and not the others that spoke of the same thing.

**Fix.** Where the code could keep the stronger statement, it now does. Otherwise every page has the weaker one, for the reason here.

| subject | now |
| --- | --- |
| the format of streams | One page gives the numbers. |
| lost work | The bound has one statement, and the promises link to it. |
| building again | The last commit leaves out a plan that would take over a tenth of the run to write. Always writing it would break the promise of a tenth, and leaving it out loses no answer. |
| when state is read | Also a few times a second, since a cut is priced before it is made. The header and the pages of C and Python said only at commits. |
| whom a replay waits for | The code changed: a rank with no part waits for nobody. |
| falling memory | A process has a floor of code and buffers, which no P divides. The README names it. |
| a job that `plan` says fits | A rank that is larger than any prediction, as under a preloaded library, still refuses it, at the start. |
| a propagator that builds again | `move_to` makes a new build, whose size is not known at the start. |
| the time to a take-over | The code changed: [about 4 s](B-a-take-over-came-late.md). |
| a lost machine | One of two loses no data, but needs a spare. |
| SIGTERM inside MPI | The code changed: it commits. |
| `reference` | It shares the reader of job files with the solvers, and nothing else. |
| the age of figures | Each page of figures says which code they are of. |

**Cost.** None. **Test.** None can hold prose against prose; the changes of code have their own files.
