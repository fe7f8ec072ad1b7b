//! The fields named `converted`, on a job and on its entries, and the checks that they ask for.
//!
//! The checks come last, so every field that they read is well formed.

use std::collections::HashSet;

use super::JobError;
use super::node::{Node, Object};
use super::pauli::string;
use crate::job::conversion::{ConvertedRate, Places, STRAY_FACTOR, check_untouched};
use crate::job::series::Instructions;
use crate::job::{Angle, Conversion, Gate, PauliJob, Side, limits};

/// The name of the field.
pub const NOTES: &str = "converted";

/// Reads the notes of a job that has all its other fields, and holds those against them.
pub fn read(object: &Object<'_>, job: &mut PauliJob) -> Result<(), JobError> {
    let gates = object.required("gates")?;
    let marks = Marks::of_all(gates, job)?;
    // A job that was put together from another's fields may have only the copy on its first gate.
    let copy = || marks.iter().find_map(|marks| marks.opens.clone());
    let conversion = object.optional(NOTES).map(|node| conversion(node, job)).transpose()?;
    job.additions.conversion = conversion.map(Box::new).or_else(copy);
    // Nothing shows where the ends are if the user has edited them away.
    let (first, last) = ends(job, &marks);
    check_joined(job, (gates, &job.gates), &marks, first.unwrap_or(0), last.map_or(marks.len(), |last| last + 1))?;
    check_series(object, job)?;
    check_term_values(object, job)?;
    job.additions.conversion.as_ref().map_or(Ok(()), |conversion| check_start(object, job, conversion))
}

fn conversion(node: Node<'_>, job: &PauliJob) -> Result<Conversion, JobError> {
    let fields = ["start_moved", "end_moved", "resets", "earlier_resets", "measurements", "noise_parameter"];
    let object = node.object()?.only(&fields)?;
    let place = |node: Node<'_>| {
        let entry = node.object()?.only(&["qubit", "place"])?;
        Ok((entry.required("qubit")?.whole(0..=limits::QUBITS - 1)? as u32, entry.required("place")?.string()?))
    };
    let places = |name| {
        let listed = object.optional(name).map_or(Ok(Vec::new()), |list| list.list(limits::QUBITS, place));
        listed.map(Places::from_iter)
    };
    let noise_parameter = object.optional("noise_parameter").map(|node| match node.whole(0..=u32::MAX.into())? {
        index if index < job.parameters.len() as u64 => Ok(index as u32),
        _ => Err(node.error("the job's \"parameters\" lack its noise_factor")),
    });
    Ok(Conversion {
        start_moved: flag(&object, "start_moved")?,
        end_moved: flag(&object, "end_moved")?,
        resets: places("resets")?,
        earlier_resets: places("earlier_resets")?,
        measurements: places("measurements")?,
        noise_parameter: noise_parameter.transpose()?,
    })
}

fn flag(object: &Object<'_>, name: &'static str) -> Result<bool, JobError> {
    object.optional(name).map_or(Ok(false), |node| node.flag())
}

/// The notes on one gate or term.
#[derive(Default)]
struct Marks {
    /// The gate opens a converted circuit that has these notes.
    opens: Option<Box<Conversion>>,
    /// The gate ends one.
    is_last: bool,
    /// The term opens a list that is not the caller's, one for one.
    is_merged: bool,
    /// For a channel, with its parameter.
    rate: Option<(ConvertedRate, Option<u32>)>,
}

impl Marks {
    fn of_all(list: Node<'_>, job: &PauliJob) -> Result<Vec<Self>, JobError> {
        list.list(limits::LAYERS, |node| Self::of(node, job))
    }

    fn of(node: Node<'_>, job: &PauliJob) -> Result<Self, JobError> {
        let entry = node.object()?;
        let Some(notes) = entry.optional(NOTES) else { return Ok(Self::default()) };
        let notes = notes.object()?.only(&["instructions", "opens", "last", "merged", "rate"])?;
        let rates = [("fixed", ConvertedRate::Fixed), ("factored", ConvertedRate::Factored)];
        let rate = notes.optional("rate").map(|node| node.choice(&rates)).transpose()?;
        let parameter = entry.optional("parameter").map(|node| node.whole(0..=u32::MAX.into())).transpose()?;
        Ok(Self {
            opens: notes.optional("opens").map(|node| conversion(node, job).map(Box::new)).transpose()?,
            is_last: flag(&notes, "last")?,
            is_merged: flag(&notes, "merged")?,
            rate: rate.map(|rate| (rate, parameter.map(|index| index as u32))),
        })
    }
}

/// A list of gates, and the rotations and channels that were read from it.
type Gates<'a> = (Node<'a>, &'a [Gate]);

/// The entries that open and end the job's own circuit. If that is repeated, all but one copy count as steps.
fn ends(job: &PauliJob, marks: &[Marks]) -> (Option<usize>, Option<usize>) {
    let opens = |marks: &Marks| marks.opens.is_some() && marks.opens == job.additions.conversion;
    let earliest = marks.iter().position(opens).unwrap_or(0);
    (marks.iter().rposition(opens), (earliest..marks.len()).find(|&place| marks[place].is_last))
}

/// For a list that takes the place of the job's gates. Without the ends of the job's circuit, all count as steps.
pub fn check_gates(job: &PauliJob, gates: Gates<'_>) -> Result<(), JobError> {
    let marks = Marks::of_all(gates.0, job)?;
    let (first, last) = ends(job, &marks);
    check_joined(job, gates, &marks, first.unwrap_or(marks.len()), last.map_or(0, |last| last + 1))
}

pub fn check_step(job: &PauliJob, gates: Gates<'_>, at: Side) -> Result<(), JobError> {
    let marks = Marks::of_all(gates.0, job)?;
    let place = if at == Side::Start { marks.len() } else { 0 };
    check_joined(job, gates, &marks, place, place)
}

/// The entries before `start` are a step at the circuit's start, and those from `end` on are one at its end.
fn check_joined(
    job: &PauliJob,
    (list, gates): Gates<'_>,
    marks: &[Marks],
    start: usize,
    end: usize,
) -> Result<(), JobError> {
    let conversion = job.additions.conversion.as_deref();
    let is_factored = |marks: &Marks| matches!(marks.rate, Some((ConvertedRate::Factored, _)));
    if conversion.is_none() && !marks.iter().any(is_factored) {
        return Ok(());
    }
    let angle = |gate: &Gate| if let Angle::Parameter { index, .. } = gate.angle { Some(index) } else { None };
    let (angles, mut places): (HashSet<_>, _) = (job.gates.iter().chain(gates).filter_map(angle).collect(), 0..);
    let checked = list.list(limits::LAYERS, |node| {
        let place = places.next().unwrap_or_default();
        match (marks[place].rate, conversion) {
            (Some((rate, parameter)), Some(conversion)) => conversion.check_rate(rate, parameter),
            (Some((ConvertedRate::Factored, Some(index))), None) if angles.contains(&index) => Err(STRAY_FACTOR.into()),
            _ => Ok(()),
        }
        .map_err(|cause| node.error(cause))?;
        for (side, lies_there) in [(Side::Start, place < start), (Side::End, place >= end)] {
            if let Some(conversion) = conversion.filter(|conversion| lies_there && conversion.guards(side)) {
                conversion.check(side, &touched(node, job)?, "a step").map_err(|cause| node.error(cause))?;
            }
        }
        Ok(())
    });
    checked.map(drop)
}

/// The qubits of a gate or a term. For a Majorana string, its modes.
fn touched(node: Node<'_>, job: &PauliJob) -> Result<Vec<u32>, JobError> {
    let entry = node.object()?;
    let numbers = |list: Node<'_>| list.list(2 * limits::QUBITS, |node| Ok(node.whole(0..=u32::MAX.into())? as u32));
    if let Some(block) = entry.optional("block") {
        touched_by_all(block, job)
    } else if let Some(indices) = entry.optional("majorana") {
        Ok(numbers(indices)?.iter().map(|index| index / 2).collect())
    } else if let Some(text) = entry.optional("pauli").or(entry.optional("noise")) {
        Ok(string(text, job.qubits)?.iter().map(|factor| factor.qubit).collect())
    } else {
        numbers(entry.required("qubits")?)
    }
}

fn touched_by_all(list: Node<'_>, job: &PauliJob) -> Result<Vec<u32>, JobError> {
    Ok(list.list(limits::LAYERS, |node| touched(node, job))?.concat())
}

/// The fields that act before the circuit, or read what it makes of any state.
fn check_start(object: &Object<'_>, job: &PauliJob, conversion: &Conversion) -> Result<(), JobError> {
    let (additions, readouts) = (&job.additions, &job.additions.readouts);
    let of_field = |name: &'static str, checked: Result<(), String>| {
        checked.or_else(|cause| Err(object.required(name)?.error(cause)))
    };
    let at_start = |name, qubits: &[u32], what| of_field(name, conversion.check(Side::Start, qubits, what));
    let (ones, what) = (&additions.initial_state, "its initial_state");
    at_start("initial_state", ones, what)?;
    of_field("initial_state", check_untouched(&conversion.earlier_resets, Side::Start, ones, what))?;
    if !conversion.guards(Side::Start) {
        return Ok(());
    }
    if let Some(list) = object.optional("preparation") {
        at_start("preparation", &touched_by_all(list, job)?, "its preparation")?;
    }
    if let Some(pool) = object.optional("pool") {
        at_start("pool", &pool.list(limits::PARAMETERS, |terms| touched_by_all(terms, job))?.concat(), "its pool")?;
    }
    for state in &readouts.states {
        // No layout changes a state that is the same on all qubits.
        let is_uniform = state.iter().all(|vector| *vector == state[0]);
        let counts = |qubit: &u32| !is_uniform || conversion.resets.contains_key(qubit);
        let turned = (0..job.qubits).filter(|&qubit| state[qubit as usize] != [0.0, 0.0, 1.0]).filter(counts);
        at_start("states", &turned.collect::<Vec<_>>(), "one of its states")?;
    }
    // These read the whole evolved operator, which any reset changes. Only the weights name no qubits.
    let whole = [
        ("overlaps", !readouts.overlaps.is_empty()),
        ("otocs", !readouts.otocs.is_empty()),
        ("operator", additions.operator.is_some()),
        ("weights", readouts.weights),
    ];
    for (name, _) in whole.into_iter().filter(|(_, is_read)| *is_read) {
        if let Some(place) = conversion.resets.values().next() {
            of_field(name, Err(format!("{place} cannot be expressed, since {name:?} reads the whole operator")))?;
        }
        if name != "weights" {
            of_field(name, conversion.check(Side::Start, &[0], &format!("{name:?}")))?;
        }
    }
    Ok(())
}

fn check_term_values(object: &Object<'_>, job: &PauliJob) -> Result<(), JobError> {
    if job.additions.term_values.is_empty()
        || !Marks::of_all(object.required("observable")?, job)?.iter().any(|term| term.is_merged)
    {
        return Ok(());
    }
    let cause = "the job's terms may not be the observable's own; give term_values=True to hashferry.qiskit.job";
    Err(object.required("term_values")?.error(cause))
}

/// A list of gates that the user has put together needs no check.
fn check_series(object: &Object<'_>, job: &PauliJob) -> Result<(), JobError> {
    let Some(counts) = object.optional("values_of_last") else { return Ok(()) };
    let (mut circuit, mut is_first) = (None, true);
    let kinds = object.required("gates")?.list(limits::LAYERS, |node| {
        let entry = node.object()?;
        if let (true, Some(notes)) = (std::mem::take(&mut is_first), entry.optional(NOTES)) {
            circuit = notes.object()?.optional("instructions").map(instructions).transpose()?;
        }
        let name = |field| entry.optional(field).map(|node| node.string()).transpose();
        Ok(format!("{:?}", (name("pauli")?, name("noise")?, name("gate")?, touched(node, job)?)))
    })?;
    let circuit = circuit.filter(|circuit| circuit.entries() == kinds.len());
    let checked = circuit.map_or(Ok(()), |circuit| circuit.check(&kinds, &job.additions.values_of_last));
    checked.map_err(|cause| counts.error(cause))
}

fn instructions(node: Node<'_>) -> Result<Instructions, JobError> {
    Instructions::parse(&node.string()?).ok_or_else(|| node.error("these are not as a converter writes them"))
}
