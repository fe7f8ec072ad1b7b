//! Keeps the lists of streams small. A machine has a list for each state of each rank, and nearly all have the same names.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, PoisonError};

use crate::bounds::PACKED_STREAMS_PER_EDIT;

/// Something for each stream of a rank.
pub type ByName<T> = BTreeMap<Arc<str>, T>;

#[derive(Default)]
struct Names {
    known: BTreeSet<Arc<str>>,
    /// With more than so many, it drops those that no list has.
    most: usize,
}

impl Names {
    fn share(&mut self, name: &str) -> Arc<str> {
        if let Some(known) = self.known.get(name) {
            return known.clone();
        }
        if self.known.len() > self.most {
            self.known.retain(|known| Arc::strong_count(known) > 1);
            self.most = 2 * self.known.len();
        }
        let name = Arc::<str>::from(name);
        self.known.insert(name.clone());
        name
    }
}

/// The one copy of a name in this process.
pub fn shared(name: &str) -> Arc<str> {
    static NAMES: Mutex<Names> = Mutex::new(Names { known: BTreeSet::new(), most: 0 });
    NAMES.lock().unwrap_or_else(PoisonError::into_inner).share(name)
}

/// Puts in, replaces or removes what a list has for a name.
pub fn set<T>(list: &mut ByName<T>, name: &str, value: Option<T>) {
    match (list.get_mut(name), value) {
        (Some(old), Some(value)) => *old = value,
        (None, Some(value)) => drop(list.insert(shared(name), value)),
        (_, None) => drop(list.remove(name)),
    }
}

/// Fills the nodes of a list that has grown in the order of its names, which leaves them half empty. It does nothing after
/// so few edits that this would cost far more than they have.
pub fn pack<T>(list: &mut ByName<T>, edits: usize) {
    if list.len() <= PACKED_STREAMS_PER_EDIT * edits {
        *list = std::mem::take(list).into_iter().collect();
    }
}

#[test]
fn a_name_is_kept_once_and_only_while_it_is_in_use() {
    let mut names = Names::default();
    let lasting = Vec::from_iter((0..50).map(|number| names.share(&format!("lasting {number}"))));
    for number in 0..10_000 {
        assert_eq!(*names.share(&number.to_string()), number.to_string());
        assert!(names.known.len() <= 2 * lasting.len() + 1);
    }
    assert!(lasting.iter().all(|name| Arc::ptr_eq(name, &names.share(name))));
}
