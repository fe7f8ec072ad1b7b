//! Which waves cannot be replayed yet, since their builder still holds sends.

use std::sync::{Arc, Mutex, MutexGuard};

use serde::{Deserialize, Serialize};

use crate::error::require;
use crate::{Layer, Result};

/// Where a builder stands on this rank.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Unsent {
    /// Its first and last wave since it was last drained.
    pub waves: Option<(Layer, Layer)>,
    pub has_sends: bool,
}

/// A builder shares it with the world, where it outlives a builder that is dropped too early.
#[derive(Clone, Default)]
pub(super) struct Shared(Arc<Mutex<Unsent>>);

impl Shared {
    pub fn get(&self) -> MutexGuard<'_, Unsent> {
        self.0.lock().expect("nothing panics while it is locked")
    }

    fn has_builder(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }
}

#[derive(Default)]
pub(crate) struct UnsentWaves(Vec<Shared>);

impl UnsentWaves {
    pub fn restore(saved: Vec<Unsent>) -> Self {
        Self(saved.into_iter().map(|unsent| Shared(Arc::new(Mutex::new(unsent)))).collect())
    }

    pub fn to_save(&self) -> Vec<Unsent> {
        self.0.iter().map(|shared| *shared.get()).filter(|unsent| unsent.has_sends).collect()
    }

    /// A builder that was restored with sends takes over from the one that was saved.
    pub(super) fn add_builder(&mut self, has_sends: bool) -> Shared {
        self.0.retain(|shared| shared.has_builder() || shared.get().has_sends);
        if !has_sends || self.0.last().is_none_or(Shared::has_builder) {
            self.0.push(Shared(Arc::new(Mutex::new(Unsent { waves: None, has_sends }))));
        }
        self.0[self.0.len() - 1].clone()
    }

    pub(super) fn check_is_whole(&self, layer: Layer) -> Result<()> {
        let lacks_sends = |Unsent { waves, has_sends }: Unsent| {
            has_sends && waves.is_some_and(|(first, last)| (first..=last).contains(&layer))
        };
        require!(
            !self.0.iter().any(|shared| lacks_sends(*shared.get())),
            "layer {} is a wave whose builder still holds sends; retain further waves until it is drained",
            layer.0
        );
        Ok(())
    }
}
