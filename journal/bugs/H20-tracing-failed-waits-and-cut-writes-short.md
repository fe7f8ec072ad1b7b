# Tracing failed waits and cut writes short

**Found by** a model that wrote none of the code, testing assumptions about the platform.

**How it showed.** A solver with no signal handler got `EINTR` from `recv` when a child ended. A long write to a pipe returned early.

**Cause.** The kernel drops an ignored signal only if the thread is not traced.

**Fix.** At a signal's stop, `EINTR` becomes the result with which the kernel makes the call again unless a handler runs. A `write`, a `send` or a `recv` of all bytes that an ignored signal has cut short is sent back for the rest, and the program gets the sum.

**A wrong guess.** All waits were first made again. A tester showed that `asyncio.sleep(2)` then took 10 s while children ended, since each began its timeout anew. So a call with a deadline among its arguments, such as `epoll_wait`, still gets `EINTR`, which event loops expect.

**Tests.** `test_an_ignored_signal_fails_no_wait_and_cuts_no_write_short` and `test_ignored_signals_hold_up_no_timer`.

**Cost.** A socket's timeout starts again at each ignored signal. This works only on x86-64, and `writev` and `sendmsg` can still be cut short.
