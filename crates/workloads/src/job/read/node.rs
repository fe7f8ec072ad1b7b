//! A JSON value that knows where it stands in its file, so that every complaint about it has a place.

use std::fmt::{self, Write};
use std::ops::RangeInclusive;

use serde::de::{Deserializer, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;

use super::JobError;

/// The most of a user's text that a message repeats.
const QUOTED_CHARS: usize = 40;

/// Beyond this, a number written with a point or an exponent may not be the whole number that was meant.
const EXACT_IN_F64: f64 = (1u64 << 53) as f64;

/// A value of a document whose syntax has been checked. It is decoded only when asked for.
#[derive(Clone, Copy)]
pub struct Node<'a> {
    document: &'a str,
    /// A slice of `document`.
    text: &'a str,
    parent: Option<(&'a Node<'a>, Step<'a>)>,
}

#[derive(Clone, Copy)]
enum Step<'a> {
    Field(&'a str),
    Index(usize),
}

impl<'a> Node<'a> {
    pub fn root(document: &'a str) -> Result<Self, JobError> {
        match serde_json::from_str::<&RawValue>(document) {
            Ok(raw) => Ok(Self { document, text: raw.get(), parent: None }),
            Err(error) => Err(JobError::syntax(document, &error)),
        }
    }

    pub fn error(&self, cause: impl Into<String>) -> JobError {
        let offset = self.text.as_ptr().addr() - self.document.as_ptr().addr();
        JobError::after(&self.document[..offset], self.path(), cause.into())
    }

    fn path(&self) -> String {
        let Some((parent, step)) = self.parent else { return String::new() };
        let mut path = parent.path();
        let _ = match step {
            Step::Field(name) if path.is_empty() => write!(path, "{name}"),
            Step::Field(name) => write!(path, ".{name}"),
            Step::Index(index) => write!(path, "[{index}]"),
        };
        path
    }

    fn expected(&self, what: &str) -> JobError {
        let found = match self.text.as_bytes()[0] {
            b'{' => "an object".into(),
            b'[' => "a list".into(),
            b'"' => format!("the string {}", shorten(self.text)),
            _ => shorten(self.text),
        };
        self.error(format!("expected {what}, found {found}"))
    }

    pub fn string(&self) -> Result<String, JobError> {
        serde_json::from_str(self.text).map_err(|_| self.expected("a string"))
    }

    pub fn flag(&self) -> Result<bool, JobError> {
        self.text.parse().map_err(|_| self.expected("true or false"))
    }

    pub fn number(&self) -> Result<f64, JobError> {
        match self.text.parse::<f64>() {
            Ok(number) if number.is_finite() => Ok(number),
            Ok(_) => Err(self.error(format!("{} is too large for a 64-bit float", shorten(self.text)))),
            Err(_) => Err(self.expected("a number")),
        }
    }

    /// Also takes `9e7` and `5000.0`, as scripts write them.
    pub fn whole(&self, range: RangeInclusive<u64>) -> Result<u64, JobError> {
        let from_float = || {
            let number = self.text.parse::<f64>().ok()?;
            (number.fract() == 0.0 && (0.0..EXACT_IN_F64).contains(&number)).then_some(number as u64)
        };
        let whole = self.text.parse().ok().or_else(from_float).filter(|whole| range.contains(whole));
        whole.ok_or_else(|| {
            let (least, most) = range.into_inner();
            let is_inexact = self.text.parse().is_ok_and(|number| (EXACT_IN_F64..most as f64).contains(&number));
            let form = if is_inexact { ", in digits alone from 2^53 on" } else { "" };
            self.expected(&format!("a whole number from {least} to {most}{form}"))
        })
    }

    pub fn choice<T: Copy>(&self, choices: &[(&str, T)]) -> Result<T, JobError> {
        let name = self.string().unwrap_or_default();
        let chosen = choices.iter().find(|choice| choice.0.eq_ignore_ascii_case(name.trim()));
        let names = || choices.iter().map(|choice| format!("{:?}", choice.0)).collect::<Vec<_>>().join(" or ");
        chosen.map(|choice| choice.1).ok_or_else(|| self.expected(&names()))
    }

    /// Reads each entry of a list that may have `most` of them.
    pub fn list<T>(
        &self,
        most: u64,
        mut read: impl FnMut(Node<'_>) -> Result<T, JobError>,
    ) -> Result<Vec<T>, JobError> {
        let entries = serde_json::Deserializer::from_str(self.text).deserialize_seq(Entries { most });
        let entries = entries.map_err(|_| self.expected("a list"))?;
        if entries.len() as u64 > most {
            return Err(self.error(format!("the list is longer than the limit of {most} entries")));
        }
        entries.iter().enumerate().map(|(index, text)| read(self.child(text, Step::Index(index)))).collect()
    }

    pub fn object(&'a self) -> Result<Object<'a>, JobError> {
        let fields = serde_json::Deserializer::from_str(self.text).deserialize_map(Fields);
        Ok(Object { node: self, fields: fields.map_err(|_| self.expected("an object"))? })
    }

    fn child(&'a self, text: &'a str, step: Step<'a>) -> Self {
        Self { document: self.document, text, parent: Some((self, step)) }
    }
}

/// An object's fields, in the file's order.
pub struct Object<'a> {
    node: &'a Node<'a>,
    fields: Vec<Field<'a>>,
}

struct Field<'a> {
    name: String,
    key: &'a str,
    value: &'a str,
}

impl<'a> Object<'a> {
    /// Refuses fields that are not `known`, and any that is given twice.
    pub fn only(self, known: &[&str]) -> Result<Self, JobError> {
        for (place, field) in self.fields.iter().enumerate() {
            let key = Node { text: field.key, ..*self.node };
            if !known.contains(&field.name.as_str()) {
                let (name, known) = (shorten(field.key), known.join(", "));
                return Err(key.error(format!("unknown field {name}; the fields here are {known}")));
            }
            if self.fields[..place].iter().any(|earlier| earlier.name == field.name) {
                return Err(key.error(format!("the field {:?} is given twice", field.name)));
            }
        }
        Ok(self)
    }

    /// A `null` counts as absent.
    pub fn optional(&self, name: &'a str) -> Option<Node<'a>> {
        self.find(name).filter(|node| node.text != "null")
    }

    pub fn required(&self, name: &'a str) -> Result<Node<'a>, JobError> {
        self.find(name).ok_or_else(|| self.node.error(format!("the field {name:?} is missing")))
    }

    fn find(&self, name: &'a str) -> Option<Node<'a>> {
        let field = self.fields.iter().find(|field| field.name == name)?;
        Some(self.node.child(field.value, Step::Field(name)))
    }
}

/// Users' text, cut to a length that suits a message.
pub fn shorten(text: &str) -> String {
    match text.char_indices().nth(QUOTED_CHARS) {
        Some((end, _)) => format!("{}...", &text[..end]),
        None => text.into(),
    }
}

/// Keeps one entry more than `most`, which is enough to refuse the list.
struct Entries {
    most: u64,
}

impl<'a> Visitor<'a> for Entries {
    type Value = Vec<&'a str>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a list")
    }

    fn visit_seq<A: SeqAccess<'a>>(self, mut list: A) -> Result<Self::Value, A::Error> {
        let mut entries = Vec::new();
        while let Some(entry) = list.next_element::<&RawValue>()? {
            if entries.len() as u64 <= self.most {
                entries.push(entry.get());
            }
        }
        Ok(entries)
    }
}

/// Keeps duplicates, which a map would drop in silence.
struct Fields;

impl<'a> Visitor<'a> for Fields {
    type Value = Vec<Field<'a>>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'a>>(self, mut object: A) -> Result<Self::Value, A::Error> {
        let mut fields = Vec::new();
        while let Some((key, value)) = object.next_entry::<&RawValue, &RawValue>()? {
            // A key that is not valid text is no known field, and is then refused as it was written.
            let name = serde_json::from_str(key.get()).unwrap_or_default();
            fields.push(Field { name, key: key.get(), value: value.get() });
        }
        Ok(fields)
    }
}
