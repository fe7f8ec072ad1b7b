//! `hashferry drain`.

use crate::args::Drain;
use crate::display::say;
use crate::error::Result;

pub fn drain(arguments: &Drain) -> Result<()> {
    hashferry_agent::drain(&arguments.dir)?;
    say("this host has left the job, and the others carry on");
    Ok(())
}
