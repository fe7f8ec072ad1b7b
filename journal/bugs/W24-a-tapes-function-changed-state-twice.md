# A tape's function changed state twice

**Found by** a model that wrote none of the code, testing solvers with steps.

**How it showed.** The C++ function that gives `compile` its outputs also adds to a variable. One kill gave 512 for 256.

**Cause.** It is called once in each attempt. The manual lets it only read, but only Python checked that.

**Fix.** `compile` compares the digests of all parts before and after it, in every language. Closing the gate for writing would not do for C, where any pointer can write. A tape's other functions are called in fixed steps, so a resume repeats none.

**What it cost.** All state is read twice for each `compile` and attempt.

**Test.** The mistake `tape-function` of `misused.cpp`.
