//! The inputs of ranks that ran on another machine before, as far as that one's folder can be seen from here.

use std::collections::HashMap;
use std::ffi::OsString;
use std::io;

use super::Source;
use super::record::{self, Input};
use super::usage::Usage;
use crate::store::Folder;

/// They are read when the first is asked for.
#[derive(Default)]
pub struct MovedInputs(Option<HashMap<Option<OsString>, Vec<Input>>>);

impl MovedInputs {
    /// What the folders beside `own` say of a file. If they differ, the one that shows a change counts.
    pub fn find(&mut self, own: &Folder, source: &Source) -> io::Result<Option<Input>> {
        if self.0.is_none() {
            let mut inputs = HashMap::<_, Vec<_>>::new();
            for folder in own.visible_machines()?.into_iter().map(|machine| own.sibling(machine)) {
                for input in record::read(&folder, &mut Vec::new())?.unwrap_or_default().rank_inputs {
                    inputs.entry(input.name.clone()).or_default().push(input);
                }
            }
            self.0 = Some(inputs);
        }
        let weight =
            |input: &&Input| (input.usage == Usage::Written, source.content.change_from(&input.content).is_some());
        let known = self.0.as_ref().and_then(|inputs| inputs.get(&source.name));
        Ok(known.into_iter().flatten().max_by_key(weight).cloned())
    }
}
