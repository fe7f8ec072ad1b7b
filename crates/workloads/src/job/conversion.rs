//! What a converter knew of a circuit that its gates do not show, and what may therefore be added to its job.

use std::collections::BTreeMap;

use super::Side;

/// Qubits, each with the words that name an instruction on it.
pub type Places = BTreeMap<u32, String>;

/// The job's field `converted`. It changes no value, and only decides what is refused.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Conversion {
    /// A transpiler starts the qubits in other places, and nobody has said which numbers are meant.
    pub start_moved: bool,
    /// The same for their places at the end.
    pub end_moved: bool,
    /// The circuit's resets that were left out, since their qubits were taken to be 0 already.
    pub resets: Places,
    /// The same for the preparation.
    pub earlier_resets: Places,
    /// The measurements that end the circuit.
    pub measurements: Places,
    /// The parameter that multiplies every converted rate.
    pub noise_parameter: Option<u32>,
}

pub(super) const STRAY_FACTOR: &str = "a step was converted with noise_factor=True, but its job has no noise_factor";

/// How a converter wrote the rate of a channel. A user who writes one has chosen its rate.
#[derive(Clone, Copy)]
pub(super) enum ConvertedRate {
    Fixed,
    /// It is a multiple of the job's last parameter.
    Factored,
}

impl Conversion {
    /// For something that acts on these qubits at one end of the circuit. `what` names it.
    pub(super) fn check(&self, side: Side, qubits: &[u32], what: &str) -> Result<(), String> {
        let (is_moved, places, end, layout) = match side {
            Side::Start => (self.start_moved, &self.resets, "start", "initial"),
            Side::End => (self.end_moved, &self.measurements, "end", "final"),
        };
        if is_moved && !qubits.is_empty() {
            return Err(format!(
                "the job's circuit was transpiled to {end} on other qubits, and nothing shows which {what} means. \
                 Convert the circuit from before it was transpiled. Or put whatever is meant for qubit q on \
                 circuit.layout.{layout}_index_layout()[q], and give hashferry.qiskit.job {end}_laid_out=True"
            ));
        }
        check_untouched(places, side, qubits, what)
    }

    /// Whether [`check`](Self::check) can refuse anything.
    pub(super) fn guards(&self, side: Side) -> bool {
        match side {
            Side::Start => self.start_moved || !self.resets.is_empty(),
            Side::End => self.end_moved || !self.measurements.is_empty(),
        }
    }

    pub(super) fn check_rate(&self, rate: ConvertedRate, parameter: Option<u32>) -> Result<(), String> {
        match (self.noise_parameter, rate) {
            (None, ConvertedRate::Factored) => Err(STRAY_FACTOR.into()),
            (Some(_), _) if parameter != self.noise_parameter => Err("the job's noise_factor would miss some rates. \
                 Convert a step with hashferry.qiskit.gates(step, circuit.parameters, noise=model, noise_factor=True)"
                .into()),
            _ => Ok(()),
        }
    }
}

pub(super) fn check_untouched(places: &Places, side: Side, qubits: &[u32], what: &str) -> Result<(), String> {
    let Some(place) = qubits.iter().find_map(|qubit| places.get(qubit)) else { return Ok(()) };
    Err(match side {
        Side::Start => format!("{place} cannot be expressed, since {what} acts on that qubit before it"),
        Side::End => format!("{place} cannot be expressed, since {what} follows it"),
    })
}
