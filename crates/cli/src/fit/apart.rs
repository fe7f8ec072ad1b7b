//! Sizing a job in a child process. The launcher goes on to be an agent, and must not have held a job's terms.

use std::io::{self, Write};
use std::process::{Command, ExitCode, Stdio};

use hashferry_control::wire;
use hashferry_workloads::Job;

use super::{Fit, Setting};
use crate::error::{Result, failed};
use crate::{FIT_ROLE, launch};

impl Fit {
    /// Like [`Fit::new`], but whatever memory that takes is another process's.
    pub fn apart(job: &Job, setting: &Setting) -> Result<Self> {
        let by_formula = Self::find(job, setting, false)?;
        if !by_formula.prediction.is_lower_bound {
            return Ok(by_formula);
        }
        let command = launch::own_command(FIT_ROLE)?;
        let ask = || {
            let mut child =
                Command::new(&command[0]).args(&command[1..]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
            let (mut to_child, from_child) = child.stdin.take().zip(child.stdout.take()).expect("both are piped");
            let reply = to_child.write_all(&wire::encode(&(job, setting))).and_then(|()| wire::receive(from_child));
            drop(to_child);
            let status = child.wait()?;
            reply.map_err(|_| io::Error::other(format!("the process that counts it ended with {status}")))
        };
        ask().map_err(|error| failed(format!("cannot find the job's size: {error}")))?
    }
}

/// The child's whole life. It ends when its standard input closes, and so with the launcher, however that ends.
#[cold]
#[inline(never)]
pub fn serve_launcher() -> ExitCode {
    // A batch system sends these to every process. What they mean is for the launcher to say.
    for signal in hashferry_agent::stop_signals() {
        let _ = signal_hook::flag::register(signal, Default::default());
    }
    let Ok((job, setting)) = wire::receive::<(Job, Setting)>(io::stdin()) else {
        eprintln!("hashferry: this role is started by a launcher, not by hand");
        return ExitCode::from(2);
    };
    std::thread::spawn(|| {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        std::process::exit(0);
    });
    let reply = wire::encode(&Fit::new(&job, &setting));
    io::stdout().write_all(&reply).and_then(|()| io::stdout().flush()).map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}
