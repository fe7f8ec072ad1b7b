//! Jobs that grow, and are launched again.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::{Finished, Running, Scratch};

const SERVE: &str = "solve job.json -n 3 --dir state --points";
const OWN_POINT: &str = "[0.6, 0.9]";
const OTHER_POINT: &str = "[0.2, 1.3]";

/// A job with no gate, and the lines that grow it into the ring. No two have the same strings.
fn ring() -> (Scratch, Vec<String>) {
    let scratch = Scratch::new();
    let gates = scratch.read_json("ising-ring.json")["gates"].as_array().unwrap().clone();
    scratch.vary("ising-ring.json", "whole.json", json!({"gradient": false, "evaluate_at": []}));
    scratch.vary("whole.json", "job.json", json!({"gates": []}));
    let steps =
        gates.rchunks(gates.len() / 5 + 1).map(|step| json!({"grow": step, "at": "start"}).to_string()).collect();
    (scratch, steps)
}

fn lines_of(finished: &Finished) -> Vec<Value> {
    finished.stdout.lines().map(|line| line.parse().unwrap()).collect()
}

fn serve(scratch: &Scratch, lines: &[impl AsRef<str>], command: &str) -> Finished {
    scratch.write("lines", lines.iter().map(|line| format!("{}\n", line.as_ref())).collect::<String>());
    scratch.run(&format!("{command} lines --json"))
}

/// The ready line, the replies and the result.
fn served(scratch: &Scratch, lines: &[impl AsRef<str>], command: &str) -> (Value, Vec<Value>, Value) {
    let mut replies = lines_of(&serve(scratch, lines, command).expect(0, &[]));
    let (ready, result) = (replies.remove(0), replies.pop().unwrap());
    (ready, replies, result)
}

/// The replies of a job that nothing befalls.
fn unharmed(scratch: &Scratch, lines: &[impl AsRef<str>]) -> Vec<Value> {
    served(scratch, lines, "solve job.json -n 3 --no-commit --points").1
}

fn ask(run: &mut Running, line: &str) -> Value {
    run.send_line(line);
    run.next_json()
}

fn after(steps: usize, lines: &[impl AsRef<str>]) -> Vec<String> {
    [json!({"steps": steps}).to_string()].into_iter().chain(lines.iter().map(|line| line.as_ref().into())).collect()
}

/// The same lines through a pipe, which cannot be read twice.
fn piped(scratch: &Scratch, lines: &[impl AsRef<str>]) -> Finished {
    let mut run = scratch.start(&format!("{SERVE} -"));
    lines.iter().for_each(|line| run.send_line(line.as_ref()));
    run.finish()
}

/// Has the lines answered, and then crashes.
fn crash_after(scratch: &Scratch, lines: &[impl AsRef<str>]) -> Vec<Value> {
    let mut run = scratch.start(&format!("{SERVE} -"));
    run.next_json();
    let replies = lines.iter().map(|line| ask(&mut run, line.as_ref())).collect();
    run.kill_all();
    replies
}

#[test]
fn a_relaunch_has_every_answered_step_and_goes_on_with_new_lines() {
    let (scratch, steps) = ring();
    let lines = [&steps[..3], &[OTHER_POINT.into(), OWN_POINT.into()], &steps[3..]].concat();
    let right = unharmed(&scratch, &lines);
    assert_eq!(crash_after(&scratch, &lines[..3]), right[..3]);
    let (ready, replies, result) = served(&scratch, &after(3, &lines[3..]), SERVE);
    assert_eq!((&ready["grown_steps"], &ready["terms"]), (&json!(3), &right[2]["terms"]));
    assert_eq!(replies[1..], right[3..]);

    let (whole, last) = (scratch.json("reference whole.json"), replies.last().unwrap());
    assert!((last["value"].as_f64().unwrap() - whole["evaluations"][0]["value"].as_f64().unwrap()).abs() < 1e-12);
    for count in ["terms", "pairs"] {
        assert_eq!((&last[count], &result[count]), (&whole[count], &whole[count]));
    }
}

#[test]
fn the_same_input_again_gets_its_finished_steps_at_once() {
    let (scratch, steps) = ring();
    let trotter = vec![steps[0].clone(); 5];
    for (number, lines) in [steps, [&[OWN_POINT.into()], &trotter[..]].concat()].into_iter().enumerate() {
        let (_, right, whole) = served(&scratch, &lines, &format!("solve job.json -n 3 --dir whole-{number} --points"));
        crash_after(&scratch, &lines[..4]);
        for _ in 0..2 {
            let (_, replies, result) = served(&scratch, &after(0, &lines), SERVE);
            assert_eq!((&replies[1..], &result["rounds"]), (&right[..], &whole["rounds"]));
        }
        std::fs::remove_dir_all(scratch.path("state")).unwrap();
    }
}

#[test]
fn points_between_repeated_steps_see_the_circuit_of_their_place() {
    let (scratch, steps) = ring();
    let lines: Vec<_> = steps.iter().flat_map(|step| [OTHER_POINT, step, OWN_POINT]).collect();
    let (_, right, whole) = served(&scratch, &lines, "solve job.json -n 3 --dir whole --points");
    crash_after(&scratch, &lines[..10]);
    let (_, replies, result) = served(&scratch, &after(0, &lines), SERVE);
    assert_eq!((&replies[1..], &result["rounds"]), (&right[..], &whole["rounds"]));
    let earlier = [&steps[0], &steps[1], "[1, 1]"];
    assert_eq!(served(&scratch, &after(0, &earlier), SERVE).1[1..], unharmed(&scratch, &earlier));
    assert!(right.iter().skip(1).step_by(3).eq(&unharmed(&scratch, &steps)), "a point between two steps changed one");
}

#[test]
fn a_rank_that_is_killed_with_nothing_stored_changes_no_bit() {
    let (scratch, steps) = ring();
    let mut run = scratch.start("solve job.json -n 3 --no-commit --points -");
    run.next_json();
    for (number, (step, right)) in steps.iter().zip(unharmed(&scratch, &steps)).enumerate() {
        if number >= 2 {
            run.rank(number as u32 % 3).signal(Signal::KILL);
        }
        assert_eq!(ask(&mut run, step), right);
    }
    run.finish().expect(0, &["restart 3"]);
}

#[test]
fn a_resize_keeps_the_steps_and_their_bits() {
    let (scratch, mut steps) = ring();
    // Their notes are long enough to lie on every rank.
    let slight = json!({"grow": vec![json!({"pauli": "Z0 Z1", "angle": 1e-4}); 4000], "at": "start"}).to_string();
    steps.insert(1, slight);
    let (_, first, _) = served(&scratch, &steps[..4], SERVE);
    let at_two = served(&scratch, &steps, "solve job.json -n 2 --no-commit --points").1;
    let lines = after(0, &steps[..5]);
    let (ready, replies, _) = served(&scratch, &lines, "solve job.json -n 2 --dir state --resize --points");
    assert_eq!((&ready["grown_steps"], &replies[1..5], &replies[5]), (&json!(4), &first[..], &at_two[4]));
    assert_eq!(served(&scratch, &lines, "solve job.json -n 5 --dir state --resize --points").1, replies);
}

#[test]
fn a_line_that_may_be_old_or_new_is_refused_until_the_input_says_which() {
    let (scratch, steps) = ring();
    let lines = [&steps[0], &steps[1], &steps[1], &steps[0]];
    let right = unharmed(&scratch, &lines);
    crash_after(&scratch, &lines[..3]);
    let other_angles = steps[0].replacen("\"parameter\":1", "\"parameter\":0", 1);
    const UNSAID: &str = "does not say whether it repeats them or adds to them";
    // The lines, why they are refused, and how many are answered first: in a pipe, and in a file.
    let doubtful: [(&[&str], &str, [usize; 2]); 6] = [
        (&[&steps[0]], UNSAID, [0, 0]),
        (&[&steps[1]], UNSAID, [0, 0]),
        (&[&steps[2]], UNSAID, [0, 0]),
        (&[&other_angles], UNSAID, [0, 0]),
        (&[OWN_POINT, &steps[0]], UNSAID, [1, 0]),
        (&["{\"steps\": 0}", &steps[0], &steps[2]], "not the gates of step 2", [2, 2]),
    ];
    for (start, cause, answered) in doubtful {
        let lines = [start, &[&steps[3], OWN_POINT]].concat();
        for (finished, answered) in [piped(&scratch, &lines), serve(&scratch, &lines, SERVE)].into_iter().zip(answered)
        {
            let replies = lines_of(&finished.expect(2, &[cause]));
            assert_eq!((&replies[0]["grown_steps"], replies.len()), (&json!(3), start.len() + 3));
            assert!(replies[1..=answered].iter().all(|reply| reply["steps"].is_u64()), "{replies:?}");
            for reply in &replies[1 + answered..] {
                assert!(reply["error"].as_str().unwrap().contains("{\"steps\": N}"), "{reply}");
            }
        }
    }
    serve(&scratch, &["{\"steps\": 4}", &steps[0]], SERVE).expect(2, &["cannot go on from 4 steps"]);
    // A driver that never got the third answer.
    let (_, replies, _) = served(&scratch, &[lines[2], "{\"steps\": 2}", lines[2], lines[3]], SERVE);
    assert_eq!(replies[1..], [json!({"steps": 2}), right[2].clone(), right[3].clone()]);
}

#[test]
fn equal_steps_are_never_taken_for_old_or_new_ones_unasked() {
    let (scratch, steps) = ring();
    crash_after(&scratch, &[&steps[0]; 3]);
    for count in 2..=4 {
        let lines = vec![&steps[0]; count];
        for finished in [piped(&scratch, &lines), serve(&scratch, &lines, SERVE)] {
            let replies = lines_of(&finished.expect(2, &["3 to add more"]));
            assert!(replies[1..].iter().all(|reply| reply["error"].is_string()), "{replies:?}");
        }
    }
    let (_, replies, _) = served(&scratch, &["{\"steps\": 3}", &steps[0]], SERVE);
    assert_eq!(replies[1], unharmed(&scratch, &[&steps[0]; 4])[3]);
}

#[test]
fn a_file_that_made_the_steps_gets_the_same_replies_whatever_else_it_holds() {
    let (scratch, steps) = ring();
    let long_point = format!("[0.2,{}1.3]", " ".repeat(17 << 20));
    let bad = "{\"grow\": [{\"pauli\": \"Y999\"}]}";
    let first = [&long_point, OTHER_POINT, bad, "{\"steps\": 0}", &steps[0], &steps[0], OTHER_POINT];
    let second = [OTHER_POINT, "{\"steps\": 2}", &steps[1]];
    let right = [&first[..], &second].map(|lines| served(&scratch, lines, SERVE).1);
    assert_eq!((&right[0][6]["steps"], &right[1][0]["steps"]), (&json!(2), &json!(2)));
    assert_eq!([&first[..], &second].map(|lines| served(&scratch, lines, SERVE).1), right);

    // As Windows saves it, and as standard input.
    scratch.write("saved", format!("\u{feff}{}\r\n\r\n", second.join("\r\n")));
    let again = Running::start(&mut scratch.command_after("exec <saved", &format!("{SERVE} -"))).finish();
    assert_eq!(lines_of(&again.expect(0, &[]))[1..], right[1]);
    // A longer file may be the first with more steps, or a sequel.
    serve(&scratch, &[&first[1..3], &first[4..], &[&steps[1]]].concat(), SERVE).expect(2, &["does not say"]);
}

#[test]
fn a_file_goes_on_after_a_crash_part_of_the_way_through_it_also_at_another_process_count() {
    let (scratch, steps) = ring();
    let lines = vec![&steps[0]; 60];
    scratch.write("lines", lines.iter().map(|line| format!("{line}\n")).collect::<String>());
    let mut run = scratch.start_on_leash(&format!("{SERVE} lines"));
    let answered = [run.next_json(), run.next_json()];
    run.crash();

    let (ready, replies, _) = served(&scratch, &lines, "solve job.json -n 2 --dir state --resize --points");
    assert!(ready["grown_steps"].as_u64() > Some(0) && replies[0] == answered[1]);
    for (reply, right) in replies.iter().zip(unharmed(&scratch, &lines)) {
        assert_eq!(reply["steps"], right["steps"]);
        assert!((reply["value"].as_f64().unwrap() - right["value"].as_f64().unwrap()).abs() < 1e-12);
    }
}

#[test]
fn a_line_of_steps_is_read_as_job_files_are_and_a_bad_one_leaves_nothing_to_a_guess() {
    let (scratch, steps) = ring();
    let (step, right) = (&steps[0][..], unharmed(&scratch, &[&steps[0]; 3]));
    crash_after(&scratch, &[step]);
    for bad in ["{\"step\": 1}", "{steps: 1}", "{\"steps\": \"1\"}", "{\"steps\": 1, \"grow\": []}", "{\"grow\": 1}"] {
        let lines = [bad, OWN_POINT, step];
        for finished in [piped(&scratch, &lines), serve(&scratch, &lines, SERVE)] {
            let replies = lines_of(&finished.expect(2, &["{\"steps\": N}"]));
            assert!(replies.len() == 4 && replies[1..].iter().all(|reply| reply["error"].is_string()), "{replies:?}");
        }
    }
    for (count, line) in [(1, "\u{feff}{\"steps\": 1}\r"), (2, "{\"steps\": 2.0}")] {
        assert_eq!(served(&scratch, &[line, step], SERVE).1, [json!({"steps": count}), right[count].clone()]);
    }
}

#[test]
fn a_launch_without_points_answers_for_the_job_file_and_leaves_the_steps() {
    let (scratch, steps) = ring();
    let right = unharmed(&scratch, &steps);
    crash_after(&scratch, &steps[..3]);
    let own = scratch.json("solve job.json -n 3");
    assert_eq!(scratch.json("solve job.json -n 3 --dir state")["evaluations"], own["evaluations"]);
    assert_eq!(served(&scratch, &after(3, &steps[3..]), SERVE).1[1..], right[3..]);
}

#[test]
fn a_step_that_outgrows_the_budget_loses_nothing_and_goes_on_with_more() {
    let scratch = Scratch::new();
    let turn = |qubit| json!({"pauli": format!("X{qubit}"), "angle": 0.7});
    let observable =
        json!([{"pauli": (0..21).map(|qubit| format!("Z{qubit} ")).collect::<String>(), "coefficient": 1}]);
    let job = json!({"kind": "pauli", "qubits": 21, "gradient": false, "gates": [], "observable": observable});
    scratch.write("job.json", job.to_string());
    // Each gate doubles the terms.
    let steps = [0..6, 6..12, 12..21].map(|qubits| json!({"grow": Vec::from_iter(qubits.map(turn))}).to_string());
    let stopped = lines_of(
        &serve(&scratch, &steps, "solve job.json -n 3 --dir state --memory 10MiB --points")
            .expect(1, &["larger --memory"]),
    );
    assert_eq!(stopped[3]["out_of_memory"], true);
    let (ready, replies, _) = served(&scratch, &steps, SERVE);
    assert_eq!((&ready["grown_steps"], &replies[..2]), (&json!(2), &stopped[1..3]));
    assert_eq!((&replies, &replies[2]["terms"]), (&unharmed(&scratch, &steps), &json!(1 << 21)));
}

#[test]
fn a_constant_in_the_observable_leaves_the_dropped_norm_alone_through_a_relaunch() {
    let (scratch, steps) = ring();
    let observable = json!([{"pauli": "Z0", "coefficient": 1}, {"pauli": "I", "coefficient": 3}]);
    scratch.vary("job.json", "job.json", json!({"observable": observable, "min_coefficient": 0.01}));
    let right = unharmed(&scratch, &steps);
    assert!(right.last().unwrap()["dropped"].as_f64().unwrap() > 1e-3);
    crash_after(&scratch, &steps[..2]);
    assert_eq!(served(&scratch, &after(0, &steps), SERVE).1[1..], right);
}

#[test]
fn a_step_whose_answer_overflows_is_not_kept() {
    let scratch = Scratch::new();
    let observable = json!([{"pauli": "Z0", "coefficient": 1.5e308}, {"pauli": "Y0", "coefficient": 1.5e308}]);
    let job = json!({"kind": "pauli", "qubits": 1, "gradient": false, "gates": [], "observable": observable});
    scratch.write("job.json", job.to_string());
    let step = |angle: f64| json!({"grow": [{"pauli": "X0", "angle": angle}]}).to_string();
    let replies = lines_of(&piped(&scratch, &[vec![step(-0.8), step(0.01)], after(0, &[step(0.01)])].concat()));
    assert!(replies[1]["error"].as_str().unwrap().contains("overflowed"), "{replies:?}");
    assert!(replies[2]["error"].is_string(), "{replies:?}");
    assert_eq!(replies[4], unharmed(&scratch, &[step(0.01)])[0]);
    assert_eq!(lines_of(&piped(&scratch, &["[]"]))[0]["grown_steps"], 1);

    let lines = [after(1, &[step(-0.8)]), after(1, &[step(0.02), step(-0.8)]), after(2, &[step(0.03)])].concat();
    let [first, again] = [(); 2].map(|()| serve(&scratch, &lines, SERVE));
    assert_eq!((first.status, &lines_of(&first)[1..8]), (again.status, &lines_of(&again)[1..8]));
    assert_eq!(lines_of(&again)[7]["steps"], 3);
}

#[test]
fn no_line_is_answered_for_a_circuit_that_lacks_a_refused_step() {
    let (scratch, steps) = ring();
    let meant = [&steps[0][..], &steps[1], OTHER_POINT, &steps[0]];
    let unplaced = json!({"grow": steps[1].parse::<Value>().unwrap()["grow"]}).to_string();
    for bad in [unplaced, steps[1].replace("grow", "gorw"), steps[1].replacen("pauli", "paul", 1)] {
        let lines = after(0, &[meant[0], &bad, meant[2], meant[3]]);
        for finished in [serve(&scratch, &lines, SERVE), serve(&scratch, &lines, SERVE), piped(&scratch, &lines)] {
            let replies = lines_of(&finished.expect(2, &["the line for step 2 got an error"]));
            assert!(replies.len() == 6 && replies[3..].iter().all(|reply| reply["error"].is_string()), "{replies:?}");
        }
    }
    assert_eq!(served(&scratch, &after(0, &meant), SERVE).1[1..], unharmed(&scratch, &meant));
}

#[test]
fn a_step_that_was_refused_after_going_back_is_refused_again_when_the_file_is_rerun() {
    let (scratch, steps) = ring();
    let lines = [&steps[..2], &after(1, &[&steps[2], OTHER_POINT])].concat();
    let [first, again] = [(); 2].map(|()| lines_of(&serve(&scratch, &lines, SERVE).expect(2, &["not the gates of"])));
    assert_eq!(first[1..], again[1..]);
}

#[test]
fn lines_that_were_refused_for_want_of_a_place_are_refused_again_when_the_file_is_rerun() {
    let (scratch, steps) = ring();
    served(&scratch, &steps[..1], SERVE);
    let lines = [vec![steps[1].clone(), OTHER_POINT.into()], after(1, &steps[1..2])].concat();
    let [first, again] = [(); 2].map(|()| lines_of(&serve(&scratch, &lines, SERVE).expect(0, &[])));
    assert!(first[2]["error"].is_string() && first[4]["steps"] == 2, "{first:?}");
    assert_eq!(first[1..5], again[1..5]);
}

/// The job's own gates then come in parts, and there are enough of them for several.
#[test]
fn a_step_that_passes_all_gates_again_keeps_the_series() {
    let turn = json!({"pauli": "Y0", "angle": 0.2});
    let gates =
        (0..9000).map(|at| json!({"pauli": (["X0 X1", "X0", "Z0 Z1", "Y1"][at % 4]), "angle": 0.1 + at as f64}));
    let gates = Vec::from_iter(gates);
    for (field, limit, step) in
        [("max_weight", 2.0, json!({"block": [turn]})), ("min_coefficient", 1e-9, json!({"noise": "Z0", "rate": -4}))]
    {
        let scratch = Scratch::new();
        let job = json!({
            "kind": "pauli", "qubits": 2, "gradient": false, "preparation": [], "weights": true, field: limit,
            "observable": [{"pauli": "Z0", "coefficient": 1}], "gates": gates, "values_of_last": [1, 2, 4000, 8999, 9000],
        });
        scratch.write("job.json", job.to_string());
        let [first, second] = [step, turn.clone()].map(|gate| json!({"grow": [gate], "at": "start"}).to_string());
        let answers = unharmed(&scratch, &["[]", &first, &second, "[]"]);
        let series = |answer: &Value| {
            let lists = [&answer["values"]].into_iter().chain(answer["weights_of_last"].as_array().expect("weights"));
            Vec::from_iter(lists.flat_map(|list| list.as_array().expect("values")).map(|it| it.as_f64().unwrap()))
        };
        let before = series(&answers[0]);
        for after in answers[1..].iter().map(series) {
            assert_eq!((before.len(), after.len()), (20, 20));
            assert!(before.iter().zip(&after).all(|(old, new)| (old - new).abs() < 1e-7), "{before:?} {after:?}");
        }
    }
}
