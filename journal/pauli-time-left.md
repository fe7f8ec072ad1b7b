# The time left in a `pauli` build

## The problem

The progress bar took all layers of a build to be alike. The Ising circuits do 40% of their work in the first eighth of
the layers, and a lattice does 2% there. Nothing that a rank has seen tells which it is, but the pilots that size a job
run through all of its layers.

## Options

Each cell is the estimate of the build's time left over the true one: its range over the seven eighths of the layers.
Single runs at P = 6 on a busy machine. The second job is the circuit of `ising-91m` at a threshold of 2e-4.

| weights of the layers | `ising-10m` | 9.8 million terms | `lattice-large` |
| --- | --: | --: | --: |
| all alike | 2.7 to 4.1 | 3.0 to 4.9 | 0.15 to 3.7 |
| the last pilot's asks and swept terms, in 16 parts | 0.32 to 0.61 | 0.41 to 0.71 | 0.07 to 1.2 |
| each part extrapolated from two pilots | 0.57 to 1.05 | 0.43 to 1.03 | 0.17 to 0.74 |
| **three quarters of that, and a quarter alike** | 1.0 to 1.6 | 1.0 to 1.2 | 0.21 to 1.6 |

The share of three quarters was chosen on these same three jobs. The even part also grows with P, since a layer's
messages take the same time whatever its pairs are.

## Wrong guess

That a pilot's work has the job's shape. At a coarse threshold the terms fall below it sooner, so the work comes
earlier. Extrapolating each part moves it back, but not far enough on the lattice.

## Left open

- Finer pilots would help the lattice, but one of 1% of the job, on one core, adds a sixth to a build on 16.
- A job that a bound or one generation of terms settles has no such weights. On `chemistry-large` the estimate is 0.2 to
  0.5 of the truth.
- A replay's layers are still taken to be alike.
