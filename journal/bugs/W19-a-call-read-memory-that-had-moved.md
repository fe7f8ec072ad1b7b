# A call read memory that had moved

**Found by** two models that wrote none of the code, testing the bindings and solvers with steps.

**How it showed.** In C++, `send`, `drop_index` and `retain` crashed, or retained another array's contents as slots. A tape whose tags lay in a column crashed once its `resolve` made that column grow.
In Python, `clear` removed keys under a live view.

**Cause.** `drop_index` freed the slots that the headers promise until the next insertion. Three calls copied an argument that lay in their own table, and the others did not. `clear` did not look for pins.

**Fix.** The route and the table share the slots of a send. A round, a tape's `record`, `send`, `insert_own` and `retain` note the addresses of their arguments. An array that holds one is copied just before its
length changes, and the old memory stays until the call ends (`state/arguments.rs`). `hf_keys_insert` follows a column that holds its output. `clear` makes the checks of `retain` before it changes anything.

**What was weighed.** Copying every argument that lies in declared state is simpler. But sending a table's keys is the commonest round, and it would have doubled their memory where nothing moves.

**What it cost.** Two uncontended locks for each of those calls. The slots of the last send, 4 bytes each, now outlast `drop_index`.

**Tests.** The ways `tape`, `round`, `slots` and `sent` of `own_columns.cpp`, and the case `table_is_cleared_under_a_view`.
