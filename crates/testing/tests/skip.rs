//! A skip passes and is listed, except in CI. The test starts itself again, to give each case its own environment.

use std::process::Command;
use std::{env, fs};

const CHILD_VARIABLE: &str = "HASHFERRY_TEST_SKIPS";

#[test]
fn a_skip_is_listed_and_in_ci_it_fails() {
    if env::var_os(CHILD_VARIABLE).is_some() {
        return hashferry_testing::skip("the second moon");
    }
    let list = tempfile::NamedTempFile::new().unwrap();
    let passes = |ci: &str| {
        let mut child = Command::new(env::current_exe().unwrap());
        child.env(CHILD_VARIABLE, "1").env("HASHFERRY_LEFT_OUT", list.path()).env("CI", ci);
        child.output().unwrap().status.success()
    };
    assert_eq!([passes(""), passes("true")], [true, false]);
    let listed = fs::read_to_string(list.path()).unwrap();
    assert_eq!(listed, "SKIPPED in a_skip_is_listed_and_in_ci_it_fails: the second moon\n");
}
