//! What a commit knows of the types of parts and results, beyond the elements of their regions.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::part::AnyPart;
use crate::commit::Fields;
use crate::error::require;
use crate::{Result, World};

/// The region that holds the [`Types`]. Earlier releases' commits lack it.
pub(super) const TYPES_REGION: &str = "the types of the solver's state";

/// The one that holds the [`Fields`] of each finished section's result. Commits of `29a4b4a2` lack it too.
pub(super) const FIELDS_REGION: &str = "the fields of the solver's results";

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Types {
    pub parts: Vec<PartType>,
    /// One for each finished section of the place.
    pub results: Vec<ResultType>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PartType {
    pub name: String,
    /// It is empty if none was given.
    pub type_name: String,
    /// See [`Part::placement`](crate::Part::placement).
    pub placement: u64,
    /// Earlier releases kept a guess here of where the keys had come from.
    pub _unused: bool,
}

impl PartType {
    pub fn check_is_that_of(&self, part: &AnyPart) -> Result<()> {
        let (Self { name, type_name: saved, .. }, wanted) = (self, &part.access.type_name);
        require!(
            saved.is_empty() || wanted.is_empty() || saved == wanted,
            "{name:?} was saved as {saved}, not as {wanted}"
        );
        Ok(())
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct ResultType {
    /// A digest of its name, or 0 if none was given.
    name: u32,
    #[serde(skip)]
    pub fields: Fields,
}

impl ResultType {
    pub fn named(name: &str) -> Self {
        Self { name: if name.is_empty() { 0 } else { xxh3_64(name.as_bytes()) as u32 | 1 }, fields: Fields::UNKNOWN }
    }

    pub fn with_fields(self, fields: Fields) -> Self {
        Self { fields, ..self }
    }

    /// Notes how the program takes the result.
    pub fn take_as(&mut self, wanted: Self) -> Result<()> {
        require!(
            self.name == 0 || wanted.name == 0 || self.name == wanted.name,
            "a step that is skipped has saved a result of another type than it now returns; give it the old type again"
        );
        self.fields.check_are(wanted.fields, &"the result of a step that is skipped")?;
        let fields = if wanted.fields == Fields::UNKNOWN { self.fields } else { wanted.fields };
        *self = Self { name: self.name.max(wanted.name), fields };
        Ok(())
    }
}

impl World {
    /// For a binding: names the type of the next part that is declared, or of the next section's result. Neither can
    /// come back under another name.
    #[doc(hidden)]
    pub fn name_next_type(&mut self, name: &str) {
        self.define_next_type(name, Fields::UNKNOWN);
    }

    /// The same for a type whose bytes do not show its fields. It cannot come back with other ones either.
    #[doc(hidden)]
    pub fn define_next_type(&mut self, name: &str, fields: Fields) {
        name.clone_into(&mut self.state.next_type);
        self.state.next_definition = fields;
    }
}
