//! What a rank prints through the C library.

#![allow(unsafe_code)]

use std::os::unix::fs::FileTypeExt;
use std::sync::Once;

/// The C library holds back what goes to a pipe, and a stop or a restart kills the rank with it. So the bindings make
/// it write each line at once. Returns whether the output is a pipe.
pub fn print_line_by_line() -> bool {
    const BUFFER_BYTES: usize = 4096;
    static ONCE: Once = Once::new();
    unsafe extern "C" {
        static stdout: *mut libc::FILE;
    }
    let is_pipe = std::fs::metadata("/dev/stdout").is_ok_and(|file| file.file_type().is_fifo());
    if is_pipe {
        // With the buffer of a stream that has been used, glibc's `puts` and `putchar` would go on filling that.
        // SAFETY: `stdout` is the C library's own stream, and the buffer has that size and is never freed.
        ONCE.call_once(|| unsafe {
            libc::fflush(stdout);
            libc::setvbuf(stdout, libc::malloc(BUFFER_BYTES).cast(), libc::_IOLBF, BUFFER_BYTES);
        });
    }
    is_pipe
}
