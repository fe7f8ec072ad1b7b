//! `hashferry reference`.

use std::time::Instant;

use bytesize::ByteSize;
use serde::Serialize;

use crate::args::Reference;
use crate::display::{Report, Results, Seconds, Table, print};
use crate::error::{Result, budget};
use crate::input;

#[derive(Serialize)]
struct Solved {
    #[serde(flatten)]
    results: Results,
    seconds: Seconds,
}

impl Report for Solved {
    fn add_rows(&self, table: &mut Table) {
        self.results.add_rows(table);
        self.seconds.add_rows(table);
    }
}

pub fn reference(arguments: &Reference) -> Result<()> {
    let launched = Instant::now();
    let job = input::job(&arguments.job, None)?;
    let (loading, free_bytes) = (launched.elapsed().as_secs_f64(), hashferry_agent::free_memory_bytes());
    let solved = hashferry_workloads::reference::solve(&job, free_bytes).map_err(|error| {
        let (need, free) = (ByteSize(error.need_bytes), ByteSize(free_bytes));
        budget(format!("the reference needs at least {need} for this job, and this machine has {free} free"))
    })?;
    let results = Results::new(&solved.answer, &solved.scales)?;
    print(Solved { results, seconds: Seconds::new(solved.answer, loading, launched) }.text(arguments.json))
}
