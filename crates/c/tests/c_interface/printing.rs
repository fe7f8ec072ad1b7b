//! What a rank prints with `printf`.

use crate::support::*;

#[test]
fn a_line_does_not_die_in_the_buffer_of_its_rank() {
    let (turn, program) = (turn(), compile("cc", "printing"));
    let output = launch("run -n 1 --dir state --max-restarts 0", turn.folder.path(), &program).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stdout), "[rank 0] a line of a committed step\n");
}

#[test]
fn nor_does_it_after_a_line_before_the_join() {
    let (turn, program) = (turn(), compile("cc", "printing"));
    let mut command = launch("run -n 1 --dir state --max-restarts 0", turn.folder.path(), &program);
    let output = command.arg("a banner").output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stdout), "[rank 0] a banner\n[rank 0] a line of a committed step\n");
}
