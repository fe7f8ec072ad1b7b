//! A file whose name counts the ledger's writes. It sees through changes to the times of a folder that is sound.
//!
//! A restore that writes over the folder leaves the newer name beside the older ledger. One that removes that name, or
//! makes a new folder, makes a new file, and the file holds its own birth, its folder's, and the ledger's mark. `chmod`, `chown`
//! and a power cut do neither.

use std::io;

use serde::{Deserialize, Serialize};

use super::disk::{Folder, LEDGER};
use super::format::Chain;
use super::origin::Origin;

const PREFIX: &str = "ledger-writes-";

/// Renames are not synced, so a power cut may undo the last few.
const MOST_LAG: u64 = 8;

/// More than two births and a time take.
const MOST_BYTES: u64 = 64;

pub fn count_in(name: &str) -> Option<u64> {
    name.strip_prefix(PREFIX)?.parse().ok().filter(|count| name_of(*count) == name)
}

fn name_of(count: u64) -> String {
    format!("{PREFIX}{count}")
}

/// The counts that a folder has a file for. A sound one has at most one.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct WriteCount(Vec<u64>);

impl WriteCount {
    pub fn among(names: &[String]) -> Self {
        Self(names.iter().filter_map(|name| count_in(name)).collect())
    }

    pub fn names(&self) -> impl Iterator<Item = String> {
        self.0.iter().map(|count| name_of(*count))
    }

    /// Whether the ledger has had more writes than it says.
    pub fn is_beyond(&self, writes: u64) -> bool {
        self.0.iter().any(|count| *count > writes)
    }

    /// Whether a ledger with so many writes is shown to be the last that was written in this very folder.
    pub fn vouches_for(&self, writes: u64, origin: Origin, folder: &Folder) -> bool {
        let [count] = self.0[..] else { return false };
        let name = name_of(count);
        (count..=count.saturating_add(MOST_LAG)).contains(&writes)
            && birth(folder, LEDGER).is_some()
            && births(folder, &name).is_some_and(|births| content(folder, &name) == Some((births, origin)))
    }

    /// Whether a count's file has been made anew, with its old content, in the folder that it was written in.
    ///
    /// If the folder's birth differs too, that proves nothing: another mount may tell births in another way.
    pub fn is_put_back(&self, folder: &Folder) -> bool {
        self.names().any(|name| {
            let both = content(folder, &name).zip(births(folder, &name));
            both.is_some_and(|((then, _), now)| then.folder == now.folder && then.file != now.file)
        })
    }

    /// Call before the first write of a ledger that is to be the machine's own.
    pub fn clear(&mut self, folder: &Folder) -> io::Result<()> {
        self.0.clear();
        Self::among(&folder.list()?).names().try_for_each(|name| {
            // It must not vouch for the backup that shares it, if that is ever moved back here.
            if folder.open(&name, false).is_ok_and(|file| file.is_linked()) {
                folder.create(&name)?;
            }
            folder.remove(&name)
        })
    }

    /// Call once the ledger's write is durable.
    pub fn advance(&mut self, writes: u64, origin: Origin, folder: &Folder) -> io::Result<()> {
        let name = name_of(writes);
        let renamed = if let [count] = self.0[..] { Some(folder.rename(&name_of(count), &name)) } else { None };
        match renamed {
            Some(Err(error)) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            Some(Ok(())) => {}
            _ => {
                self.clear(folder)?;
                let (file, mut bytes) = (folder.create(&name)?, Vec::new());
                births(folder, &name).inspect(|births| Chain::default().push(&mut bytes, &(births, origin)));
                file.write_at(&bytes, 0).and_then(|()| file.sync())?;
            }
        }
        self.0 = vec![writes];
        Ok(())
    }
}

fn birth(folder: &Folder, name: &str) -> Option<u64> {
    folder.open(name, false).ok()?.birth()
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Births {
    file: u64,
    folder: u64,
}

fn births(folder: &Folder, name: &str) -> Option<Births> {
    Some(Births { file: birth(folder, name)?, folder: birth(folder, ".")? })
}

/// What a count's file says, if it is whole.
fn content(folder: &Folder, name: &str) -> Option<(Births, Origin)> {
    let file = folder.open(name, false).ok()?;
    let mut bytes = vec![0; file.bytes().ok()?.min(MOST_BYTES) as usize];
    file.read_at(&mut bytes, 0).ok()?;
    Chain::default().pop(&mut &bytes[..])
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::sync::Arc;

    use super::super::{Ledger, RealDisk};
    use super::*;
    use crate::mutation::{ACTIVE, Mutation};

    /// Whether a folder passes for a copy, if it is backed up in this way, written again, and then changed so.
    fn is_copy_after(back_up: &str, change: &str) -> Option<bool> {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::new(Arc::new(RealDisk), dir.path(), 0, [1; 32]);
        let shell = |line: &str| {
            // File times move in ticks.
            let line = format!("sleep 0.02; {line}; sleep 0.02");
            assert!(Command::new("sh").args(["-ec", &line]).current_dir(dir.path()).status().unwrap().success());
        };
        shell("mkdir machine-0");
        let made = std::fs::File::open(&folder.path).unwrap();
        crate::file_handle::file_handle(&made).map(drop).or_else(|| birth(&folder, ".").map(drop))?;
        Ledger::default().write(&folder).unwrap();
        shell(back_up);
        let read = || Ledger::read(&folder, &mut Vec::new()).unwrap().unwrap();
        read().write(&folder).unwrap();
        shell(change);
        Some(read().origin == Origin::Copied)
    }

    #[test]
    fn a_folder_whose_times_alone_have_changed_is_no_copy() {
        // The last is as a power cut leaves it under `lazytime`.
        for change in ["true", "chmod -R g+r machine-0", "chown -R $(id -u) machine-0", "touch -d 2001-01-01 */ledger"]
        {
            assert_ne!(is_copy_after("true", change), Some(true), "{change}");
        }
    }

    #[test]
    fn nor_is_one_whose_count_is_lost_or_torn() {
        for change in ["rm */ledger-writes-*", "truncate -s 0 */ledger-writes-*", "truncate -s 9 */ledger-writes-*"] {
            assert_ne!(is_copy_after("true", change), Some(true), "{change}");
        }
    }

    /// As when a folder is read over NFS 3, and then on the server itself.
    #[test]
    fn nor_is_one_whose_births_are_read_in_another_way() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::new(Arc::new(RealDisk), dir.path(), 0, [1; 32]);
        std::fs::create_dir(&folder.path).unwrap();
        ACTIVE.set(Some(Mutation::HideBirths));
        Ledger::default().write(&folder).unwrap();
        ACTIVE.set(None);
        assert!(!Ledger::read(&folder, &mut Vec::new()).unwrap().unwrap().is_copy());
    }

    /// As on NFS 3.
    #[test]
    fn both_are_told_without_times_of_birth() {
        ACTIVE.set(Some(Mutation::HideBirths));
        a_folder_whose_times_alone_have_changed_is_no_copy();
        a_folder_that_was_put_back_is_one_whatever_was_done_to_its_times();
        ACTIVE.set(None);
    }

    /// As under FUSE.
    #[test]
    #[should_panic = "chmod"]
    fn known_issue_without_handles_either_chmod_makes_a_copy() {
        ACTIVE.set(Some(Mutation::HideHandles));
        let is_copy = is_copy_after("true", "chmod -R g+r machine-0");
        ACTIVE.set(None);
        assert_eq!(is_copy, Some(false), "chmod");
    }

    #[test]
    #[should_panic = "hard links"]
    fn known_issue_a_stopped_jobs_folder_stays_its_own_beside_a_backup_by_hard_links() {
        assert_eq!(is_copy_after("true", "cp -al machine-0 backup"), Some(false), "hard links");
    }

    #[test]
    fn a_backup_of_a_running_job_by_hard_links_makes_only_itself_a_copy() {
        for (mutation, is_idle) in [(None, false), (Some(Mutation::HideBirths), false), (None, true)] {
            ACTIVE.set(mutation);
            let dir = tempfile::tempdir().unwrap();
            let (folder, mut ledger) = (Folder::new(Arc::new(RealDisk), dir.path(), 0, [1; 32]), Ledger::default());
            let shell = |line: &str| {
                let line = format!("sleep 0.02; {line}; sleep 0.02");
                assert!(Command::new("sh").args(["-ec", &line]).current_dir(dir.path()).status().unwrap().success());
            };
            let is_copy = || Ledger::read(&folder, &mut Vec::new()).unwrap().unwrap().is_copy();
            shell("mkdir machine-0");
            ledger.write(&folder).unwrap();
            shell("cp -al machine-0 backup; cp backup/ledger then");
            if is_idle { ledger.put_back(&folder) } else { ledger.write(&folder) }.unwrap();
            assert!(!is_copy(), "the job's folder passes for a copy");
            shell("cmp backup/ledger then; rm machine-0/*; mv backup/* machine-0");
            assert!(is_copy());
        }
    }

    #[test]
    fn a_folder_that_was_put_back_is_one_whatever_was_done_to_its_times() {
        let ways = [
            "cp -a backup/. machine-0",
            "cp -r backup/. machine-0",
            "cp -p backup/ledger machine-0",
            "cat backup/ledger > machine-0/ledger",
            "rm machine-0/ledger-writes-*; cp -a backup/. machine-0",
            // As `rsync -r --inplace --delete` does it.
            "cat backup/ledger > machine-0/ledger; rm machine-0/ledger-writes-*; cp backup/ledger-writes-* machine-0",
            "rm machine-0/*; cp -a backup/. machine-0",
            "rm -r machine-0; cp -a backup machine-0",
            "rm -r machine-0; mv backup machine-0",
        ];
        for change in ways.into_iter().flat_map(|way| [way.into(), format!("{way}; chmod -R g+r machine-0")]) {
            assert_ne!(is_copy_after("cp -a machine-0 backup", &change), Some(false), "{change}");
        }
        for change in ["true", "rm -r machine-0; mv backup machine-0"] {
            assert_ne!(is_copy_after("cp -al machine-0 backup", change), Some(false), "{change}");
        }
    }
}
