//! Trying values before a commit holds them. The encoding can write more than it can read, such as a tagged enum.

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::contents::Contents;
use super::save::Region;
use super::{Save, region_name, region_stream};
use crate::{Error, Result};

/// How a resumed solver will read one value.
pub(crate) struct Reader {
    stream: String,
    contents: Contents,
    read: fn(&[u8]) -> postcard::Result<()>,
}

impl Reader {
    pub(super) fn of<T: DeserializeOwned>(name: &str) -> Self {
        let read = |bytes: &[u8]| decode_value::<T>(bytes).map(drop);
        Self { stream: region_stream(name), contents: Contents::value_of::<T>(), read }
    }

    fn reads(&self, stream: &str, contents: &Contents) -> bool {
        self.stream == stream && self.contents == *contents
    }

    /// Replaces any other reader of its value.
    pub(super) fn add_to(self, readers: &mut Vec<Self>) {
        readers.retain(|other| other.stream != self.stream);
        readers.push(self);
    }
}

/// From all the bytes of its region.
pub(super) fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> postcard::Result<T> {
    match postcard::take_from_bytes(bytes.get(1..).unwrap_or_default())? {
        (value, []) => Ok(value),
        _ => Err(postcard::Error::DeserializeBadEncoding),
    }
}

impl Save<'_> {
    /// A [`value`](Self::value) that will be read as the same type.
    pub(crate) fn readable_value<T: Serialize + DeserializeOwned>(&mut self, name: &str, value: &T) -> &mut Self {
        self.readers.push(Reader::of::<T>(name));
        self.value(name, value)
    }

    /// Reads each value whose reader it knows, or finds among `others`.
    pub(crate) fn check_values_can_be_read(&self, others: &[Reader]) -> Result<()> {
        for (stream, region) in self.regions.iter().filter(|_| self.error.is_none()) {
            if let Region::Given(contents, bytes) = region
                && let Some(reader) = self.readers.iter().chain(others).find(|reader| reader.reads(stream, contents))
                && let Err(error) = (reader.read)(bytes)
            {
                return Err(Error::Usage(format!(
                    "{:?} could not be read back from a commit ({error}); its type must do without serde's `tag`, \
                     `untagged`, `flatten` and `skip_serializing_if`, and hold JSON as text",
                    region_name(stream)
                )));
            }
        }
        Ok(())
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
                let save = Save::of(|save| _ = save.value("search", &Terse { best }));
                assert_eq!(save.check_values_can_be_read(&world.commits.readers).is_ok(), best.is_some());
            }
            Ok(())
        })
        .unwrap();
    }
}
