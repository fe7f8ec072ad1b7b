# Reductions captured different values

**How it showed.** Two ranks called `all_reduce` at one place, with `|a, b| a + weight * b` and different weights. The job ended with 0 and a wrong sum. Two function pointers at one call did the same.

**Cause.** The ranks compared the function's type and the place of the call. Neither says what a closure has captured, or where a pointer leads.

**Fix.** The function must have no size, which the compiler checks. It is then fixed by its type. No call of the command or its solvers had to change.
`all_reduce_with` hands such a function a plain setting, whose bytes go into the digest that every frame carries. C's operation is such a setting.
Python's function notes whether a sum has wrapped, so it takes a hidden entry, after the ranks have compared its operation.

| option | why not |
| --- | --- |
| compare the closure's bytes | A captured reference is an address, which differs between sound ranks. |
| [try the functions on real values](W10-ranks-mix-types-and-operations.md) | It missed most differences, and refused a sound job. |
| tell closures apart by `TypeId`, in place of the call's line | That differs between builds, and hosts may each build the command. It was added later, for solvers alone. |

**What it cost.** Nothing at run time. A sound closure that captured a modulus must be rewritten. The error comes as the code is generated, so `cargo check` passes.

**What no rule sees.** A function can still read a static that differs between ranks. The documentation of `all_reduce` and the manual say so.

**Tests.** The two `compile_fail` examples of `World::all_reduce`, and `different_settings_of_a_reduction`. The first example is the former expected failure, which `6feeafd2` compiles and runs to status 0.

## A second model's check

Two closures of one function passed for one if a helper without `#[track_caller]` handed them on. With `+` on one of three ranks and `*` on the others, `6feeafd2` gave 9 and status 0.

The ranks now compare the function's `TypeId` too, wherever the hosts compare their code. That is so for every solver, and never for `solve`, whose hosts may each build the command. The crate `typeid` gives it without a `'static` bound, which every such helper would have needed.

A closure within a generic function has another type for each argument of that. So ranks that call such a function with different callbacks are now refused, until the reduction names a function. A search of the library found one such place that a solver's callback reaches, in `read_terms`, and it now names one.
A solver that `--host-input` lets each host build is refused too, if their compilers differ.

The static stays. No rank can see what a function reads, so it is a rule of the manual, with no expected failure. The test is `different_closures_that_a_helper_hands_on`.
