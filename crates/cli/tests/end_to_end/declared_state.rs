//! State that is declared once resumes and moves by itself, and `test-resume` finds what was not declared.

mod drawn_programs;
mod earlier_values;
mod ported_programs;

use crate::own_solvers::example;
use crate::support::{Running, Scratch};

/// Leaves a folder with the commit at which the solver can be asked to stop.
fn stop(scratch: &Scratch, options: &str, solver: &str) {
    let mut command = scratch.command(&format!("run {options} -- {solver}"));
    Running::start(command.env("STOP", "1")).finish().expect(1, &["stopped as asked"]);
}

#[test]
fn a_restart_at_every_safe_point_changes_nothing() {
    let scratch = Scratch::new();
    for (solver, restarts) in [("everything", 30), ("own-place", 4)] {
        let finished = scratch.run(&format!("test-resume -n 3 -- {} {solver}", example("stepping"))).expect(0, &[]);
        assert_eq!(finished.stdout, format!("the result is the same after {restarts} restarts\n"));
        assert!(!finished.stderr.contains("differs"), "{}", finished.stderr);
    }
    scratch.run(&format!("test-resume -n 2 --every 40 -- {}", example("collatz"))).expect(0, &[]);
}

#[test]
fn a_forgotten_variable_is_found() {
    let said = ["does not save", "\"total\" first differs on rank 0, before step 3", "through: 40", "restarts:    20"];
    Scratch::new().run(&format!("test-resume -n 2 -- {} forgetful", example("stepping"))).expect(1, &said);
}

#[test]
fn results_that_are_no_text_are_compared_too() {
    let (scratch, solver) = (Scratch::new(), example("rehearsed"));
    scratch.write("deck", "5");
    let rehearse = |argument| {
        let command = format!("test-resume -n 1 -- {solver} {argument}");
        Running::start(&mut scratch.command_after("exec < deck", &command)).finish()
    };
    rehearse("").expect(0, &[]);
    rehearse("forgetful").expect(1, &["does not save", "the bytes [255,15]"]);
}

#[test]
fn every_run_of_a_rehearsal_reads_a_pipe_from_its_start() {
    let (scratch, command) = (Scratch::new(), format!("test-resume -n 1 -- {}", example("rehearsed")));
    let shell = "mkfifo pipe; { echo 5 > pipe & }; exec < pipe";
    Running::start(&mut scratch.command_after(shell, &command)).finish().expect(0, &[]);
}

#[test]
fn state_moves_to_any_number_of_processes_and_builds_run_again() {
    let (scratch, solver) = (Scratch::new(), format!("{} everything", example("stepping")));
    let right = scratch.run(&format!("run -n 1 --no-commit -- {solver}")).expect(0, &[]).stdout;
    for (old, new) in [(3, 70), (12, 5), (4, 1), (1, 2)] {
        stop(&scratch, &format!("-n {old} --dir from-{old}"), &solver);
        let kept = "and its state [\"keys\", \"pairs\", \"trail\", \"sums\"]; the layers were built again";
        let resized = scratch.run(&format!("run -n {new} --dir from-{old} --resize -- {solver}"));
        assert_eq!(resized.expect(0, &[kept]).stdout, right);
    }
}

#[test]
fn a_resize_takes_no_more_memory_than_a_new_job_and_is_refused_if_it_cannot_fit() {
    let (scratch, solver) = (Scratch::new(), format!("{} large", example("stepping")));
    for (old, new) in [(1, 16), (16, 2)] {
        let run = |options: &str| scratch.run(&format!("run -n {new} --json {options} -- {solver}"));
        let fresh = run("").json()["peak_rss_bytes"]["max"].as_u64().unwrap();
        stop(&scratch, &format!("-n {old} --dir from-{old}"), &solver);
        let too_little = fresh - 16 * 2_000_000 / new;
        run(&format!("--dir from-{old} --resize --memory {too_little}")).expect(3, &["out of budget"]);
        let resized = run(&format!("--dir from-{old} --resize")).json();
        assert_eq!(resized["result"], "2000000");
        let peak = resized["peak_rss_bytes"]["max"].as_u64().unwrap();
        assert!(peak <= fresh + (512 << 10), "{peak} bytes, and {fresh} in a new job");
    }
}

#[test]
fn layers_that_are_carried_are_held_one_old_layer_at_a_time() {
    let (scratch, solver) = (Scratch::new(), format!("{} many-layers", example("stepping")));
    let fresh = scratch.run(&format!("run -n 8 --json -- {solver}")).json();
    stop(&scratch, "-n 1 --dir state", &solver);
    let resized = scratch.run(&format!("run -n 8 --json --dir state --resize -- {solver}"));
    let resized = resized.expect(0, &["\"values\"], and the layers"]).json();
    assert_eq!(resized["result"], fresh["result"]);
    let [peak, fresh_peak] = [resized, fresh].map(|run| run["peak_rss_bytes"]["max"].as_u64().unwrap());
    assert!(peak <= fresh_peak + (5 << 20), "{peak} bytes, and {fresh_peak} in a new job");
}

#[test]
fn layers_in_which_all_ranks_take_part_are_carried_to_more() {
    let (scratch, solver) = (Scratch::new(), format!("{} many-layers", example("stepping")));
    let right = scratch.run(&format!("run -n 2 --no-commit -- {solver}")).expect(0, &[]).stdout;
    stop(&scratch, "-n 65 --dir state", &solver);
    let resized = scratch.run(&format!("run -n 68 --dir state --resize -- {solver}")).expect(0, &["and the layers"]);
    assert_eq!(resized.stdout, right);
}

#[test]
fn what_cannot_move_is_refused_and_the_folder_still_resumes() {
    let scratch = Scratch::new();
    for (what, reason) in [
        ("array", "\"own\" cannot move to another number of processes"),
        ("variable", "\"variable\" cannot move"),
        ("layer", "some were retained outside a `build`"),
        ("grown-table", "a `build` reads \"keys\""),
        ("grown-scratch", "a `build` reads \"other\""),
        ("changed-column", "a `build` reads \"weights\""),
        ("changed-input", "a `build` reads \"input\""),
        ("misplaced", "not placed by the hash"),
        ("freed-input", "a `build` reads \"input\""),
        ("layer-a-rank", "retained 2 layers retains 3"),
        ("entry-a-rank", "made 2 entries makes 3"),
        ("dropped", "layer 1 of a `build` was dropped"),
    ] {
        let solver = format!("{} {what}", example("stepping"));
        stop(&scratch, &format!("-n 2 --dir {what}-state"), &solver);
        scratch.run(&format!("run -n 3 --dir {what}-state --resize -- {solver}")).expect(2, &[reason]);
        scratch.run(&format!("run -n 2 --dir {what}-state -- {solver}")).expect(0, &["resumed"]);
    }
}

#[test]
fn a_resize_keeps_the_totals_of_sums_even_if_their_shares_are_equal() {
    let (scratch, solver) = (Scratch::new(), format!("{} equal-sums", example("stepping")));
    for (old, new) in [(1, 4), (2, 3), (6, 2)] {
        stop(&scratch, &format!("-n {old} --dir from-{old}"), &solver);
        let resized = scratch.run(&format!("run -n {new} --dir from-{old} --resize -- {solver}"));
        assert_eq!(resized.expect(0, &[]).stdout.trim(), "242424");
    }
}

#[test]
fn a_radix_between_a_table_and_its_column_leaves_each_key_its_value() {
    let (scratch, solver) = (Scratch::new(), format!("{} late-radix", example("stepping")));
    stop(&scratch, "-n 48 --dir state", &solver);
    assert_eq!(
        scratch.run(&format!("run -n 72 --dir state --resize -- {solver}")).expect(0, &[]).stdout.trim(),
        "20000"
    );
}

#[test]
fn a_radix_at_the_top_does_not_replace_that_of_a_solver_that_keeps_its_own_place() {
    let finished = Scratch::new().run(&format!("test-resume -n 5 -- {} own-radix", example("stepping"))).expect(0, &[]);
    assert!(finished.stdout.contains("the result is the same"), "{finished:?}");
}

#[test]
fn ranks_that_have_read_different_regions_treat_a_radix_alike() {
    Scratch::new().run(&format!("test-resume -n 3 -- {} one-rank-saves", example("stepping"))).expect(0, &[]);
}

#[test]
fn safe_points_without_a_round_are_tested_and_repeated_ones_are_not_taken_for_progress() {
    let (scratch, solver) = (Scratch::new(), example("stepping"));
    scratch.run(&format!("test-resume -n 2 -- {solver} local-and-forgetful")).expect(1, &["does not save"]);
    scratch.run(&format!("test-resume -n 2 -- {solver} local-and-sound")).expect(0, &[]);
}

#[test]
fn a_look_outside_steps_ends_the_first_run_and_is_not_taken_for_a_crash() {
    let finished = Scratch::new().run(&format!("run -n 2 -- {} looking", example("stepping")));
    let finished = finished.expect(1, &["\"total\" can be opened only within a step", "Porting a solver"]);
    assert!(!finished.stderr.contains("restart"), "{}", finished.stderr);
}
