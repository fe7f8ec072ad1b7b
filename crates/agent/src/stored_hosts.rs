//! The list of hosts in a machine's folder. It is there only if hosts have joined since the job was launched.
//!
//! It lets the commands of before those changes resume the job. No vote rests on it.

use std::path::Path;
use std::{fs, io};

use hashferry_protocol::HostList;
use hashferry_store::{Folder, LEDGER, RealDisk, SIBLINGS_READ};

pub const HOSTS: &str = "hosts.json";

/// Makes it durable, or removes the file if the list is as the user gave it.
pub fn store(folder: &Folder, list: &HostList) -> io::Result<()> {
    if list.edition() == 0 {
        // One that stays is passed over, unless a launch gives a list that it has been.
        let _ = folder.remove(HOSTS);
        return Ok(());
    }
    let text = serde_json::to_vec(list).expect("a list serialises");
    if folder.counted(|| fs::read(folder.path.join(HOSTS))).is_ok_and(|stored| stored == text) {
        return Ok(());
    }
    folder.replace(HOSTS, |file| file.write_at(&text, 0)).map(drop)
}

fn decode(text: &[u8]) -> Option<HostList> {
    serde_json::from_slice(text).ok().filter(HostList::is_sound)
}

/// The latest of the wanted lists in a job's folder. One that cannot be read is left for another host to supply.
pub fn latest(dir: &Path, is_wanted: impl Fn(&HostList) -> bool) -> Option<HostList> {
    let machines = Folder::machines_in(&RealDisk, dir).ok()?;
    // Where all hosts see the folder, the last places have had the latest changes.
    let folders = machines.iter().rev().take(SIBLINGS_READ).map(|machine| Folder::path_of(dir, *machine));
    let in_use = folders.filter(|folder| folder.join(LEDGER).exists());
    let lists = in_use.filter_map(|folder| decode(&fs::read(folder.join(HOSTS)).ok()?)).filter(is_wanted);
    lists.reduce(|latest, other| if other.supersedes(&latest) { other } else { latest })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `a,b,c`, with `d` in the place of `b`, and a spare that is catching up.
    const STORED: &str = r#"{"names":["a","d","c"],"arrangement":{"racks":[0,1,2],"spares":1},
        "changes":{"count":2,"candidates":[{"name":"e","is_spare":true}],"former":[16810791185999244770]}}"#;

    #[test]
    fn a_stored_list_still_knows_the_command_that_it_came_from() {
        let list = decode(STORED.as_bytes()).unwrap();
        let given =
            HostList { names: ["a", "b", "c"].map(String::from).into(), changes: Default::default(), ..list.clone() };
        assert_eq!(list.changes.former, [given.digest()]);
        assert!(list.supersedes(&given) && list.place_of("e") == Some(3));
    }

    #[test]
    fn a_spoilt_list_is_passed_over_or_can_be_used() {
        let (mut rng, mut used) = (fastrand::Rng::with_seed(1), 0);
        let config = crate::site::Site::alone(crate::Launch::new(Vec::new(), 7, [0; 32])).config();
        for _ in 0..5000 {
            let mut text = STORED.as_bytes().to_vec();
            let start = rng.usize(..text.len());
            text.splice(
                start..text.len().min(start + rng.usize(..12)),
                (0..rng.usize(..4)).map(|_| rng.digit(10) as u8),
            );
            if let Some(list) = decode(&text) {
                used += 1;
                assert_eq!(hashferry_protocol::Layout::home(&config.on(list.counting(1))).machine_of.len(), 7);
            }
        }
        assert!(used > 20, "{used}");
    }
}
