//! The real protocol and the real store, on a faulty network and on disks that lose what was not synced.
//!
//! A seed fixes everything. `HASHFERRY_SEEDS=0..10000` picks the seeds of the random schedules.

mod absences;
mod agent;
mod backups;
mod catching_up;
mod checks;
mod clients;
mod copying;
mod cuts;
mod disk;
mod disk_faults;
mod drains;
mod exchanges;
mod faults;
mod gaps;
mod glitches;
mod heirs;
mod holes;
mod inherited_saves;
mod joining;
mod joins;
mod kept_parity;
mod kept_saves;
mod known_stops;
mod late_copies;
mod layouts;
mod loans;
mod local_saves;
mod mounting;
mod mounts;
mod moved_saves;
mod moves;
mod neighbours;
mod noisy_fleet;
mod oracle;
mod other_lists;
mod outages;
mod parity;
mod ranks;
mod readers;
mod rebuilds;
mod refusals;
mod resizes;
mod returns;
mod rules;
mod schedules;
mod second_chances;
mod second_resizes;
mod sharing;
mod sickness;
mod slowness;
mod votes;
mod world;

pub use world::config;
