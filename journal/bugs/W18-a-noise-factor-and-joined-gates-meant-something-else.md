# A noise factor and joined gates meant something else

**Found by** a model that wrote none of the code, testing the connectors.

| how it showed | cause | fix |
| --- | --- | --- |
| `noise_factor=False` gave 0.955 for 0.764, and called it exact | It was taken as 0 | It is no factor, as in `gates` |
| `minimize` converged at 64 times the noise, or found -4.26 for a Pauli string | The factor was a parameter like any other | The search never moves it |
| A step with `noise_factor=True` had its rates multiplied by an angle | Only jobs with a factor checked their steps | Every converted job with parameters does |
| Gates that were joined to a job's own passed a reset, a measurement or a layout | Only `grow` checked those | What lies before or after the circuit's gates is checked as a step |
| A labelled delay or diagonal gate got another error than in Aer | The converter had the two the wrong way round | It looks where Aer does |
| After a refused `continue_from`, sound calls were refused | The launcher no longer knew its place | The driver names the old place again |

**A wrong guess.** Our own test said that Aer ignores a delay's label. Its oracle ran a copy of the circuit, and Qiskit's copy drops that label. It now runs both.
A second tester joined a step that equals the circuit, and the first fix took one for the other. The circuit's gates are now found by their identity first.

**Cost.** A converted job keeps a second list of its gates.

**Tests.** The last six of `python/tests/test_converted_fields.py`.

## A script that still fails

The first finder's script for a model's errors expects Aer to ignore a delay's label, and fails on its two labelled delays. Aer ignores it only in a copy of the circuit, whose operation has lost the label.
The converter follows Aer on the circuit that it is given. `test_a_labelled_instruction_gets_the_error_that_aer_gives_it` holds both the original and a copy against Aer.
