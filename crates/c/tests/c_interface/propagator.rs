//! The propagator, from C.

use crate::support::*;

#[test]
fn one_qubit_turns_as_it_should_and_slips_are_refused() {
    let (program, folder) = (compile("cc", "propagating"), tempfile::tempdir().unwrap());
    assert_eq!(succeed(&mut launch("run -n 3", folder.path(), &program)), "right\n");
    assert!(succeed(&mut launch("test-resume -n 2", folder.path(), &program)).starts_with("the result is the same"));
    let (status, log) = fail(launch("run -n 3 --no-commit", folder.path(), &program).arg("fail"));
    assert_eq!((status, log.matches("the callback `signs` returned 7").count()), (1, 1), "{log}");
}
