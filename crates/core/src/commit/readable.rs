//! Trying values before a commit holds them. The encoding can write more than it can read, such as a tagged enum.

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::contents::Contents;
use super::save::Region;
use super::{Fields, Save, region_name, region_stream};
use crate::{Error, Result};

/// How a resumed solver will read one value.
pub(crate) struct Reader {
    stream: String,
    contents: Contents,
    /// If the solver may be reading an earlier form of its state, the name of the type that it reads.
    only_for: Option<&'static str>,
    read: fn(&[u8]) -> postcard::Result<Fields>,
}

impl Reader {
    pub(super) fn of<T: DeserializeOwned>(name: &str) -> Self {
        let read = |bytes: &[u8]| decode_value::<T>(bytes).map(|(_, fields)| fields);
        Self { stream: region_stream(name), contents: Contents::value_of::<T>(), only_for: None, read }
    }

    /// One that reads only what is saved as this very type.
    pub(super) fn only_of<T: DeserializeOwned>(name: &str) -> Self {
        Self { only_for: Some(std::any::type_name::<T>()), ..Self::of::<T>(name) }
    }

    fn reads(&self, stream: &str, contents: &Contents, written_as: Option<&str>) -> bool {
        self.stream == stream && self.contents == *contents && (self.only_for.is_none() || self.only_for == written_as)
    }

    /// Replaces any other reader of its value.
    pub(super) fn add_to(self, readers: &mut Vec<Self>) {
        readers.retain(|other| other.stream != self.stream);
        readers.push(self);
    }
}

/// From all the bytes of its region.
pub(super) fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> postcard::Result<(T, Fields)> {
    Fields::decode(bytes.get(1..).unwrap_or_default())
}

impl Save<'_> {
    /// A [`value`](Self::value) that will be read as the same type.
    pub(crate) fn readable_value<T: Serialize + DeserializeOwned>(&mut self, name: &str, value: &T) -> &mut Self {
        self.readers.push(Reader::of::<T>(name));
        self.value(name, value)
    }

    /// Reads each value whose reader it knows, or finds among `others`, and notes its fields.
    pub(crate) fn check_values_can_be_read(&mut self, others: &[Reader]) -> Result<()> {
        for (stream, region) in self.regions.iter().filter(|_| self.error.is_none()) {
            let Region::Given(contents, bytes) = region else { continue };
            let written_as = self.value_types.iter().find(|(other, _)| other == stream).map(|(_, name)| *name);
            let mut readers = self.readers.iter().chain(others);
            let Some(reader) = readers.find(|reader| reader.reads(stream, contents, written_as)) else { continue };
            let fields = (reader.read)(bytes).map_err(|error| {
                Error::Usage(format!(
                    "{:?} could not be read back from a commit ({error}); its type must do without serde's `tag`, \
                     `untagged`, `flatten` and `skip_serializing_if`, and hold JSON as text",
                    region_name(stream)
                ))
            })?;
            self.fields.push((stream.clone(), fields));
        }
        Ok(())
    }

    pub(super) fn fields_of(&self, stream: &str) -> Fields {
        self.fields.iter().find(|(other, _)| other == stream).map_or(Fields::UNKNOWN, |(_, fields)| *fields)
    }
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;
    use crate::{Variable, local};

    #[derive(Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Tagged {
        Linear { rate: u64 },
    }

    #[derive(Serialize, Deserialize)]
    struct Terse {
        #[serde(skip_serializing_if = "Option::is_none")]
        best: Option<u64>,
    }

    #[test]
    fn a_variable_that_cannot_be_read_back_is_refused_as_it_is_declared() {
        let outcome = local::run(1, |world| Variable::own(world, "plan", Tagged::Linear { rate: 1 }).map(drop));
        assert!(outcome.unwrap_err().to_string().contains("\"plan\" could not be read back"));
    }

    #[test]
    fn a_value_is_tried_as_the_type_that_the_solver_has_asked_for() {
        local::run(1, |world| {
            world.restore_value::<Terse>("search")?;
            for best in [Some(1), None] {
                let mut save = Save::of(|save| _ = save.value("search", &Terse { best }));
                assert_eq!(save.check_values_can_be_read(&world.commits.readers).is_ok(), best.is_some());
            }
            Ok(())
        })
        .unwrap();
    }
}
