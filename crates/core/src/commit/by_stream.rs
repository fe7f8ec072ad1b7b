//! A map for a rank's few streams. A `BTreeMap` would bring 100 KiB of code into every rank's resident memory.

use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ByStream<V>(pub Vec<(String, V)>);

impl<V> ByStream<V> {
    pub fn get(&self, stream: &str) -> Option<&V> {
        self.0.iter().find(|(name, _)| name == stream).map(|(_, value)| value)
    }

    pub fn get_mut(&mut self, stream: &str) -> Option<&mut V> {
        self.0.iter_mut().find(|(name, _)| name == stream).map(|(_, value)| value)
    }

    /// `None` removes the stream.
    pub fn set(&mut self, stream: &str, value: Option<V>) {
        self.0.retain(|(name, _)| name != stream);
        self.0.extend(value.map(|value| (stream.to_owned(), value)));
    }
}

impl ByStream<u64> {
    /// A stream that is empty does not exist.
    pub fn length(&self, stream: &str) -> u64 {
        self.get(stream).copied().unwrap_or(0)
    }
}
