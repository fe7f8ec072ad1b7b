//! Kernels and file systems that lack calls.

use super::JOB;
use super::seccomp::{Calls, fail_calls};
use crate::support::{Running, Scratch, result_bits};

/// Runs a job and opens its folder again, while these calls fail.
fn works_without(calls: impl Fn() -> Vec<(Calls, i32)>) {
    let scratch = Scratch::new();
    let expected = result_bits(&scratch.run(JOB).json());
    for options in ["--dir one", "--dir two --machines 2", "--dir shared --machines 2 --shared-storage"] {
        for is_resumed in [false, true] {
            let mut command = scratch.command(&format!("{JOB} {options}"));
            calls().into_iter().for_each(|(calls, errno)| _ = fail_calls(&mut command, calls, errno));
            let result = Running::start(&mut command).finish().json();
            assert_eq!(result_bits(&result), expected);
            assert_eq!((&result["restarts"], result["resumed_from_round"] != 0), (&0.into(), is_resumed));
        }
    }
}

/// The first call that was added after Linux 4.18.
const FIRST_NEWER_CALL: i64 = libc::SYS_pidfd_send_signal;

#[test]
fn a_job_needs_no_call_that_linux_4_18_lacks() {
    works_without(|| vec![(Calls::From(FIRST_NEWER_CALL), libc::ENOSYS)]);
}

#[test]
fn a_job_runs_in_a_container_that_forbids_close_range_and_unshare() {
    works_without(|| [libc::SYS_close_range, libc::SYS_unshare].map(|call| (Calls::Only(call), libc::EPERM)).into());
}

/// Files are synced with `fdatasync`, so only folders meet this.
#[test]
fn a_job_runs_where_folders_cannot_be_synced() {
    works_without(|| vec![(Calls::Only(libc::SYS_fsync), libc::EINVAL)]);
}

#[test]
fn a_folder_whose_sync_fails_is_still_an_error() {
    let scratch = Scratch::new();
    let mut command = scratch.command(JOB);
    let finished = Running::start(fail_calls(&mut command, Calls::Only(libc::SYS_fsync), libc::EIO)).finish();
    assert!(finished.status != Some(0) && finished.stderr.contains("Input/output error"), "{finished:?}");
}
