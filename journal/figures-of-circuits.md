# Figures of optimising, small angles, noise and errors

These were measured as each feature was finished, on a loaded machine, and the code has changed since. They show what the designs cost when they were chosen.

## `minimize` against a loop around monoprop

```sh
benchmarks/variational.py jobs && benchmarks/minimize.py 3 jobs/*.json
```

Each cell has the figure of `minimize`, and then that of a loop around monoprop 0.9.2 that builds again until it gains under 1e-5, or 50 times.
Most of the time of `minimize` goes to confirming the minimum, which that loop does not do. Seconds are medians of three on 3 cores of a heavily loaded AMD EPYC
virtual machine, without link-time optimisation, or one run for `ising`, which ends unconverged. The first two jobs are the [molecules below](#small-angles), at a cut-off of 1e-6.

| job | seconds | builds | value there, by a state vector |
| --- | --: | --: | --- |
| LiH | 8.6, 1.6 | 6, 4 | -7.882311, -7.882288 |
| H6 | 24, 4.0 | 10, 4 | -3.235426, -3.235380 |
| `lih-coarse` | 10, 6.2 | 7, 50 | -7.880972, -7.880840 |
| `ising` | 8.0, 107 | 15, 50 | -51.7009, -51.6535 |
| `lih-frozen` | 1.9, 0.39 | 6, 2 | -7.880761 for both |
| `h2-631g` | 1.5, 0.16 | 6, 2 | -1.151689 for both |
| `heisenberg` | 4.6, 0.20 | 12, 4 | -22.677400 for both |

## Small angles

These are UCCSD circuits on 12 qubits with `max_length` 8, from random starts of size 0, 1e-6, 1e-5, and so on to 0.1. Errors are against a
state vector. The last column has its energies at the seven minima, in hartree. The exact ground states have -7.88232 and -3.23607.
Both tables of this section are of the release `94b79f1`.

| molecule | `min_coefficient` | `slope_floor` | worst slope's error, from 0 | from any start | energy reached |
| --- | --: | --: | --: | --: | --- |
| LiH | 1e-6 | 0.002, the default | 8e-4 | 2.4e-3 | -7.88228 to -7.88230 |
| | 1e-4 | 0.02, the default | 7e-3 | 1.7e-2 | -7.8809 to -7.8814 |
| | 1e-4 | 0.1 | 1.2e-3 | 1.1e-2 | -7.88226 to -7.88229 |
| H6 | 1e-6 | 0.0046, the default | 0 | 5.1e-3 | -3.23543 |
| | 1e-4 | 0.046 | 6e-3 | 1.4e-2 | -3.23493 to -3.23505 |
| | 1e-4 | 0.1 | 0 | 9e-3 | -3.23510 to -3.23512 |

A larger floor sharpens slopes, at a price in terms. A job with no small angle
pays nothing. Seconds are those of a build on one core of a busy AMD EPYC virtual machine, and for the shapes they are the whole job's CPU time.

| job | terms, with a floor of 0 | by default | seconds | MiB |
| --- | --: | --: | --: | --: |
| LiH at zeros | 631 | 29,875 | 0.02, 0.17 | 1.7, 6.4 |
| LiH at its minimum | 13,934 | 56,605 | 0.07, 0.22 | 3.3, 9.0 |
| H6 at its minimum | 109,813 | 217,811 | 0.6, 1.5 | 13, 31 |
| the large `chemistry` shape of `benchmarks/shapes.py` | 3,136,811 | 3,186,013 | 4.9, 6.9 | 152, 202 |

## Readouts, the Estimator and noise

`benchmarks/readouts.py` times the readouts and the Estimator. These are the worst of three runs on 4 cores of a busy machine, with the launch, and at the same cut-off on both sides:

| | hashferry | pauli-prop |
| --- | --: | --: |
| ten steps on 7 by 7 spins, to a million terms | 0.21 s | |
| the same with every site's OTOC at each step | 0.25 s, or 0.33 s from Python | 16 s, in one run |
| 80 values on 8 spins, from one PUB | 0.22 s | 1.6 s |
| the same from 80 calls | 0.46 s | |

`benchmarks/noise.py` times noise in the same way. Ten noisy steps on 3 by 3 spins take 0.05 s, or 0.11 s from Python, and pauli-prop takes 0.29 s.
With a drawn rate for each channel, so small that no term is saved, noise makes the `ising` jobs about so many times as long:

| channels | evaluation of `ising-200k` | of `ising-10m` | of that with many angles | build of `ising-200k` | of `ising-10m` |
| --- | --: | --: | --: | --: | --: |
| 1 after each gate | 1.7 | 1.5 | 1.5 | 1.4 | 1.2 |
| 3 or 9 for each gate, after each step | 1.3 | 1.2 | 1.6 | 2.3 | 1.5 |
| 3 or 15 after each gate | 3.0 | 1.7 | 2.2 | 5.6 | 2.4 |

## How wide the errors are

```sh
HASHFERRY_DRAWS=3000 cargo test -p hashferry-workloads drawn -- --nocapture
```

It draws 3,000 jobs for each row, and holds every value and slope against a state vector. They have 3 to 7 qubits, and mix Clifford gates, preparations, Majorana strings, echoes,
short steps and controlled rotations under all kinds of cut-off. A *width* is an error over the true distance, where the accuracy is known.

| jobs | numbers | off by over 1e-6 | of those, with a known accuracy | off by more than their error | median width | a tenth are wider than |
| --- | --: | --: | --: | --: | --: | --: |
| with a gradient | 63,000 | 27,010 | 19,967 | 0 | 7 | 2,400 |
| with a pool and `values_of_last` | 67,377 | 31,844 | 24,243 | 0 | 96 | 2,600 |
| grown at both ends | 53,836 | 20,464 | 16,948 | 0 | 101 | 3,400 |
| 1,500 noisy ones, with a gradient | 22,095 | 9,794 | 8,866 | 0 | 5 | 1,400 |
| 1,500 noisy ones, with none | 30,226 | 12,358 | 10,757 | 0 | 91 | 2,900 |

The noisy jobs have 3 to 5 qubits, and are held against a density matrix. Their rates may be negative, or have parameters.

Larger circuits have wider errors. With no gradient, 20 steps on an Ising chain of 30 spins are off by 1e-4 at a cut-off of 1e-5, with an error of 0.58. At 1e-8 they are off by 2e-7, with an error of 0.0044.
