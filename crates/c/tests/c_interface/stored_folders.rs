//! State folders that earlier releases made with `programs/stored.c`. See `tests/folders/README.md`.

use crate::support::*;

#[test]
fn the_layers_and_regions_in_stored_folders_replay() {
    let (program, store) = (compile("cc", "stored"), format!("{CRATE}/../../tests/folders/0.1.0"));
    let list = json(&std::fs::read_to_string(format!("{store}/c-folders.json")).unwrap());
    let undisturbed = json(&succeed(command("hashferry").args(["run", "-n", "2", "--"]).arg(&program)));
    for (name, stored) in list.as_object().unwrap() {
        eprintln!("resuming {name}");
        let copy = tempfile::tempdir().unwrap();
        succeed(command("cp").args(["-R", &format!("{store}/{name}/.")]).arg(copy.path()));
        let mut job = command("hashferry");
        job.args(["run", "--json"]).args(stored["options"].as_str().unwrap().split(' '));
        let report = json(&succeed(job.arg("--dir").arg(copy.path()).arg("--").arg(&program)));
        assert_eq!(report["resumed_from_round"], stored["round"]);
        let result = json(report["result"].as_str().unwrap());
        // The solver builds no layer before its first step again.
        assert_eq!(result["first_step"], stored["first_step"]);
        assert_eq!([&result["sum"], &undisturbed["sum"]], [&stored["sum"]; 2]);
    }
}
