# Storms: power cuts and other faults on a redesign, as it landed

The router, the agent's reports, saves, parity, clients, the build's passes and the gradient's kernels all changed within one morning.
A model that wrote none of them ran [storms](../checks/storms/README.md) on each state of the main branch. [The last such record](a-record-under-faults.md) had left out
loss of power, tight budgets, resizes, first builds and P above 23, and its driver was not kept. This one covers those, and is in the repository.
