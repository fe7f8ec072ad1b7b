//! A rank that speaks the contract by itself, and misbehaves on cue.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::FileExt;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::path::{Path, PathBuf};
use std::time::Duration;

use hashferry_control::{
    BoardEntry, Cut, Edit, PROTOCOL_VERSION, Resume, Stats, ToAgent, ToRank, Wait, Welcome, env, wire,
};
use serde::{Deserialize, Serialize};

/// What every rank does. It is the job's payload.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Script {
    /// Each has a safe point, appends its number to the stream `log`, and rewrites the stream `values`.
    pub rounds: u64,
    pub value_bytes: u64,
    pub round_time: Duration,
    /// Who misbehaves, in which round, and how.
    pub cue: Option<(u32, u64, Trick)>,
    /// With this, the trick is played only if the file does not exist yet, and makes it.
    pub once: Option<PathBuf>,
    /// Rank 0 answers requests at the end, each with its bytes reversed.
    pub serves: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Trick {
    Raise(i32),
    Crash,
    Compute(Duration),
    /// Every rank waits for the next, for ever.
    Deadlock,
    /// Sends a signal to the agent.
    SignalAgent(i32),
    /// Cuts where no other rank does.
    CutAlone,
    /// Moves its machine's folder away from under the agent.
    LoseFolder,
    /// Stays in a call on a file for so long.
    HangOnFile(Duration),
}

const PIECE_BYTES: usize = 1 << 16;

struct Puppet {
    socket: UnixStream,
    requests: File,
    rank: u32,
    script: Script,
    saved_round: u64,
    obeyed: u64,
}

fn variable(name: &str) -> String {
    std::env::var(name).unwrap()
}

pub fn log_entry(rank: u32, round: u64) -> [u8; 8] {
    (round << 16 | u64::from(rank)).to_le_bytes()
}

/// The arguments are the first byte of the fingerprint, and a rank that never joins.
pub fn main(arguments: &[String]) -> io::Result<()> {
    let rank: u32 = variable(env::RANK).parse().unwrap();
    if arguments.get(1) == Some(&rank.to_string()) {
        std::thread::sleep(Duration::MAX);
    }
    let mut socket = UnixStream::connect_addr(&SocketAddr::from_abstract_name(variable(env::AGENT))?)?;
    let fingerprint = [arguments[0].parse().unwrap(); 32];
    socket.write_all(&wire::encode(&ToAgent::Hello {
        version: PROTOCOL_VERSION,
        token: variable(env::TOKEN),
        rank,
        fingerprint,
    }))?;
    let [board, payload, requests, ..]: [File; 6] = wire::receive_files(&socket)?.try_into().unwrap();
    let mut script = vec![0; payload.metadata()?.len() as usize];
    payload.read_exact_at(&mut script, 0)?;
    let mut puppet = Puppet { socket, requests, rank, script: wire::receive(&script[..])?, saved_round: 0, obeyed: 0 };
    let ToRank::Welcome(welcome) = wire::receive(&puppet.socket)? else { return Ok(()) };
    puppet.ask(&ToAgent::Ready)?;
    puppet.work(&welcome, &BoardEntry::open(&board, welcome.local_rank)?)?;
    puppet
        .ask(&ToAgent::Done(Stats { rounds: puppet.script.rounds, messages: rank.into(), ..Stats::default() }))
        .map(drop)
}

/// Opening a file waits for whoever has a lease on it.
#[allow(unsafe_code)]
fn hang_on_file(path: &Path, time: Duration) -> io::Result<()> {
    let leased = File::open(path)?;
    // SAFETY: both calls take only numbers.
    unsafe {
        libc::signal(libc::SIGIO, libc::SIG_IGN);
        assert_eq!(libc::fcntl(leased.as_raw_fd(), libc::F_SETLEASE, libc::F_WRLCK), 0);
    }
    std::thread::spawn(move || {
        std::thread::sleep(time);
        drop(leased);
    });
    File::create(path).map(drop)
}

impl Puppet {
    fn tell(&mut self, message: &ToAgent) -> io::Result<()> {
        self.socket.write_all(&wire::encode(message))
    }

    fn ask(&mut self, message: &ToAgent) -> io::Result<ToRank> {
        self.tell(message)?;
        wire::receive(&self.socket)
    }

    fn work(&mut self, welcome: &Welcome, entry: &BoardEntry) -> io::Result<()> {
        for (old_rank, resume) in welcome.inherited.iter().flat_map(|(_, ranks)| ranks) {
            self.check(Some(*old_rank), resume)?;
            println!("inherited rank {old_rank}");
        }
        if let Some(resume) = &welcome.resume {
            self.check(None, resume)?;
            self.saved_round = resume.round;
        }
        for round in self.saved_round + 1..=self.script.rounds {
            entry.show_round(round);
            std::thread::sleep(self.script.round_time);
            self.misbehave(round, welcome.size, entry)?;
            let order = loop {
                let seen = entry.changes();
                match entry.reach(round) {
                    Some(order) => break order,
                    None => entry.await_change(seen, Duration::from_millis(50)),
                }
            };
            let is_ordered = order.number > self.obeyed && round >= order.any_from;
            self.obeyed = if is_ordered { order.number } else { self.obeyed };
            if is_ordered || round == self.script.rounds || welcome.commit_every.is_some_and(|every| round % every == 0)
            {
                self.cut(round)?;
            }
        }
        if self.rank == 0 {
            self.tell(&ToAgent::Publish(b"result".into()))?;
            while self.script.serves
                && let ToRank::Request(Some((id, lengths))) = self.ask(&ToAgent::NextRequest)?
            {
                let mut bytes = vec![0; lengths[0] as usize];
                self.requests.read_exact_at(&mut bytes, 0)?;
                self.misbehave(self.script.rounds + u64::from(bytes[0]), welcome.size, entry)?;
                self.tell(&ToAgent::Answer { id, bytes: bytes.into_iter().rev().collect() })?;
            }
        }
        Ok(())
    }

    fn misbehave(&mut self, round: u64, size: u32, entry: &BoardEntry) -> io::Result<()> {
        let Some((rank, _, trick)) = self.script.cue.filter(|(_, cue, _)| *cue == round) else { return Ok(()) };
        if (rank != self.rank && trick != Trick::Deadlock)
            || self.script.once.as_ref().is_some_and(|path| File::create_new(path).is_err())
        {
            return Ok(());
        }
        let signal = |number| rustix::process::Signal::from_named_raw(number).unwrap();
        match trick {
            Trick::Raise(number) => rustix::process::kill_process(rustix::process::getpid(), signal(number))?,
            Trick::SignalAgent(number) => {
                rustix::process::kill_process(rustix::process::getppid().unwrap(), signal(number))?
            }
            Trick::Crash => return Err(io::Error::other("the matrix is singular")),
            Trick::Compute(time) => std::thread::sleep(time),
            Trick::LoseFolder => {
                let scratch = self.script.once.as_ref().unwrap().parent().unwrap();
                std::fs::rename(
                    scratch.join(format!("state/machine-{}", variable(env::MACHINE))),
                    scratch.join("lost"),
                )?;
            }
            Trick::HangOnFile(time) => hang_on_file(self.script.once.as_ref().unwrap(), time)?,
            Trick::CutAlone => self.cut(round)?,
            Trick::Deadlock => {
                entry.show_wait(Wait::Receive((self.rank + 1) % size), 1);
                std::thread::sleep(Duration::MAX);
            }
        }
        Ok(())
    }

    fn cut(&mut self, round: u64) -> io::Result<()> {
        let log: Vec<u8> = (self.saved_round + 1..=round).flat_map(|round| log_entry(self.rank, round)).collect();
        let edits = vec![
            Edit { stream: "log".into(), keep: 0..8 * self.saved_round, append_bytes: log.len() as u64 },
            Edit { stream: "values".into(), keep: 0..0, append_bytes: self.script.value_bytes },
        ];
        let awaited = round == self.script.rounds;
        self.tell(&ToAgent::Cut(Cut { safe_point: round, round, edits, awaited, obeyed: self.obeyed }))?;
        self.socket.write_all(&log)?;
        let piece = vec![(round as u8) ^ self.rank as u8; PIECE_BYTES.min(self.script.value_bytes as usize)];
        for start in (0..self.script.value_bytes).step_by(PIECE_BYTES) {
            self.socket.write_all(&piece[..piece.len().min((self.script.value_bytes - start) as usize)])?;
        }
        self.saved_round = round;
        if awaited { wire::receive::<ToRank>(&self.socket).map(drop) } else { Ok(()) }
    }

    /// Reads a commit back, and panics unless every byte is what was cut.
    fn check(&mut self, inherited_rank: Option<u32>, resume: &Resume) -> io::Result<()> {
        let (rank, round) = (inherited_rank.unwrap_or(self.rank), resume.round);
        let log = (1..=round).flat_map(|round| log_entry(rank, round)).collect();
        let values = vec![(round as u8) ^ rank as u8; self.script.value_bytes as usize];
        let streams = [("log".to_owned(), log), ("values".to_owned(), values)]
            .into_iter()
            .filter(|(_, bytes): &(_, Vec<u8>)| !bytes.is_empty());
        assert_eq!(resume.streams, streams.clone().map(|(name, bytes)| (name, bytes.len() as u64)).collect::<Vec<_>>());
        for (stream, expected) in streams {
            assert_eq!(
                self.ask(&ToAgent::Read { inherited_rank, stream, range: 0..expected.len() as u64 })?,
                ToRank::Data
            );
            let mut bytes = vec![0; expected.len()];
            self.socket.read_exact(&mut bytes)?;
            assert!(bytes == expected, "rank {rank} read other bytes than it cut in round {round}");
        }
        Ok(())
    }
}
