//! The arguments and the variables that a rank starts with.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;

use super::ranks::Rank;
use super::{Check, State};
use crate::identity::facts;
use crate::identity::inputs::Role;
use crate::identity::notes::{Start, mark};
use crate::identity::opens::{is_code, is_installed};
use crate::{Error, system};

/// The starts of the names that shells, logins, schedulers and MPI set anew for each launch.
const VOLATILE: &str = "_ PWD OLDPWD SHLVL HOST TMP TERM PATH LD_ PYTHON SSH_ XDG_ DISPLAY DBUS_ KRB5 SLURM PBS_ LSB_ LSF_ \
    FLUX_ OMPI_ OPAL_ PMI PRTE_ PALS_ HYDRA_ MPI_ HWLOC_ APPTAINER SINGULARITY HASHFERRY_";

impl Check {
    pub(super) fn check_start(&self, state: &mut State, rank: &mut Rank) -> Result<(), Error> {
        let is_steady =
            |name: &OsString| !VOLATILE.split(' ').any(|start| name.as_bytes().starts_with(start.as_bytes()));
        let variables = (rank.number == 0).then(|| system::variables_of(rank.pid)).into_iter().flatten();
        rank.start.variables =
            variables.filter(|(name, _)| is_steady(name)).map(|(name, value)| (name, mark(value))).collect();
        // Under `hashferry run` the command is part of the job's name.
        if self.config.placed.is_some() && !rank.is_watched() {
            rank.start.words =
                system::arguments_of(rank.pid).iter().filter(|word| !word.is_empty()).map(mark).collect();
        }
        rank.start.accepts = self.accepts_changes;
        let processes = state.committed_processes;
        let Some(old) = state.committed_starts.get(&rank.number).filter(|_| !state.is_own_commit) else {
            return Ok(());
        };
        // At another P, the ranks get other shares.
        let is_due = self.config.placed.is_some() && (rank.number == 0 || processes == self.config.processes);
        if is_due && state.accepted.is_none() && !rank.start.may_follow(old) {
            return Err(self.refuse().changed(format_args!("rank {} has other arguments", rank.number)));
        }
        let [old, now] = [old, &rank.start].map(|start| BTreeSet::from_iter(&start.variables));
        let changed = BTreeSet::from_iter(old.symmetric_difference(&now).map(|(name, _)| name.clone()));
        let notices = self.named_in_code(state, rank, changed).into_iter().map(|name| self.refuse().variable(&name));
        state.notices.extend(Vec::from_iter(notices));
        Ok(())
    }

    /// Those of these variables that `--env` does not cover, and whose names stand in the user's own code.
    fn named_in_code(&self, state: &State, rank: &Rank, mut names: BTreeSet<OsString>) -> Vec<OsString> {
        names.retain(|name| !self.inputs.listing.env.contains(name) && !name.is_empty() && !self.is_preview);
        let given = self.inputs.files.iter().filter(|file| matches!(file.role, Role::Command | Role::Argument));
        let programs = given.map(|file| file.path.as_ref()).chain(rank.programs.iter().map(|(path, _)| &**path));
        let is_small = |path: &&std::path::Path| {
            self.stamp_of(path).is_ok_and(|file| file.is_some_and(|file| file.bytes < 1 << 26))
        };
        let code = state.watched.keys().map(AsRef::as_ref).filter(|path| is_code(path)).chain(programs);
        let code = BTreeSet::from_iter(code.filter(|path| !is_installed(path) && !names.is_empty()).filter(is_small));
        let texts = code.into_iter().filter_map(|path| self.folder.counted(|| facts::read(path)).ok());
        let mut found = Vec::new();
        for text in texts.chain(self.inputs.arguments.iter().map(|word| word.as_bytes().into())) {
            // The strings of Rust and Fortran have nothing between them.
            let text = String::from_utf8_lossy(&text);
            found.extend(Vec::from_iter(names.iter().filter(|name| text.contains(&*name.to_string_lossy())).cloned()));
            names.retain(|name| !found.contains(name));
        }
        found
    }
}

impl Start {
    /// The setting that accepts a change may itself have come by an argument, which the next launch then lacks.
    fn may_follow(&self, old: &Self) -> bool {
        let mut words = old.words.iter();
        self.words == old.words || (old.accepts && self.words.iter().all(|word| words.any(|old| old == word)))
    }
}
