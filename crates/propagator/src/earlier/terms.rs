//! Reads the terms of a propagation afresh, as earlier releases stored them. Nothing here follows today's layout.

use hashferry_circuit::is_constant;
use hashferry_core::{Error, Result, Saved, Untyped, World};
use hashferry_packed::bits::{Five, from_five, low_bits, set_bits};
use serde::Deserialize;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::Heritage;
use super::work::FLAG;
use crate::Circuit;
use crate::afresh::{POSITION, Position, Run};
use crate::build::{Build, Cosines, Standing};

/// In the five bytes that come with a term's value: it has had the last stage's cosines.
const SETTLED_BIT: u32 = 39;

/// Rows are read in pieces of about this size, so that no rank holds them twice.
const PIECE_BYTES: usize = 64 << 10;

/// Commits know it by this name.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Stage {
    first_gate: u32,
    end_gate: u32,
    _places: [u64; 5],
}
hashferry_core::engine::versioned_elements!(Stage);

/// The position of a build of release 752b25e.
#[derive(Deserialize)]
struct StageBuild {
    _reach: [usize; 2],
    owes_cosines: bool,
    _own_terms: usize,
    pairs: u64,
    _largest_id: u64,
}

/// How that of 94b79f1 and of 30f970d starts.
#[derive(Deserialize)]
struct TravellingBuild {
    _reach: [usize; 3],
    owes_cosines: bool,
    _files_zeros: bool,
    pairs: u64,
}

/// The digest of the circuit whose terms a commit holds.
pub fn circuit_of_terms(mut saved: Saved<'_>) -> Result<Option<u64>> {
    Ok(saved.optional_value::<Position>(POSITION)?.map(|position| position.circuit))
}

/// There are none if they follow earlier rules, no result rests on them, and the circuit can give them again.
pub fn restore_terms(world: &mut World, circuit: &Circuit, heritage: Heritage) -> Result<Option<Run>> {
    let Some(mut position) = world.saved().optional_value::<Position>(POSITION)? else { return Ok(None) };
    if heritage.has_earlier_rules && position.is_within_own_circuit() {
        return Ok(None);
    }
    position.ledger.has_earlier_rules = heritage.has_earlier_rules;
    // Release 752b25e, which had no notes, counted the constant's square too.
    if !world.saved().has("circuit before notes")? {
        let mut constant = 0.0;
        circuit.each_term(|key, coefficient| {
            constant += coefficient * f64::from(is_constant(key));
            Ok(())
        })?;
        position.squares -= (constant / circuit.unit()).powi(2);
    }
    let standing = standing(world.saved())?;
    let mut build = Box::new(Build::afresh_at(world, circuit.words(), standing)?);
    let mut key = vec![0; circuit.words()];
    let push = |packed: &[u8], value: f64, flags: Five| {
        unpack(packed, &mut key).ok_or_else(malformed)?;
        build.push_stored(
            &key,
            value,
            if from_five(flags) >> SETTLED_BIT == 0 { Cosines::Due } else { Cosines::Applied },
        )
    };
    match world.saved().has("live terms")? {
        true => each_in_directory(world.saved(), push)?,
        false => each_in_bins(world.saved(), circuit.words(), push)?,
    }
    Ok(Some((position, build)))
}

fn standing(mut saved: Saved<'_>) -> Result<Standing> {
    let (owes_cosines, pairs) = match saved.optional_value("stage build")? {
        Some(StageBuild { owes_cosines, pairs, .. }) => (owes_cosines, pairs),
        None => {
            // A value's region has one byte before it.
            let bytes = saved.array::<Untyped>("travelling build")?;
            let start = bytes.as_bytes().get(1..).and_then(|bytes| postcard::from_bytes(bytes).ok());
            start.map(|TravellingBuild { owes_cosines, pairs, .. }| (owes_cosines, pairs)).ok_or_else(malformed)?
        }
    };
    let stage_gates = match saved.has("own recorded stages")? {
        true => saved.array::<u8>("recorded stages")?.iter().map(|mark| u32::from(mark & !FLAG)).collect(),
        false => saved.array::<Stage>("recorded stages")?.iter().map(|one| one.end_gate - one.first_gate).collect(),
    };
    Ok(Standing {
        stage_gates,
        cosines: if owes_cosines { Cosines::Due } else { Cosines::Applied },
        pairs,
        has_heavy_term: saved.optional_value("heavy term")?.unwrap_or(false),
        lost_squares: saved.optional_value("losses of squares")?.unwrap_or(0.0),
    })
}

/// In release 752b25e a live term was the offset of its entry, which has five bytes and then the key.
fn each_in_directory(mut saved: Saved<'_>, mut visit: impl FnMut(&[u8], f64, Five) -> Result<()>) -> Result<()> {
    let (entries, live) = (saved.array::<u8>("directory")?, saved.array::<Five>("live terms")?);
    live.iter().zip(saved.array::<f64>("live values")?.iter()).try_for_each(|(&term, &value)| {
        let start = (from_five(term) & low_bits(SETTLED_BIT)) as usize + size_of::<Five>();
        visit(entries.get(start..).ok_or_else(malformed)?, value, term)
    })
}

/// In later ones it was a row: its value, five bytes, and its key, filled up to the length of its bin.
fn each_in_bins(
    mut saved: Saved<'_>,
    words: usize,
    mut visit: impl FnMut(&[u8], f64, Five) -> Result<()>,
) -> Result<()> {
    let (_, bins): (bool, Vec<u8>) = saved.optional_value("bins of terms")?.ok_or_else(malformed)?;
    let mut piece = Vec::new();
    for bin in bins.into_iter().map(usize::from) {
        let key_bytes = words + bin.checked_sub(65).map_or(bin, |past| (9 + past % 8) << (3 + past / 8));
        let (region, row_bytes) = (format!("terms of bin {bin}"), size_of::<f64>() + size_of::<Five>() + key_bytes);
        let (len, piece_bytes) = (saved.len::<u8>(&region)?, PIECE_BYTES.next_multiple_of(row_bytes));
        for start in (0..len).step_by(piece_bytes) {
            piece.resize(piece_bytes.min((len - start) as usize), 0u8);
            saved.read_into(&region, start, &mut piece)?;
            for row in piece.chunks(row_bytes) {
                let (value, rest) = row.split_first_chunk().ok_or_else(malformed)?;
                let (flags, packed) = rest.split_first_chunk().ok_or_else(malformed)?;
                visit(packed, f64::from_le_bytes(*value), *flags)?;
            }
        }
    }
    Ok(())
}

/// A key has a byte for each word, which says which of its bytes are not 0, and then those.
fn unpack(packed: &[u8], key: &mut [u64]) -> Option<()> {
    let (present, bytes) = packed.split_at_checked(key.len())?;
    let mut bytes = bytes.iter();
    for (word, &present) in key.iter_mut().zip(present) {
        *word = set_bits(present.into())
            .try_fold(0, |word, place| Some(word | u64::from(*bytes.next()?) << (8 * place)))?;
    }
    Some(())
}

fn malformed() -> Error {
    Error::Malformed("the terms that an earlier release has stored do not decode".into())
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn any_bytes_give_a_key_with_those_bytes_or_none(words in 1..4usize, packed in vec(1..=255u8, 0..30)) {
            let mut key = vec![0; words];
            let length = words + packed.iter().take(words).map(|present| present.count_ones() as usize).sum::<usize>();
            prop_assert_eq!(unpack(&packed, &mut key).is_some(), length <= packed.len());
            if length <= packed.len() {
                prop_assert!(key.as_bytes().iter().filter(|&&byte| byte != 0).eq(&packed[words..length]));
            }
        }
    }
}
