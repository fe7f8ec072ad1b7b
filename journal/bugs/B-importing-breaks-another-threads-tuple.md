# Importing the package can break another thread's unfinished tuple

**Ended:** ranks [now report their code](../a-job-is-a-list.md) from `sys.modules`, with no hook in Python's start and no search of the heap. What follows is how it stood before.

**Open. Found by** a model that was undoing [another scan of the heap](W2-stop-iteration-under-map-ends-the-loop.md), and looked for the same mistake elsewhere.

**How it shows.** The package is only on `PYTHONPATH`, and a rank imports it while another thread runs `tuple(generator)`. That thread gets `SystemError`. It was seen on Python 3.11 and 3.12. No answer is wrong.

**Cause.** With no `.pth` file, the import calls `gc.get_objects()` once, to [find modules that are not in `sys.modules`](W-an-edited-module-passed-for-generated.md). That list refers to the unfinished tuple,
and Python refuses to resize a tuple that has a second reference.

**What was tried.** The scan was taken out. An edit to a module that had been loaded by its path then went unseen, and two tests failed. That wrong answer is worse than this error, so the scan stays.

**Remedy.** Install the package, or import it before starting threads.

**Test.** `test_an_unfinished_tuple_is_left_alone` is a racy expected failure on `PYTHONPATH`, and passes with the package installed.
