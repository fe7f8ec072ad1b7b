//! Hosts whose inputs are meant to differ, and old outputs that happen to.

use crate::own_solvers::example;
use crate::support::{Port, Running, Scratch};

const STORED: &str = "--commit-every 5 --dir state";

/// Each host has a folder with one of these texts in its file `shard`. `solver.sh` has these lines.
fn hosts_with(texts: &[&str], lines: &str) -> Scratch {
    let scratch = Scratch::new();
    scratch.write("solver.sh", lines.replace("SOLVER", &example("collatz")));
    for (host, text) in texts.iter().enumerate() {
        std::fs::create_dir(scratch.path(&format!("host-{host}"))).unwrap();
        scratch.write(&format!("host-{host}/shard"), format!("{text}\n"));
    }
    scratch
}

/// Starts the first `present` of a list of hosts.
fn expect(scratch: &Scratch, (list, present): (&[u8], usize), options: &str, status: i32, text: &str) {
    let (port, names) = (Port::claim(), list.iter().map(|host| format!("127.0.3.{}", host + 1)).collect::<Vec<_>>());
    let start = |(machine, host)| {
        let shell = format!("export HASHFERRY_SECRET='a secret of the tests'; cd host-{host}");
        let place = format!("--hosts {} --port {port} --machine {machine}", names.join(","));
        Running::start(&mut scratch.command_after(&shell, &format!("run -n 4 {place} {options} -- sh ../solver.sh")))
    };
    let hosts: Vec<_> = list.iter().enumerate().take(present).map(start).collect();
    hosts.into_iter().for_each(|host| drop(host.finish().expect(status, &[text])));
}

#[test]
fn no_rank_moves_to_another_hosts_shard() {
    let scratch = hosts_with(&["1", "1", "2"], "read rate < shard; exec SOLVER shard");
    let (accepting, moved) = (format!("{STORED} --accept-changes"), "other ranks than before would read");
    expect(&scratch, (&[0, 1, 2], 3), &accepting, 0, "started");
    expect(&scratch, (&[0, 2, 1], 3), STORED, 2, moved);
    // The two that are left have equal shards.
    expect(&scratch, (&[0, 1, 2], 2), &format!("{STORED} --take-over --timeout 2s"), 75, "no host can take over");
    expect(&scratch, (&[0, 1, 2], 3), STORED, 0, "resumed from round");
    // A resume must not make the hosts forget.
    expect(&scratch, (&[2, 1, 0], 3), STORED, 2, moved);
}

#[test]
fn nor_to_one_that_comes_after_many_files_of_its_own() {
    let own = "$(seq -f ../block-$HASHFERRY_RANK-%g 70)";
    let scratch = hosts_with(&["1", "2"], &format!("cat shard {own} > /dev/null; exec SOLVER {own} shard"));
    for name in (0..4).flat_map(|rank| (1..=70).map(move |block| format!("block-{rank}-{block}"))) {
        scratch.write(&name, "0");
    }
    expect(&scratch, (&[0, 1], 2), &format!("{STORED} --accept-changes"), 0, "started");
    expect(&scratch, (&[1, 0], 2), STORED, 2, "other ranks than before would read");
}

#[test]
fn ranks_move_freely_between_equal_inputs_though_a_change_was_once_accepted() {
    let scratch = hosts_with(&["1", "1", "1"], "read rate < shard; exec SOLVER shard");
    expect(&scratch, (&[0, 1, 2], 3), &format!("{STORED} --accept-changes"), 0, "started");
    expect(&scratch, (&[2, 0, 1], 3), STORED, 0, "resumed from round");
}

#[test]
fn old_outputs_that_differ_refuse_no_new_job_though_a_wrapper_computes_their_name() {
    for (first_line, status, text) in [("", 0, "started"), ("read rate < $name", 2, "shard differs between")] {
        for has_been_looked_at in [false, true] {
            let scratch = hosts_with(&["0", "1", "2"], &format!("name=sh$(echo ard)\n{first_line}\nexec SOLVER $name"));
            for host in (0..3).filter(|_| has_been_looked_at) {
                let shard = std::fs::File::open(scratch.path(&format!("host-{host}/shard"))).unwrap();
                let later = std::time::SystemTime::now() + std::time::Duration::from_secs(1);
                shard.set_times(std::fs::FileTimes::new().set_accessed(later)).unwrap();
            }
            expect(&scratch, (&[0, 1, 2], 3), STORED, status, text);
        }
    }
}
