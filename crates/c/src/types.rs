//! The definitions of the types that a solver saves as bytes, so that an edited struct cannot read its old ones.

use std::collections::HashMap;
use std::ffi::c_char;

use hashferry::{Error, Fields, Result, World, digest_of_bytes};

use crate::foreign::text;
use crate::status::{hf_status, require};
use crate::world::{enter, hf_world};

/// A declaration that starts with one of these has a type that no edit can change.
const NUMBERS: [&str; 27] = [
    "bool",
    "char",
    "short",
    "int",
    "long",
    "signed",
    "unsigned",
    "float",
    "double",
    "_Complex",
    "_Bool",
    "__int128",
    "__int128_t",
    "__uint128_t",
    "int8_t",
    "int16_t",
    "int32_t",
    "int64_t",
    "uint8_t",
    "uint16_t",
    "uint32_t",
    "uint64_t",
    "size_t",
    "ssize_t",
    "ptrdiff_t",
    "intptr_t",
    "uintptr_t",
];

/// These may stand before the type.
const PREFIXES: [&str; 6] = ["const", "volatile", "struct", "union", "enum", "_Atomic"];

#[derive(Default)]
pub(crate) struct Types {
    /// By the type's name.
    digests: HashMap<String, u64>,
    /// By the name of an enum's constant, the digest of the type that defines it.
    constants: HashMap<String, u64>,
    /// By the region's name.
    regions: HashMap<String, Fields>,
    /// The regions that were read before they had a type, and from which old rank, if from one.
    unchecked: HashMap<String, Option<u32>>,
}

impl Types {
    /// Those of a type that has been described, or that consists of numbers, such as `double[3]`.
    pub fn fields(&self, name: &str) -> Result<Fields> {
        self.digests.get(name).map_or_else(|| self.digest(name), |digest| Ok(*digest)).map(Fields::of_definition)
    }

    /// For numbers, which need no description but may be the fields of a struct.
    pub fn fields_if_described(&self, name: &str) -> Fields {
        self.digests.get(name).copied().map(Fields::of_definition).unwrap_or_default()
    }

    /// Likewise for a region.
    pub fn of_region_if_named(&self, name: &str) -> Fields {
        self.regions.get(name).copied().unwrap_or_default()
    }

    pub fn of_region(&self, name: &str) -> Result<Fields> {
        self.regions.get(name).copied().ok_or_else(|| {
            Error::Usage(format!(
                "the region {name:?} is saved as bytes, so a commit could not tell when its type is edited; name that \
                 with hf_name_region, or mark numbers with HF_ARRAY_OF"
            ))
        })
    }

    /// Call before a region is read. If it has no type yet, it is checked when it gets one.
    pub fn check_region(&mut self, world: &mut World, name: &str, old_rank: Option<u32>) -> Result<()> {
        let Some(fields) = self.regions.get(name) else {
            self.unchecked.insert(name.to_owned(), old_rank);
            return Ok(());
        };
        match old_rank {
            Some(rank) => world.inherited(rank)?.check_fields(name, *fields),
            None => world.saved().check_fields(name, *fields),
        }
    }

    /// Spaces do not count, and the definitions of the types within it do.
    fn digest(&self, definition: &str) -> Result<u64> {
        let mut words = words(definition);
        let is_quoted = words.first() == Some(&"\"");
        words.push(";");
        let mut digests = Vec::from_iter(words.iter().map(|word| digest_of_bytes(word.as_bytes())));
        // What ends with a brace is the head of a struct, or the constants of an enum.
        let mut follows_body = false;
        for piece in words.split_inclusive(|word| matches!(*word, ";" | "{" | "}")) {
            if piece.ends_with(&[";"]) && !follows_body && !is_quoted {
                digests.extend(type_word(piece).map(|word| self.digest_of_word(word)).transpose()?);
            }
            follows_body = piece.ends_with(&["}"]);
        }
        let own_constants = constants(&words);
        for word in names_in_expressions(&words).filter(|word| !is_quoted && !own_constants.contains(word)) {
            digests.push(self.digest_of_operand(word)?);
        }
        Ok(digest_of_bytes(&Vec::from_iter(digests.into_iter().flat_map(u64::to_le_bytes))) | 1)
    }

    fn describe(&mut self, name: &str, definition: &str) -> Result<()> {
        let digest = self.digest(definition)?;
        self.digests.insert(name.to_owned(), digest);
        self.constants.extend(constants(&words(definition)).into_iter().map(|word| (word.to_owned(), digest)));
        Ok(())
    }

    fn digest_of_operand(&self, word: &str) -> Result<u64> {
        self.constants.get(word).copied().or_else(|| self.digest_of_word(word).ok()).ok_or_else(|| {
            Error::Usage(format!(
                "a commit could not tell when the value of `{word}` is edited; make it a macro, or define its enum \
                 with HF_TYPE and call HF_DESCRIBE on that first"
            ))
        })
    }

    fn digest_of_word(&self, word: &str) -> Result<u64> {
        let is_fixed = NUMBERS.contains(&word) || is_a_type_of_the_library(word);
        self.digests.get(word).copied().or(is_fixed.then_some(0)).ok_or_else(|| {
            Error::Usage(format!(
                "a commit could not tell when the type `{word}` is edited; define it with HF_TYPE, and call \
                 HF_DESCRIBE(world, {word}) first"
            ))
        })
    }
}

/// A solver's own type may start with the library's prefix too, so only the header can tell.
fn is_a_type_of_the_library(word: &str) -> bool {
    word.starts_with("hf_") && include_str!("../include/hashferry.h").contains(&format!(" {word};\n"))
}

/// Names, numbers and single marks.
fn words(mut text: &str) -> Vec<&str> {
    let mut words = Vec::new();
    while let Some(first) = text.chars().next() {
        let name_bytes = text.find(|letter: char| !letter.is_alphanumeric() && letter != '_').unwrap_or(text.len());
        let word;
        (word, text) = text.split_at(name_bytes.max(first.len_utf8()));
        // Before C23, `bool` is a macro.
        words.extend((!first.is_whitespace()).then_some(if word == "_Bool" { "bool" } else { word }));
    }
    words
}

/// The constants of the enums that these words define.
fn constants<'w>(words: &[&'w str]) -> Vec<&'w str> {
    let enums = words.split(|word| *word == "enum").skip(1);
    let bodies = enums.filter_map(|rest| match rest {
        ["{", body @ ..] | [_, "{", body @ ..] => body.split(|word| *word == "}").next(),
        _ => None,
    });
    bodies.flat_map(|body| body.split(|word| *word == ",")).filter_map(|item| item.first().copied()).collect()
}

/// The names in the lengths of arrays, the widths of bit-fields, the values of constants and alignments.
fn names_in_expressions<'w>(words: &[&'w str]) -> impl Iterator<Item = &'w str> {
    let (mut is_in_value, mut is_in_character, mut open_brackets, mut previous) = (false, false, 0, "");
    words.iter().copied().filter(move |word| {
        let follows_alignment = matches!(std::mem::replace(&mut previous, word), "_Alignas" | "alignas" | "aligned");
        match *word {
            "'" => is_in_character ^= true,
            _ if is_in_character => return false,
            "[" => open_brackets += 1,
            "(" if follows_alignment || open_brackets > 0 => open_brackets += 1,
            "]" | ")" if open_brackets > 0 => open_brackets -= 1,
            ":" | "=" if open_brackets == 0 => is_in_value = true,
            "," | ";" | "{" | "}" => is_in_value = false,
            _ => {}
        }
        let is_name = word.starts_with(|letter: char| letter.is_alphabetic() || letter == '_');
        let is_operator = matches!(*word, "sizeof" | "_Alignof" | "alignof" | "__alignof__");
        (is_in_value || open_brackets > 0) && is_name && !is_operator && !PREFIXES.contains(word)
    })
}

/// The word that gives a declaration's type, if it is not empty.
fn type_word<'w>(declaration: &[&'w str]) -> Option<&'w str> {
    match declaration {
        [] | [";"] => None,
        ["_Alignas" | "alignas" | "__attribute__", rest @ ..] => type_word(after_brackets(rest)),
        ["_Atomic", "(", rest @ ..] => type_word(rest),
        [first, rest @ ..] if PREFIXES.contains(first) => type_word(rest),
        [first, ..] => Some(first),
    }
}

/// What follows the round brackets that these words start with.
fn after_brackets<'a, 'w>(words: &'a [&'w str]) -> &'a [&'w str] {
    let mut depth = 0;
    let last = words.iter().position(|word| {
        depth += i32::from(*word == "(") - i32::from(*word == ")");
        depth == 0
    });
    last.map_or(&[], |last| &words[last + 1..])
}

/// Says how a type is defined, for `hf_name_type` and `hf_name_region`. `HF_DESCRIBE` calls it. The types within it must
/// be numbers, or have been described. A definition in double quotes is taken as it stands.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_describe_type(
    world: *mut hf_world,
    name: *const c_char,
    definition: *const c_char,
) -> hf_status {
    enter(world, |state| state.types.describe(text(name, "name")?, text(definition, "definition")?))
}

/// Gives the type of a region that is no `HF_ARRAY_OF`, or of its elements. That is a described one, or a number such as
/// `"double"`. Call it once, before the region is restored or saved. It cannot come back with other fields.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_name_region(
    world: *mut hf_world,
    region: *const c_char,
    r#type: *const c_char,
) -> hf_status {
    enter(world, |state| {
        let (region, name) = (text(region, "region")?, text(r#type, "type")?);
        require!(!name.is_empty(), "`type` is empty");
        let fields = state.types.fields(name)?;
        state.types.regions.insert(region.to_owned(), fields);
        let Some(old_rank) = state.types.unchecked.remove(region) else { return Ok(()) };
        state.check_region(region, old_rank)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn digest(inner: &str, outer: &str) -> Result<u64> {
        let mut types = Types::default();
        types.digests.insert("vec".into(), types.digest(inner)?);
        types.digest(outer)
    }

    #[test]
    fn a_definition_counts_by_its_words_and_by_the_types_within_it() {
        let (inner, outer) = ("struct { double x, y; }", "struct { const vec at; _Bool is_hot; }");
        let old = digest(inner, outer).unwrap();
        assert_eq!(old, digest("struct{double x,y;}", "struct { const vec at ; bool is_hot; }").unwrap());
        assert_ne!(old, digest("struct { double y, x; }", outer).unwrap());
        assert_ne!(old, digest(inner, "struct { const vec to; bool is_hot; }").unwrap());
    }

    #[test]
    fn a_constant_counts_by_the_enum_that_defines_it() {
        let digest = |constants, outer| {
            let mut types = Types::default();
            types.describe("sizes", constants).and_then(|()| types.digest(outer))
        };
        for outer in [
            "struct { double a[2 * N]; }",
            "struct { int a : N, b : 3; }",
            "enum { A, B = A + N }",
            "struct { char a[sizeof(int[2]) * N]; }",
            "struct { char a; _Alignas(2 << N) char b; }",
            "struct { char a, b __attribute__((aligned(2 << N))); }",
        ] {
            assert_ne!(digest("enum { M, N }", outer).unwrap(), digest("enum { N, M }", outer).unwrap());
            assert!(digest("enum { M }", outer).unwrap_err().to_string().contains("`N`"), "{outer}");
        }
        digest("enum { M }", "struct { char a[sizeof(double) * 2u], b; enum { C = 'c' } c; }").unwrap();
    }

    #[test]
    fn a_type_within_a_definition_must_be_known() {
        for sound in [
            "unsigned long[3]",
            "\"std::optional<real> x;\"",
            "enum { WARM, COLD = 2 }",
            "struct walker { struct { vec at; } now, before; union { hf_layer layer; int n : 3; }; enum { A } a; }",
            "struct { _Alignas(16) vec at; }",
            "struct { _Alignas(sizeof(double)) vec at; __attribute__((aligned(16))) ssize_t n; _Atomic(int) m; }",
        ] {
            digest("double", sound).unwrap();
        }
        for unknown in [
            "real",
            "real[2]",
            "struct { hf_stats stats; hf_real x; }",
            "struct { __attribute__((aligned(16))) real x; }",
            "struct { int n; struct { real x; } at; }",
            "struct { struct real x; }",
        ] {
            assert!(digest("double", unknown).unwrap_err().to_string().contains("real`"), "{unknown}");
        }
    }
}
