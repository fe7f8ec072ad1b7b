# An exception inside MPI hung the job

**Found by** a model that wrote none of the code, following the manual.

**How it showed.** One Python rank raises while another is in an MPI collective. The traceback was shown, and `mpirun` never ended.

**Cause.** The failed rank waited in `MPI_Finalize`, and the other waited for it.

**Fix.** A rank whose latest world has failed sets an alarm as Python exits. If it is still there after ten seconds it dies, and MPI ends the others.

**What was weighed.** Calling `MPI_Abort` at once would also end programs in which every rank catches the failure and finishes in good order.

**Test.** `test_an_exception_ends_a_job_whose_other_ranks_wait_in_mpi`.
