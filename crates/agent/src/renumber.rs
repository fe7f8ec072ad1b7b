//! Lets a host keep its folder when the list of hosts gives it another number.
//!
//! Nothing in a folder names its machine, and recovery fetches whatever a machine lacks. So it is enough that each
//! folder is counted once, which a rename ensures.

use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use crate::lock;
use crate::site::Site;
use crate::store::{Disk, Folder, Ledger, RealDisk, at};

/// Holds the name under which the folder's host was last listed.
const HOST: &str = "host";

/// The job's folder, if it may be this host's alone.
fn local_dir(site: &Site) -> Option<&Path> {
    site.dir.as_deref().filter(|_| site.hosts.len() > 1 && !site.launch.shared_storage && !site.shares_launcher())
}

/// If this machine has no folder and its host has one of another number, renames that, and returns what to tell.
pub fn reclaim_folder(site: &Site) -> io::Result<Option<String>> {
    let Some(dir) = local_dir(site).filter(|dir| dir.exists()) else { return Ok(None) };
    let folder = |machine| Folder::new(Arc::new(RealDisk), dir, machine, site.launch.identity);
    let (own, name) = (folder(site.machine), &site.hosts[usize::from(site.machine)]);
    if own.has_history()? {
        return Ok(None);
    }
    // With more folders than this host has machines, others see them too.
    let (present, most) = (own.visible_machines()?, site.hosts.iter().filter(|host| *host == name).count());
    if present.len() > 2 * most {
        return Ok(None);
    }
    let has_ledger = |machine: &u16| Ledger::read(&folder(*machine), &mut Vec::new()).is_ok_and(|read| read.is_some());
    let used: Vec<_> = present.into_iter().filter(has_ledger).collect();
    let is_stray = |machine: &&u16| {
        let (listed, last) =
            (site.hosts.get(usize::from(**machine)), fs::read_to_string(folder(**machine).path.join(HOST)));
        used.len() <= most && listed != Some(name) && (listed.is_none() || listed != last.as_ref().ok())
    };
    for &machine in used.iter().filter(is_stray) {
        let stray = folder(machine).path;
        if lock::parts(dir, machine, u16::MAX).is_err() {
            continue;
        }
        // What a launch left that never got as far as a promise.
        drop(lock::parts(dir, site.machine, u16::MAX)?);
        fs::remove_dir_all(&own.path).map_err(at(&own.path))?;
        // Another machine of this host may have been quicker.
        if fs::rename(&stray, &own.path).is_ok() {
            return Ok(Some(format!(
                "{} is now {}, as the hosts are in another order",
                stray.display(),
                own.path.display()
            )));
        }
    }
    Ok(None)
}

/// Notes whose folder this is. Without the note, a host might take it that shares the disk and has lost its own.
pub fn note_host(site: &Site) -> impl Fn() + use<> {
    let (path, name) = (
        local_dir(site).map(|dir| Folder::path_of(dir, site.machine).join(HOST)),
        site.hosts[usize::from(site.machine)].clone(),
    );
    move || drop(path.iter().try_for_each(|path| RealDisk.create(path)?.write_at(name.as_bytes(), 0)))
}
