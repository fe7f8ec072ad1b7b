# A resize dropped a full shelf

**Found by** a model that wrote none of the code, testing the manual's caveats in 0.3.0.

**How it showed.** A solver with its own safe points was told to restore its shelf "from an old rank or not at all". A shelf refuses the first. With the second, ten committed arrays were gone, and the job gave 14.5 for 9.5 with status 0.

**The cause.** Only the names that the solver asked for were checked.

**The fix.** The first safe point after a resize, or else the job's end, looks for a solver's shelf with arrays on every old rank. It refuses by name, before the advice above can be given. With `--accept-loss`, the log names the shelf.

**Test.** `test_a_solver_that_goes_on_without_its_shelf_must_accept_the_loss`.

**Cost.** One reduction after a resize. A solver that makes its shelf again needs `--accept-loss`.
