//! When declared state may be opened. A world shares this with all handles to its parts, which any thread may hold.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak};

use hashferry_control::env::TRUST_BUILDS;

use super::arguments::Arguments;
use super::column::Rows;
use super::declared::Held;
use super::{Part, SEE_PORTING, cannot_move};
use crate::error::require;
use crate::{Alarm, Error, Fields, Result};

#[derive(Default)]
pub(super) struct Flag(AtomicBool);

impl Flag {
    pub fn get(&self) -> bool {
        self.0.load(Relaxed)
    }

    pub fn set(&self, value: bool) {
        // Threads that read together should not fight over the line.
        if self.get() != value {
            self.0.store(value, Relaxed);
        }
    }

    pub fn raise(&self) {
        self.set(true);
    }

    pub fn take(&self) -> bool {
        let was_raised = self.get();
        self.set(false);
        was_raised
    }
}

#[derive(Default)]
pub(super) struct Gate {
    /// A step is being run, and has started no section.
    pub is_open: Flag,
    /// That step has opened a part.
    pub was_passed: Flag,
    /// Earlier releases' commits lack that step, and would have its sections at another level.
    pub is_new_step: Flag,
    pub has_shown_layers: Flag,
    /// A build that runs again has listed the layers, and may have found more the first time.
    pub has_shown_too_few_layers: Flag,
    /// An earlier release made the build that runs again, and kept no record of what that could read.
    pub is_build_unrecorded: Flag,
    /// Parts that were declared with fewer steps under way lie outside the innermost build.
    build_depth: AtomicUsize,
    /// The parts are those of a checkpoint that is still to come, so they may hold any change already.
    pub is_before_checkpoint: Flag,
    scratch: Mutex<Vec<Weak<Held<dyn Rows>>>>,
    pub arguments: Arguments,
    pub alarm: OnceLock<Alarm>,
}

impl Gate {
    pub fn open(&self, build_depth: usize) {
        self.build_depth.store(build_depth, Relaxed);
        self.is_open.raise();
    }

    /// The columns that are never saved.
    pub fn scratch(&self) -> MutexGuard<'_, Vec<Weak<Held<dyn Rows>>>> {
        self.scratch.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Ends the job with an error, whatever the solver makes of it.
    pub fn end_job(&self, error: Error) -> Error {
        self.alarm.get().into_iter().for_each(|alarm| alarm.raise(&error));
        error
    }
}

/// One part's side of the gate.
pub(super) struct Access {
    pub name: String,
    /// It is empty if none was given.
    pub type_name: String,
    /// Those of its elements, if only a binding knows them.
    pub fields: Fields,
    /// Its [`Part::form`] as it was declared.
    pub form: u64,
    pub gate: Arc<Gate>,
    pub role: Role,
    /// The steps that were under way when it was declared.
    pub depth: usize,
    /// It has been opened for writing since it was last compared or refilled.
    pub was_written: Flag,
    /// A build is running again, and the part is not as that found it the first time.
    pub is_stale: Flag,
    /// It is a table that `insert` has been given keys for, so nothing has chosen those for this rank.
    pub has_unrouted_keys: Flag,
    /// It is a table that is [declared to hold](super::Keys::owned) only this rank's keys.
    pub is_owned: Flag,
    /// It holds what the commit has.
    pub was_read_back: Flag,
}

pub(super) enum Role {
    Table,
    Column { table: Weak<Held<dyn Part>> },
    Scratch { table: Weak<Held<dyn Part>> },
    Other,
}

impl Access {
    pub fn new(name: &str, form: u64, gate: Arc<Gate>, role: Role, depth: usize) -> Self {
        let (type_name, was_written, is_stale, has_unrouted_keys, is_owned, was_read_back) = Default::default();
        Self {
            name: name.to_owned(),
            type_name,
            fields: Fields::UNKNOWN,
            form,
            gate,
            role,
            depth,
            was_written,
            is_stale,
            has_unrouted_keys,
            is_owned,
            was_read_back,
        }
    }

    pub fn table(&self) -> Option<&Weak<Held<dyn Part>>> {
        match &self.role {
            Role::Column { table } | Role::Scratch { table } => Some(table),
            Role::Table | Role::Other => None,
        }
    }

    pub fn is_table(&self) -> bool {
        matches!(self.role, Role::Table)
    }

    pub fn is_scratch(&self) -> bool {
        matches!(self.role, Role::Scratch { .. })
    }

    pub fn is_read_only(&self) -> bool {
        !self.is_scratch() && (self.depth < self.gate.build_depth.load(Relaxed) || self.gate.is_before_checkpoint.get())
    }

    pub fn open_to_read(&self) -> Result<()> {
        let Self { name, gate, .. } = self;
        require!(
            gate.is_open.get(),
            "{name:?} can be opened only within a step that starts no section, since a resumed job runs all other code \
             again; {}put this in a `once`, and {SEE_PORTING}",
            if self.is_scratch() { "give the column a name if a later step needs its values, " } else { "" }
        );
        gate.was_passed.raise();
        // Even a column's length tells of its table.
        if let Some(table) = self.table() {
            let freed = || Error::Usage(format!("{name:?} cannot be opened, since its table has been freed"));
            table.upgrade().ok_or_else(freed)?.access.check_is_not_stale()?;
        }
        self.check_is_not_stale()
    }

    pub fn open_to_write(&self) -> Result<()> {
        self.open_to_read()?;
        if self.is_read_only() {
            return Err(self.refuse_change());
        }
        self.was_written.raise();
        Ok(())
    }

    /// For a pointer, whose writes show only in the bytes. A change that the commit holds already may not even show there.
    pub fn open_to_either(&self) -> Result<()> {
        let may_go_unseen = self.gate.is_new_step.get() && self.gate.is_before_checkpoint.get();
        if self.is_read_only() && !may_go_unseen { self.open_to_read() } else { self.open_to_write() }
    }

    pub fn check_form(&self, form: u64) -> Result<()> {
        require!(
            form == self.form,
            "{:?} was swapped with state of another fill, table, kind, length or setting, which no commit would hold; \
             swap only the elements, as with `swap_with_slice`",
            self.name
        );
        Ok(())
    }

    #[cold]
    pub fn refuse_change(&self) -> Error {
        let name = &self.name;
        if self.gate.is_before_checkpoint.get() {
            return self.gate.end_job(Error::Input(format!(
                "a step that the commit lacks could change {name:?}, and the commit was made at a later checkpoint, so it \
                 may hold that change already. If no step up to that checkpoint changes state, move them behind it. \
                 Otherwise mark each as new and give it no result, or finish the job with the program that began it, \
                 and {SEE_PORTING}"
            )));
        }
        Error::Usage(format!(
            "a `build` cannot change {name:?}, since it runs again after a resize; do that in a `once`, and {SEE_PORTING}"
        ))
    }

    fn check_is_not_stale(&self) -> Result<()> {
        if !self.is_stale.get() {
            return Ok(());
        }
        let name = &self.name;
        let reason = match self.gate.is_build_unrecorded.get() {
            true => format!(
                "a `build` reads {name:?}, and the earlier release that ran it kept no record of that (if you know that \
                 nothing it reads has changed, launch with {TRUST_BUILDS}=1)"
            ),
            false => format!("a `build` reads {name:?}, which has been changed or freed since"),
        };
        Err(self.gate.end_job(cannot_move("the layers", &reason)))
    }
}
