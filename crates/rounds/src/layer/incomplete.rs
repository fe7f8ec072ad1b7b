//! Layers that cannot be replayed yet, since whoever builds them still holds some of their sends.

use std::sync::{Arc, Mutex, MutexGuard};

use serde::{Deserialize, Serialize};

use super::Layer;

/// Where a builder of layers stands on this rank. Commits hold it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Incomplete {
    /// Its first and last layer since it last held no sends on any rank.
    pub layers: Option<(Layer, Layer)>,
    /// Whether it holds any now.
    pub has_sends: bool,
}

/// A builder shares it with the world, where it outlives a builder that is dropped too early.
#[derive(Clone, Default)]
pub struct SharedIncomplete(Arc<Mutex<Incomplete>>);

impl SharedIncomplete {
    fn new(incomplete: Incomplete) -> Self {
        Self(Arc::new(Mutex::new(incomplete)))
    }

    /// Borrows it.
    pub fn get(&self) -> MutexGuard<'_, Incomplete> {
        self.0.lock().expect("nothing panics while it is locked")
    }

    fn has_builder(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }
}

/// The world's list of builders, which says which layers still lack sends.
#[derive(Default)]
pub struct IncompleteLayers(Vec<SharedIncomplete>);

impl IncompleteLayers {
    #[doc(hidden)]
    pub fn restore(saved: Vec<Incomplete>) -> Self {
        Self(saved.into_iter().map(SharedIncomplete::new).collect())
    }

    #[doc(hidden)]
    pub fn to_save(&self) -> Vec<Incomplete> {
        self.0.iter().map(|shared| *shared.get()).filter(|incomplete| incomplete.has_sends).collect()
    }

    /// A builder that was restored with sends takes over from the one that was saved.
    pub fn add_builder(&mut self, has_sends: bool) -> SharedIncomplete {
        self.0.retain(|shared| shared.has_builder() || shared.get().has_sends);
        if !has_sends || self.0.last().is_none_or(SharedIncomplete::has_builder) {
            self.0.push(SharedIncomplete::new(Incomplete { layers: None, has_sends }));
        }
        self.0[self.0.len() - 1].clone()
    }

    /// Whether the builder of this layer still holds sends.
    pub fn contains(&self, layer: Layer) -> bool {
        self.0.iter().map(|shared| *shared.get()).any(|Incomplete { layers, has_sends }| {
            has_sends && layers.is_some_and(|(first, last)| (first..=last).contains(&layer))
        })
    }
}
