//! The calls themselves, from C.

use std::path::PathBuf;
use std::sync::LazyLock;

use crate::support::*;

static IN_PLACE: std::sync::LazyLock<std::path::PathBuf> = std::sync::LazyLock::new(|| compile("cc", "in_place"));

#[test]
fn a_large_shift_round_may_receive_into_the_array_that_it_sends() {
    succeed(command("hashferry").args(["run", "-n", "2", "--"]).arg(&*IN_PLACE));
}

#[test]
fn so_may_a_large_open_round_unless_the_budget_has_no_room_for_a_copy() {
    let folder = tempfile::tempdir().unwrap();
    succeed(launch("run -n 2", folder.path(), &IN_PLACE).arg("open"));
    let (status, log) = fail(launch("run -n 2 --memory 14MiB", folder.path(), &IN_PLACE).arg("open"));
    assert!(status == 3 && log.contains("`receive` has changed the records"), "{log}");
    succeed(launch("run -n 2 --memory 14MiB", folder.path(), &IN_PLACE).args(["open", "apart"]));
}

#[test]
#[should_panic = "`receive` has changed the records"]
fn known_issue_an_open_round_receives_in_place_where_one_copy_fits() {
    let folder = tempfile::tempdir().unwrap();
    succeed(launch("run -n 2 --memory 14MiB", folder.path(), &IN_PLACE).arg("open"));
}

#[test]
fn stray_padding_stops_no_resume() {
    let program = compile("cc", "stray_padding");
    for way in ["records", "replies"] {
        let folder = tempfile::tempdir().unwrap();
        for _ in 0..2 {
            succeed(launch("run -n 2 --commit-every 1 --dir state", folder.path(), &program).arg(way));
        }
    }
}

#[test]
fn every_kind_of_round_and_replay_works_from_c() {
    let program = compile("cc", "rounds");
    for placement in [&["-n", "1"][..], &["-n", "4"], &["-n", "7", "--machines", "2"]] {
        assert_eq!(succeed(command("hashferry").arg("run").args(placement).arg("--").arg(&program)), "passed\n");
    }
}

#[test]
fn bad_arguments_and_callbacks_get_a_code_and_a_message_and_nothing_is_printed() {
    let output = command(compile("cc", "refusals")).output().unwrap();
    assert_eq!((String::from_utf8_lossy(&output.stderr), &output.stdout[..]), ("".into(), &b"passed\n"[..]));
}

fn check_mixed_records_are_refused(arguments: &[&str], message: &str) {
    static PROGRAM: LazyLock<PathBuf> = LazyLock::new(|| compile("cc", "mixed_records"));
    let mut job = command("hashferry");
    let (status, log) = fail(job.args(["run", "-n", "2", "--no-commit", "--"]).arg(&*PROGRAM).args(arguments));
    assert!(status == 1 && log.contains(message), "{log}");
}

#[test]
fn records_of_different_named_types_are_refused() {
    check_mixed_records_are_refused(&["named"], "different types");
}

#[test]
fn records_of_an_unnamed_type_are_refused() {
    check_mixed_records_are_refused(&[], "Porting a solver");
}

#[test]
fn regions_come_back_as_they_were_and_only_as_their_type() {
    let program = compile("cc", "typed_regions");
    assert_eq!(succeed(command("hashferry").args(["run", "-n", "1", "--"]).arg(program)), "passed\n");
}

#[test]
fn the_shared_library_exports_the_header_and_nothing_else() {
    let listing = succeed(command("nm").args(["-D", "--defined-only", "-j"]).arg(PREFIX.join("lib/libhashferry.so")));
    let header = std::fs::read_to_string(PREFIX.join("include/hashferry.h")).unwrap();
    let declarations = header.lines().filter(|line| !line.starts_with(['/', ' ', '#']) && !line.starts_with("typedef"));
    let mut declared: Vec<_> =
        declarations.filter_map(|line| line.split_once('(')?.0.rsplit([' ', '*']).next()).collect();
    let mut exported: Vec<_> = listing.lines().collect();
    declared.sort_unstable();
    exported.sort_unstable();
    assert_eq!(exported, declared);
}

#[test]
fn keys_and_layers_move_to_a_larger_job() {
    let (program, folder) = (compile("cc", "grows"), tempfile::tempdir().unwrap());
    let run = |options: &[&str]| {
        json(&succeed(
            command("hashferry").arg("run").args(options).arg("--dir").arg(folder.path()).arg("--").arg(&program),
        ))
    };
    let (before, after) = (run(&["-n", "3"]), run(&["-n", "5", "--resize"]));
    assert_eq!((&after["old_size"], &after["sum"]), (&3.into(), &before["sum"]));
}

#[test]
fn the_program_in_the_manual_links_statically_and_runs() {
    let page = std::fs::read_to_string(format!("{CRATE}/../../docs/c.md")).unwrap();
    let (source, program) = (PREFIX.join("sum.c"), PREFIX.join("bin/sum"));
    std::fs::write(&source, page.split("```c\n").nth(1).unwrap().split("```").next().unwrap()).unwrap();
    let mut compile = command("cc");
    compile.args(["-Wall", "-Wextra", "-Werror", "-I"]).arg(PREFIX.join("include")).arg("-o").arg(&program).arg(source);
    succeed(compile.arg(PREFIX.join("lib/libhashferry.a")).args(["-Wl,--gc-sections", "-lpthread", "-ldl", "-lm"]));
    let output =
        succeed(command("hashferry").args(["run", "-n", "8", "--"]).arg(program).env_remove("LD_LIBRARY_PATH"));
    assert!(output.ends_with("the sum is 28\n"), "{output}");
}

#[test]
fn the_manuals_program_with_a_described_struct_runs() {
    let page = std::fs::read_to_string(format!("{CRATE}/../../docs/c.md")).unwrap();
    let (source, program) = (PREFIX.join("walker.c"), PREFIX.join("bin/walker"));
    std::fs::write(&source, page.split("// walker.c\n").nth(1).unwrap().split("```").next().unwrap()).unwrap();
    let mut compile = command("cc");
    compile.args(["-std=c99", "-pedantic", "-Wall", "-Wextra", "-Werror", "-I"]).arg(PREFIX.join("include"));
    succeed(compile.arg("-o").arg(&program).arg(source).arg("-L").arg(PREFIX.join("lib")).arg("-lhashferry"));
    assert!(succeed(command("hashferry").args(["run", "-n", "2", "--"]).arg(program)).ends_with("it weighs 0.5\n"));
}
