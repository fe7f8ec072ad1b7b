# Lines of committed steps died in a rank's own buffer

## Who found it

The model that mended the launcher's output, looking for the same loss elsewhere.

## How it showed

A Python or C rank printed a line in a step, without a flush. The step was committed, and the rank was then killed, as every
stop and restart does. The line never came, and the next attempt skipped the step.

## The cause

A rank's standard output is a pipe, for which Python and the C library hold back several kilobytes.

## The fix

`hf_join` and `hashferry.join` make standard output line-buffered, if it is a pipe. Rust's always is. A flush at
each cut was the other choice, but it would have to call into each language from the core of the library.

## What failed

A model that tested the fix lost the lines again after a banner before `hf_join`. For a stream that has been used, glibc's `setvbuf` with no buffer only sets a flag, and `puts` goes on
filling the old one. The join now gives it a new buffer. A Python rank's join does so too, for the C code that it calls.

## What it cost

One write for each line. A program with buffers of its own, such as Fortran's or those of `std::cout` after
`sync_with_stdio(false)`, must still flush them itself. The manual says so.

## Tests

`a_line_does_not_die_in_the_buffer_of_its_rank`, in `crates/c/tests/c_interface/printing.rs` and in `python/tests/test_printing.py`, and the test after each.
