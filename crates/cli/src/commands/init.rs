//! `hashferry init`.

use crate::args::Init;
use crate::error::Result;

pub fn init(arguments: &Init) -> Result<()> {
    hashferry_agent::init(&arguments.dir)
}
