//! Runs one schedule on real processes, and counts what has really happened.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use super::Tally;
use super::draw::{Fault, Schedule, Step, TIMEOUT};
use crate::faults::namespace::Namespace;
use crate::faults::{Log, kill_everything, signal_all};
use crate::support::{Process, Running, Scratch, eventually, result_bits};

pub const DISTURBED: &str = "schedules in which a fault landed";

struct Stage<'a> {
    scratch: &'a Scratch,
    network: Option<Namespace<'a>>,
    command: String,
    /// The option that the job has last asked for, since one wiped folder of two is half of them.
    word: String,
    /// It may ask once for each fault.
    words_left: usize,
    /// `None` only between two launches.
    run: Option<Running>,
    earlier_logs: String,
    rounds: u64,
    /// How long the job takes undisturbed, if its pace gives no commits to go by.
    duration: Option<Duration>,
    share_done: f64,
    /// The last machine that was wiped. A second loss before it has its copies back may rightly end the job.
    wiped: Option<u16>,
}

pub fn play(schedule: &Schedule) -> Tally {
    let (scratch, Schedule { job, processes, machines, commit_every, steps }) = (Scratch::new(), schedule);
    scratch.vary(job.0, "job.json", job.1.clone());
    let solve = format!("solve job.json -n {processes} --json");
    let undisturbed = scratch.run(&format!("{solve} --no-commit")).json();
    let pace = commit_every.map_or(String::new(), |rounds| format!("--commit-every {rounds}"));
    let options = format!("--machines {machines} --dir state --timeout {TIMEOUT:?} --max-restarts 100 {pace}");
    let mut stage = Stage {
        network: Namespace::new(&scratch),
        scratch: &scratch,
        command: format!("{solve} {options}"),
        word: String::new(),
        words_left: 0,
        run: None,
        earlier_logs: String::new(),
        rounds: undisturbed["rounds"].as_u64().unwrap(),
        duration: commit_every
            .is_none()
            .then(|| Duration::from_secs_f64(undisturbed["seconds"]["total"].as_f64().unwrap())),
        share_done: 0.0,
        wiped: None,
    };
    let mut tally = Tally::new();
    let mut count = |what: &str, count: usize| *tally.entry(what.into()).or_default() += count;
    count("schedules", 1);
    // A job can end before its first fault, if the disk is slow to report commits. It is then run again, sooner hit.
    for haste in [1.0, 0.3, 0.1, 0.0, 0.0] {
        let _ = fs::remove_dir_all(scratch.path("state"));
        (stage.earlier_logs, stage.share_done, stage.wiped) = (String::new(), 0.0, None);
        stage.launch();
        let landed: Vec<_> = steps.iter().filter(|step| stage.take(step, haste)).collect();
        eventually("the job's end", || stage.has_ended().then_some(()));
        let finished = stage.run.take().unwrap().finish();
        let text = stage.earlier_logs.clone() + &finished.stderr;
        let log = Log(&text);
        assert_eq!(finished.status, Some(0), "{text}");
        assert_eq!(result_bits(&finished.json()), result_bits(&undisturbed), "{text}");
        log.assert_no_commit_is_lost();

        count("faults drawn", steps.len());
        count("faults that landed before the last commit", landed.len());
        for Step { fault, .. } in &landed {
            count(&format!("faults that landed: {}", format!("{fault:?}").split('(').next().unwrap()), 1);
        }
        count("restarts", log.restarts().len());
        count(
            "resumptions from the middle of a job",
            log.starts().filter(|round| (1..stage.rounds).contains(round)).count(),
        );
        count("take-overs", text.matches("take over the ranks").count());
        if !landed.is_empty() {
            count(DISTURBED, 1);
            break;
        }
    }
    tally
}

impl Stage<'_> {
    fn launch(&mut self) {
        let command = format!("{} {}", self.command, self.word);
        let inside = self.network.as_ref().map(|network| network.start(&command));
        self.run = Some(inside.unwrap_or_else(|| self.scratch.start(&command)));
    }

    fn asks_for_word(&self, log: &str) -> bool {
        self.wiped.is_some() && self.command.contains("--machines 2 ") && log.contains("only half")
    }

    /// As a user would, it launches a job again that has asked for its word.
    fn has_ended(&mut self) -> bool {
        if !self.run().has_ended() {
            return false;
        }
        let log = self.run().stderr();
        if !self.asks_for_word(&log) {
            return true;
        }
        self.earlier_logs += &log;
        self.word = self.run.take().unwrap().finish().asked_option();
        assert!(self.word.starts_with("--take-over=") && self.words_left > 0, "{}", self.earlier_logs);
        self.words_left -= 1;
        self.launch();
        false
    }

    fn run(&mut self) -> &mut Running {
        self.run.as_mut().unwrap()
    }

    fn log(&mut self) -> String {
        self.run().stderr() + &self.earlier_logs
    }

    fn is_over(&mut self) -> bool {
        self.has_ended() || Log(&self.log()).committed_round() >= self.rounds
    }

    /// Returns `None` if the job is over first.
    fn wait_for<T>(&mut self, what: &str, mut look: impl FnMut(&mut Self) -> Option<T>) -> Option<T> {
        eventually(what, || if self.is_over() { Some(None) } else { look(self).map(Some) })
    }

    fn reach(&mut self, share: f64) -> Option<()> {
        let share_to_go = share - std::mem::replace(&mut self.share_done, share);
        self.wait_for("a start", |stage| Log(&stage.run().stderr()).starts().next())?;
        let until = self.duration.map(|duration| Instant::now() + duration.mul_f64(share_to_go));
        self.wait_for("progress", |stage| match until {
            Some(until) => (Instant::now() >= until).then_some(()),
            None => (Log(&stage.log()).committed_round() as f64 >= share * stage.rounds as f64).then_some(()),
        })
    }

    fn find(&mut self, is_wanted: impl Fn(&Process) -> bool) -> Option<Vec<Process>> {
        self.wait_for("a victim", |stage| {
            Some(stage.run().family().into_iter().filter(&is_wanted).collect::<Vec<_>>()).filter(|all| !all.is_empty())
        })
    }

    /// Returns whether the fault has landed: it had its victim, and the job's last commit had yet to be reported.
    fn take(&mut self, step: &Step, haste: f64) -> bool {
        if step.after_share.is_some_and(|share| self.reach(share * haste).is_none()) {
            return false;
        }
        sleep(step.delay.mul_f64(haste));
        self.words_left += 1;
        self.inflict(&step.fault).unwrap_or(false)
    }

    fn inflict(&mut self, fault: &Fault) -> Option<bool> {
        let agent_of = |machine| move |process: &Process| process.rank.is_none() && process.machine() == Some(machine);
        let victims = match *fault {
            Fault::KillRank(rank) | Fault::PauseRank(rank, _) => self.find(|process| process.rank == Some(rank))?,
            Fault::KillAgent(machine) | Fault::PauseAgent(machine, _) => self.find(agent_of(machine))?,
            Fault::PauseMachine(machine, _) => self.find(|process| process.machine() == Some(machine))?,
            Fault::Wipe(machine) => self.wait_for_copies().and_then(|()| self.find(agent_of(machine)))?,
            // Before it has an agent, a launcher has not taken charge of its signals.
            Fault::Terminate => self.find(agent_of(0))?,
            Fault::KillEverything | Fault::Cut(..) => Vec::new(),
        };
        match fault {
            Fault::KillRank(_) | Fault::KillAgent(_) => signal_all(&victims, Signal::KILL),
            Fault::KillEverything => {
                self.wait_for("nothing", |_| Some(()))?;
                self.earlier_logs += &kill_everything(self.run.take().unwrap());
                self.launch();
            }
            Fault::Terminate => {
                self.run().launcher().signal(Signal::TERM);
                let finished = self.run.take().unwrap().finish();
                self.earlier_logs += &finished.stderr;
                let has_stopped = matches!(finished.status, Some(0 | 75));
                assert!(
                    has_stopped || (finished.status == Some(1) && self.asks_for_word(&finished.stderr)),
                    "{}",
                    self.earlier_logs
                );
                self.launch();
            }
            Fault::PauseRank(_, length) | Fault::PauseAgent(_, length) | Fault::PauseMachine(_, length) => {
                signal_all(&victims, Signal::STOP);
                let has_landed = !self.is_over();
                sleep(*length);
                signal_all(&victims, Signal::CONT);
                return Some(has_landed);
            }
            Fault::Cut(pairs, length) => {
                self.network.as_ref()?.cut(pairs);
                let has_landed = !self.is_over();
                sleep(*length);
                self.network.as_ref()?.heal();
                return Some(has_landed);
            }
            Fault::Wipe(machine) => {
                signal_all(&victims, Signal::STOP);
                let _ = fs::remove_dir_all(self.scratch.path("wiped"));
                fs::rename(self.scratch.path(&format!("state/machine-{machine}")), self.scratch.path("wiped")).unwrap();
                signal_all(&victims, Signal::KILL);
                self.wiped = Some(*machine);
            }
        }
        Some(!self.is_over())
    }

    /// A machine writes its index once it has fetched its copies, and an attempt starts once all have synced theirs.
    fn wait_for_copies(&mut self) -> Option<()> {
        let Some(machine) = self.wiped else { return Some(()) };
        let index = self.scratch.path(&format!("state/machine-{machine}/index"));
        self.wait_for("the wiped machine's return", |_| index.exists().then_some(()))?;
        let committed_round = Log(&self.log()).committed_round();
        self.wait_for("a commit", |stage| (Log(&stage.log()).committed_round() > committed_round).then_some(()))
    }
}
