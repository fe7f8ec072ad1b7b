//! An observable and its gates, for a propagator or a pairing.

use hashferry::{Angle, CircuitWriter, Error, Result};

use crate::foreign::{array, free, one_mut, out_handle};
use crate::limits::MAX_KEY_WORDS;
use crate::status::{guard, hf_status, require};

/// The `parameter` of a gate whose angle is the same at every point.
pub const HF_NO_PARAMETER: u32 = 0xFFFF_FFFFu32;

/// An observable's terms, and then the gates in the order in which they act on those. Every rank writes the same.
pub struct hf_circuit {
    /// `None` once a propagator or a pairing has taken it.
    pub(crate) writer: Option<CircuitWriter>,
    words: usize,
    pub(crate) parameters: usize,
}

impl hf_circuit {
    pub(crate) fn writer(&mut self) -> Result<&mut CircuitWriter> {
        self.writer.as_mut().ok_or_else(|| Error::Usage("a propagator or a pairing has taken this circuit".into()))
    }
}

/// Starts a circuit for keys of `words` 64-bit words, and points of `parameters` numbers.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_circuit_new(words: usize, parameters: usize, circuit: *mut *mut hf_circuit) -> hf_status {
    guard(|| {
        let handle = out_handle(circuit, "circuit")?;
        require!((1..=MAX_KEY_WORDS).contains(&words), "a key has from 1 to {MAX_KEY_WORDS} words, not {words}");
        require!(parameters <= HF_NO_PARAMETER as usize, "a point has at most {HF_NO_PARAMETER} numbers");
        let writer = Some(CircuitWriter::new(words, parameters));
        *handle = Box::into_raw(Box::new(hf_circuit { writer, words, parameters }));
        Ok(())
    })
}

/// Adds a term of the observable. Terms with one key add up.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_circuit_term(circuit: *mut hf_circuit, key: *const u64, coefficient: f64) -> hf_status {
    guard(|| {
        let circuit = one_mut(circuit, "circuit")?;
        let key = array(key, circuit.words, "key")?;
        circuit.writer()?.term_of_words(key, coefficient)
    })
}

/// Adds a rotation by `scale * point[parameter]`, or by `scale` with `HF_NO_PARAMETER`. It acts on the terms whose keys
/// have an odd number of the bits of `test`, and pairs each with `key ^ shift`. An even number of bits are in both.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_circuit_gate(
    circuit: *mut hf_circuit,
    shift: *const u64,
    test: *const u64,
    parameter: u32,
    scale: f64,
) -> hf_status {
    guard(|| {
        let circuit = one_mut(circuit, "circuit")?;
        let (shift, test) = (array(shift, circuit.words, "shift")?, array(test, circuit.words, "test")?);
        let angle = match parameter {
            HF_NO_PARAMETER => Angle::Fixed(scale),
            index => Angle::Parameter { index, scale },
        };
        circuit.writer()?.gate_of_words(shift, test, angle)
    })
}

/// Adds noise, which scales the terms whose keys have an odd number of the bits of `test` by `exp(-2 rate)`. The rate is
/// `scale * point[parameter]`, or `scale` with `HF_NO_PARAMETER`, and may be negative.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_circuit_noise(
    circuit: *mut hf_circuit,
    test: *const u64,
    parameter: u32,
    scale: f64,
) -> hf_status {
    guard(|| {
        let circuit = one_mut(circuit, "circuit")?;
        let test = array(test, circuit.words, "test")?;
        let rate = match parameter {
            HF_NO_PARAMETER => Angle::Rate(scale),
            index => Angle::RateParameter { index, scale },
        };
        circuit.writer()?.gate_of_words(&[], test, rate)
    })
}

/// Frees a circuit, or NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_circuit_free(circuit: *mut hf_circuit) {
    free(circuit);
}
