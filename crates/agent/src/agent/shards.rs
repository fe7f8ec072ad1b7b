//! Keeps each rank on its host, once the hosts' inputs are known to differ.
//!
//! A moved rank would read its new host's file. Hosts can compare only the files of those that are there, and not
//! which rank read which, so each notes its own place in the file `shards`.

use std::io;
use std::sync::Mutex;

use serde::{Deserialize, Serialize};

use crate::protocol::{Config, Layout};
use crate::site::Site;
use crate::sources::accepting_flag;
use crate::store::{Chain, Epoch, Folder, Job};
use crate::{Error, ErrorKind};

const NAME: &str = "shards";

/// A machine's part in an attempt.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Place {
    machine: u16,
    machines: u16,
    is_takeover: bool,
    processes: u32,
    /// A hash of its ranks.
    ranks: [u8; 32],
}

impl Place {
    /// After a resize, a host's share of the ranks goes by its number.
    fn continues(&self, old: &Self) -> bool {
        match self.processes == old.processes {
            true => self.ranks == old.ranks,
            false => (self.machine, self.machines) == (old.machine, old.machines),
        }
    }
}

/// What the agent's loop knows of the newest attempt: its place, and whether the leader has found inputs that differ.
#[derive(Default)]
pub struct ShardNews(Mutex<Option<(Epoch, Place, bool)>>);

impl ShardNews {
    pub fn begin(&self, epoch: Epoch, config: &Config, layout: &Layout) {
        let (machine, machines, processes) = (config.machine, config.machines(), config.processes);
        let ranks: Vec<_> = layout.ranks_of(machine).into_iter().flat_map(u32::to_le_bytes).collect();
        let (ranks, is_takeover) = (blake3::hash(&ranks).into(), layout.members.len() < machines.into());
        *self.lock() = Some((epoch, Place { machine, machines, is_takeover, processes, ranks }, false));
    }

    pub fn note_shards(&self) {
        self.lock().iter_mut().for_each(|(.., has_shards)| *has_shards = true);
    }

    fn lock(&self) -> std::sync::MutexGuard<'_, Option<(Epoch, Place, bool)>> {
        self.0.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
    }
}

pub struct Shards {
    folder: Folder,
    host: String,
    /// How the user says that ranks may move, unless that has been said.
    flag: Option<&'static str>,
    /// As the file has it. `Some(None)` if that is damaged, which matches no place.
    stored: Option<Option<Place>>,
}

impl Shards {
    pub fn open(site: &Site, folder: Folder) -> io::Result<Self> {
        let stored = folder.list()?.iter().any(|name| name == NAME).then(|| read(&folder)).transpose()?;
        let flag = (!site.launch.accept_changes).then(|| accepting_flag(site.placed.is_some()));
        Ok(Self { folder, host: site.hosts[usize::from(site.machine)].clone(), flag, stored })
    }

    /// Call before each job of the disk. If it returns a refusal, the job must not be done.
    pub fn before(
        &mut self,
        epoch: Epoch,
        job: &Job,
        news: &ShardNews,
        tell: impl Fn(String),
    ) -> io::Result<Option<Error>> {
        let Some((_, place, has_shards)) = news.lock().clone().filter(|(newest, ..)| *newest == epoch) else {
            return Ok(None);
        };
        match job {
            Job::Survey { .. } => return Ok(self.refusal(&place, tell)),
            Job::Record(_) | Job::RecordProvisional(_) | Job::Settle(_) if has_shards => self.store(place)?,
            // The files have been made equal, or have proved to be outputs.
            Job::Record(_) if self.stored.is_some() => {
                self.folder.remove(NAME)?;
                self.stored = None;
            }
            _ => {}
        }
        Ok(None)
    }

    fn refusal(&self, place: &Place, tell: impl Fn(String)) -> Option<Error> {
        let (old, host) = (self.stored.as_ref()?, &self.host);
        if place.is_takeover {
            let message = "the hosts' inputs differ, so no host can take over another's ranks; launch again with all";
            return Some(Error::new(ErrorKind::Resumable, message));
        }
        if old.as_ref().is_some_and(|old| place.continues(old)) {
            return None;
        }
        let what = "the hosts' inputs differ, and other ranks than before would read this host's";
        let Some(flag) = self.flag else {
            tell(format!("{what}; carrying on anyway"));
            return None;
        };
        let was = old
            .as_ref()
            .map_or(String::new(), |old| format!(", in which it was machine {} of {}", old.machine, old.machines));
        let remedy = format!("Give the last list of hosts{was}, or carry on anyway with {flag}");
        Some(Error::new(ErrorKind::Usage, format!("on {host}, {what}. {remedy}")))
    }

    fn store(&mut self, place: Place) -> io::Result<()> {
        if self.stored.as_ref().and_then(Option::as_ref) != Some(&place) {
            let mut bytes = Vec::new();
            Chain::default().push(&mut bytes, &place);
            self.folder.replace(NAME, |file| file.write_at(&bytes, 0))?;
            self.stored = Some(Some(place));
        }
        Ok(())
    }
}

fn read(folder: &Folder) -> io::Result<Option<Place>> {
    /// More than any place takes.
    const MOST_BYTES: u64 = 128;
    let file = folder.open(NAME, false)?;
    let mut bytes = vec![0; file.bytes()?.min(MOST_BYTES) as usize];
    file.read_at(&mut bytes, 0).map(|()| Chain::default().pop(&mut &bytes[..]))
}
