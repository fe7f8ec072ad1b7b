//! `hashferry status`.

use hashferry_agent::Inquirer;

use super::points::kept_bytes;
use crate::args::Status;
use crate::display::{Report, Seen, print};
use crate::error::Result;
use crate::{cluster, limits};

pub fn status(arguments: &Status) -> Result<()> {
    let seen = match &arguments.dir {
        Some(dir) => {
            let seen = Seen::new(hashferry_agent::status(dir)?, None);
            Seen { saved: seen.saved + kept_bytes(dir), ..seen }
        }
        None => {
            let (hosts, port, secret) = cluster::way_to_job(&arguments.call, limits::STATUS_PATIENCE)?;
            let (status, overview) = Inquirer::new(hosts, port, secret).ask(limits::STATUS_PATIENCE)?;
            Seen::new(status, Some(overview))
        }
    };
    print(seen.text(arguments.json))
}
