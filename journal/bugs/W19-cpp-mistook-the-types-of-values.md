# C++ mistook the types of values

**Found by** a model that wrote none of the code, testing the bindings.

| how it showed | cause | fix |
| --- | --- | --- |
| The least of the `int8_t` -1 and 1 was 1. | Every integer of one byte was `HF_U8`. | `HF_I8`. It reads a region of `u8` only where that was saved with no name of a type. |
| A step that ends with `return HF_OK` ran 1 of 100 times. | Whatever converts to `bool` was taken. | Only `bool` compiles. |
| After an edit, integers came back as doubles. | Structs and results were bytes, and only sizes were compared. | A new region names the type of each part and result. |
| A result with `alignas(32)` crashed the rank. | Its room was aligned to 16 bytes. | The library aligns it by its size, for C too. |
| `hf::Angle(0.3)` meant parameter 0. | Round brackets let a float narrow to the index. | The index is a type that takes no float, as `wrapped.cpp` asserts. |
| An empty `std::optional` was refused as different between ranks. | Its unused value is no padding, and held what lay on the stack. | The unused room of optionals and variants is zeroed, in results, lists and shared variables. |

**Elsewhere.** The same region holds the scalars of a Rust result, the words of a table's keys, and a sample of its hash. A table whose sample has changed is refused unless all its keys are
still at their owners. So a changed seed no longer leaves keys where no round finds them. `hf_restore_inherited` hands out bytes by design, and stays so.

**What was weighed.** The report proposed `typeid(T).name()`. That misses a struct whose members change under the same name, and the name of a local struct has the number of its lambda, so
an unrelated edit would bar a resume. A plain struct is therefore named by its members, which the header learns by building one from objects that convert to anything.

**What failed.** A model that tested the fix found that the list stopped at an optional, whose conversion was ambiguous, and that g++ 12 crashed on an anonymous union. I blamed the requires-expression, but it was `typeid` of that union.

**The angle's index** needs a cast in `std::max` and `?:`, which a plain `uint32_t` did not. No form has both: a plain member takes `Angle(0.3)`, an anonymous union refuses `Angle(2u, 0.3)`, and
a constructor refuses `Angle{.scale = 0.3}`. A wrong answer was at stake, so the cast is an upgrade step. The example of `396046d6` compiles unchanged.

**What remains.** An optional within a struct still has its unused bytes compared. A Rust struct is known only as a struct, and a C one only if the program names it.

**Tests.** `values_keep_their_types_and_come_back_as_no_other`, `a_step_that_returns_a_status_does_not_compile`, and the folders `396046d6/solver-cpp-*`.
