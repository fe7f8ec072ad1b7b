//! Lets the leader keep one copy of what many machines say alike.

use std::ops::{Deref, DerefMut};
use std::sync::{Arc, Weak};

use serde::{Deserialize, Serialize};

use crate::bounds::MAX_POOLED;

/// A value that may be shared with others that equal it. It is copied before it is changed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Common<T>(Arc<T>);

impl<T> From<T> for Common<T> {
    fn from(value: T) -> Self {
        Self(Arc::new(value))
    }
}

impl<T: PartialEq> PartialEq for Common<T> {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.0 == other.0
    }
}

impl<T> Deref for Common<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T: Clone> DerefMut for Common<T> {
    fn deref_mut(&mut self) -> &mut T {
        Arc::make_mut(&mut self.0)
    }
}

/// The values that were last met, newest first. It keeps none alive.
pub struct Pool<T>(Vec<Weak<T>>);

impl<T> Default for Pool<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: PartialEq> Pool<T> {
    /// Has a value share the memory of an equal one, if it knows any.
    pub fn share(&mut self, value: &mut Common<T>) {
        self.0.retain(|known| known.strong_count() > 0);
        let place = self.0.iter().position(|known| known.upgrade().is_some_and(|known| known == value.0));
        if let Some(known) = place.and_then(|place| self.0.remove(place).upgrade()) {
            value.0 = known;
        }
        self.0.truncate(MAX_POOLED - 1);
        self.0.insert(0, Arc::downgrade(&value.0));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn equal_values_share_memory_and_a_change_to_one_shows_in_no_other() {
        let (mut rng, mut pool) = (fastrand::Rng::with_seed(1), Pool::default());
        let (mut plain, mut shared) = ([0; 100], [0; 100].map(Common::from));
        shared.iter_mut().for_each(|value| pool.share(value));
        for _ in 0..1000 {
            let (place, value) = (rng.usize(..100), rng.usize(..MAX_POOLED));
            (plain[place], *shared[place]) = (value, value);
            pool.share(&mut shared[place]);
            assert_eq!(shared.each_ref().map(|value| **value), plain);
            let copies = BTreeSet::from_iter(shared.iter().map(|value| Arc::as_ptr(&value.0)));
            assert_eq!(copies.len(), BTreeSet::from(plain).len());
        }
    }
}
