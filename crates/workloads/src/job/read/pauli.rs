//! The fields of a `pauli` job.

use std::collections::{HashMap, HashSet};
use std::num::NonZero;

use super::JobError;
use super::blocks::{self, Blocks};
use super::converted::{self, NOTES};
use super::node::{Node, Object, shorten};
use crate::job::string::Phased;
use crate::job::{
    Additions, Angle, Axis, CLIFFORDS, Clifford, ErrorFields, Factor, Gate, Method, PauliJob, PauliString, Query,
    Rebuild, Term, limits, scaled,
};

/// A new field that names qubits, or reads the operator, needs a check in [`converted`].
const FIELDS: &[&str] = &[
    "kind",
    "qubits",
    "observable",
    "gates",
    "parameters",
    "max_weight",
    "min_coefficient",
    "evaluate_at",
    "initial_state",
    "max_length",
    "gradient",
    "check",
    "values_of_last",
    "pool",
    "operator",
    "slope_floor",
    "preparation",
    "absorb",
    "errors",
    "error_terms",
    "estimate",
    "overlaps",
    "otocs",
    "states",
    "weights",
    "term_values",
    "max_terms",
    "takes_gates",
    NOTES,
];

/// All but its notes, which [`converted::read`] adds.
pub fn job(object: Object<'_>, has_room: fn() -> bool) -> Result<PauliJob, JobError> {
    let object = object.only(FIELDS)?;
    let qubits = object.required("qubits")?.whole(1..=limits::QUBITS)? as u32;
    let mut strings = Strings { has_room, ..Strings::new(qubits) };
    let observable = observable(object.required("observable")?, &mut strings)?;
    let parameters = object.optional("parameters");
    let count = parameters.map_or(Ok(0), |list| list.list(limits::PARAMETERS, |_| Ok(())).map(|all| all.len()))?;
    let (gates, cliffords, blocks) = gates(object.required("gates")?, &mut strings, count)?;
    let scales = largest_scales(&gates, count);
    let further_points = limits::EVALUATIONS.min(limits::GRADIENT_ENTRIES / count.max(1) as u64) - 1;
    let cut_off = |name| object.optional(name).map(|node| Ok(node.whole(0..=u32::MAX.into())? as u32)).transpose();
    let (max_weight, max_length) = (cut_off("max_weight")?, cut_off("max_length")?);
    if let (Some(_), Some(node)) = (max_weight, object.optional("max_length")) {
        return Err(node.error("a job takes \"max_weight\" or \"max_length\", not both"));
    }
    let ones = object.optional("initial_state");
    let mut initial_state = ones.map_or(Ok(Vec::new()), |list| distinct_qubits(list, qubits))?;
    initial_state.sort_unstable();
    let preparation =
        object.optional("preparation").map_or(Ok(Vec::new()), |list| preparation(list, &mut strings, count))?;
    let mut job = PauliJob {
        qubits,
        observable,
        gates,
        parameters: parameters.map_or(Ok(Vec::new()), |node| point(node, &scales))?,
        max_weight,
        min_coefficient: object.optional("min_coefficient").map(threshold).transpose()?,
        evaluate_at: object
            .optional("evaluate_at")
            .map_or(Ok(Vec::new()), |list| list.list(further_points, |node| point(node, &scales)))?,
        additions: Additions { cliffords, initial_state, max_length, preparation, ..Additions::default() },
    };
    job.additions.blocks = blocks.for_job(&job);
    super::readout::read(&object, &mut strings, &blocks, &mut job)?;
    job.additions.term_values = term_values(&object, &mut strings, &job)?;
    object.optional("absorb").map_or(Ok(()), |node| absorb(node, &mut job))?;
    if job.additions != Additions::default() {
        check_size(object.required("gates")?, &job)?;
    }
    super::readout::check_start(&object, &mut job)?;
    if let Some(node) = object.optional("slope_floor") {
        job.additions.slope_floor = slope_floor(node, job.additions.method)?;
    }
    job.additions.readouts = super::sums::read(&object, &mut strings, &job)?;
    job.additions.errors = error_fields(&object, job.additions.method)?;
    if let Some(node) = object.optional("max_terms") {
        job.additions.max_terms = NonZero::new(node.whole(1..=limits::PAULI_TERMS)?);
        if job.additions.method != Method::Afresh {
            return Err(node.error("only a job with \"gradient\": false takes this field; with a gradient, use --fit"));
        }
        check_terms(node, &job)?;
    }
    if let Some(node) = object.optional("takes_gates") {
        job.additions.takes_gates = node.flag()?;
        let (most, is_afresh) = (limits::GROWING_QUBITS, job.additions.method == Method::Afresh);
        if job.additions.takes_gates && (is_afresh || u64::from(qubits) > most) {
            return Err(node.error(format!("only a job with a gradient and at most {most} qubits takes this field")));
        }
    }
    Ok(job)
}

pub fn check_terms(node: Node<'_>, job: &PauliJob) -> Result<(), JobError> {
    match (job.observable.len() as u64, job.additions.max_terms) {
        (count, Some(most)) if count > most.get() => {
            Err(node.error(format!("the observable has {count} terms, but \"max_terms\" is {most}")))
        }
        _ => Ok(()),
    }
}

fn term_values(object: &Object<'_>, strings: &mut Strings, job: &PauliJob) -> Result<Vec<Term>, JobError> {
    let Some(field) = object.optional("term_values") else { return Ok(Vec::new()) };
    if !field.flag()? {
        return Ok(Vec::new());
    }
    if job.additions.method == Method::Afresh {
        return Err(field.error("the terms' values come with the gradient, so the job cannot have \"gradient\": false"));
    }
    let entries = object.required("observable")?.list(limits::OBSERVABLE_ENTRIES, |node| {
        strings.read(node, &node.object()?).map(|read| Term { coefficient: read.sign(), pauli: read.string })
    })?;
    let most = limits::GRADIENT_ENTRIES;
    if (entries.len() + job.parameters.len()) as u64 * job.points().count() as u64 > most {
        return Err(field.error(format!("over all points, the terms' values and the slopes come to more than {most}")));
    }
    Ok(entries)
}

fn error_fields(object: &Object<'_>, method: Method) -> Result<ErrorFields, JobError> {
    let are_wanted = object.optional("errors").map_or(Ok(true), |node| node.flag())?;
    let terms = object.optional("error_terms").map(|node| match method {
        Method::Afresh => Err(node.error("a job with \"gradient\": false makes no probe for its errors; leave it out")),
        _ => node.whole(1..=limits::TERMS),
    });
    let are_estimated = object.optional("estimate").map(|node| match node.flag()? {
        true if !are_wanted => {
            Err(node.error("an estimate needs the errors, so the job cannot have \"errors\": false"))
        }
        flag => Ok(flag),
    });
    Ok(ErrorFields { are_wanted, terms: terms.transpose()?, are_estimated: are_estimated.unwrap_or(Ok(false))? })
}

/// `{"evaluate": [...], "errors": false}`.
pub fn query(job: &PauliJob, root: Node<'_>) -> Result<Query, JobError> {
    let object = root.object()?.only(&["evaluate", "errors"])?;
    let point = point(object.required("evaluate")?, &largest_scales(&job.gates, job.parameters.len()))?;
    let has_errors = job.additions.errors.are_wanted;
    match object.optional("errors").map_or(Ok(has_errors), |node| node.flag())? {
        true if !has_errors => Err(object.required("errors")?.error("the job itself has \"errors\": false")),
        wants_errors => Ok(Query { point, wants_errors }),
    }
}

/// `job` is the one of the file, whatever gates earlier lines have had.
pub fn rebuild(job: &PauliJob, root: Node<'_>) -> Result<Option<Rebuild>, JobError> {
    let object = root.object()?;
    let Some(list) = object.optional("build") else { return Ok(None) };
    let object = object.only(&["build", "slope_floor", "gates", "absorb"])?;
    if let (Some(node), None) = (object.optional("absorb"), object.optional("gates")) {
        return Err(node.error("this goes only with \"gates\"; the job's own gates keep its own setting"));
    }
    let with_gates =
        object.optional("gates").map(|gates| with_gates(job, gates, object.optional("absorb"))).transpose()?;
    let point = point(list, &largest_scales(&with_gates.as_ref().unwrap_or(job).gates, job.parameters.len()))?;
    let floor = object.optional("slope_floor").map(|node| slope_floor(node, job.additions.method));
    Ok(Some(Rebuild { point, slope_floor: floor.transpose()?.flatten(), with_gates: with_gates.map(Box::new) }))
}

fn with_gates(job: &PauliJob, list: Node<'_>, absorbs: Option<Node<'_>>) -> Result<PauliJob, JobError> {
    if !job.additions.takes_gates {
        return Err(list.error("only a job with \"takes_gates\": true can be built with other gates"));
    }
    let (gates, cliffords, blocks) = gates(list, &mut Strings::new(job.qubits), job.parameters.len())?;
    converted::check_gates(job, (list, &gates))?;
    let additions = Additions { cliffords, blocks: blocks.for_job(job), ..job.additions.clone() };
    let (observable, parameters) = (job.observable.clone(), job.parameters.clone());
    let mut other = PauliJob { observable, gates, parameters, evaluate_at: Vec::new(), additions, ..*job };
    absorbs.map_or(Ok(()), |node| absorb(node, &mut other))?;
    check_size(list, &other).map(|()| other)
}

/// A floor of 0 asks for nothing, so every job takes it.
fn slope_floor(node: Node<'_>, method: Method) -> Result<Option<f64>, JobError> {
    match (node.number()?, method) {
        (floor, _) if floor < 0.0 => Err(node.error("cannot be negative; with 0, no pair is added for a slope")),
        (0.0, Method::Afresh) => Ok(None),
        (_, Method::Afresh) => {
            Err(node.error("a job with \"gradient\": false makes no pairs for slopes; leave it out"))
        }
        (floor, _) => Ok(Some(floor.abs())),
    }
}

/// Absorbed rotations would change what a limit on strings counts. A propagation afresh gains nothing from them, since
/// it keeps no emptied terms, and it could no longer go on from step to step.
fn absorb(node: Node<'_>, job: &mut PauliJob) -> Result<(), JobError> {
    if !node.flag()? || job.limits_strings() || job.additions.method == Method::Afresh {
        return Ok(());
    }
    job.write_quarter_turns_as_cliffords().ok_or_else(|| too_many_cliffords(node))
}

fn preparation(list: Node<'_>, strings: &mut Strings, parameters: usize) -> Result<Vec<Clifford>, JobError> {
    let mut cliffords = Vec::new();
    list.list(limits::LAYERS, |node| {
        if node.object()?.optional("noise").is_some() {
            return Err(node.error("a preparation takes only Clifford gates; put its noise first among the \"gates\""));
        }
        let (entry, mut rotations) = (node.object()?, Vec::new());
        match is_rotation(&entry) {
            _ if entry.optional("block").is_some() => rotations = blocks::rotations(entry, strings, parameters)?,
            true => rotations.push(gate(node, strings, parameters)?),
            false => cliffords.push(clifford(node, strings.qubits, 0)?),
        }
        for rotation in rotations {
            cliffords.extend(rotation.as_cliffords(0).ok_or_else(|| {
                node.error("a preparation takes only Clifford gates, and this angle is no exact multiple of π/2")
            })?);
            if cliffords.len() as u64 > limits::LAYERS {
                break;
            }
        }
        match cliffords.len() as u64 > limits::LAYERS {
            true => Err(too_many_cliffords(node)),
            false => Ok(()),
        }
    })?;
    Ok(cliffords)
}

fn too_many_cliffords(node: Node<'_>) -> JobError {
    node.error(format!("that makes more than the limit of {} Clifford gates", limits::LAYERS))
}

fn is_rotation(entry: &Object<'_>) -> bool {
    let has = |name| entry.optional(name).is_some();
    !has("gate") && (has("pauli") || has("majorana") || !has("qubits"))
}

pub fn gates(
    list: Node<'_>,
    strings: &mut Strings,
    parameters: usize,
) -> Result<(Vec<Gate>, Vec<Clifford>, Blocks), JobError> {
    let (mut gates, mut cliffords, mut blocks, mut place) = (Vec::new(), Vec::new(), Blocks::default(), 0);
    list.list(limits::LAYERS, |node| {
        let entry = node.object()?;
        match is_rotation(&entry) {
            _ if entry.optional("block").is_some() => {
                let first = gates.len();
                gates.extend(blocks::rotations(entry, strings, parameters)?);
                blocks.0.push((place, first..gates.len()));
            }
            _ if entry.optional("noise").is_some() => gates.push(channel(node, entry, strings.qubits, parameters)?),
            true => gates.push(gate(node, strings, parameters)?),
            false => cliffords.push(clifford(node, strings.qubits, gates.len())?),
        }
        place += 1;
        Ok(())
    })?;
    Ok((gates, cliffords, blocks))
}

pub fn check_size(node: Node<'_>, job: &PauliJob) -> Result<(), JobError> {
    job.absorbed().map(drop).ok_or_else(|| too_many_factors(node))
}

fn too_many_factors(node: Node<'_>) -> JobError {
    node.error(format!("written out, the job's strings come to more than the limit of {} factors", limits::FACTORS))
}

fn distinct_qubits(list: Node<'_>, qubits: u32) -> Result<Vec<u32>, JobError> {
    let mut seen = HashSet::new();
    list.list(limits::QUBITS, |node| match node.whole(0..=u64::from(qubits) - 1)? as u32 {
        qubit if seen.insert(qubit) => Ok(qubit),
        qubit => Err(node.error(format!("qubit {qubit} is named twice"))),
    })
}

fn clifford(node: Node<'_>, qubits: u32, after: usize) -> Result<Clifford, JobError> {
    let gate = node.object()?;
    let Some(name) = gate.optional("gate") else {
        return Err(node.error("the field \"gate\" is missing: it names the Clifford gate on these \"qubits\""));
    };
    let (name, rules) = name.choice(&CLIFFORDS.map(|known| (known.0, known))).map_err(|error| {
        let hint = "a rotation is written like {\"pauli\": \"Z0 Z1\", \"angle\": 0.3}";
        JobError { cause: format!("{}; {hint}", error.cause), ..error }
    })?;
    let gate = gate.only(&["gate", "qubits", NOTES])?;
    let list = gate.required("qubits")?;
    let (qubits, wanted) = (distinct_qubits(list, qubits)?, rules.len() / 2);
    if qubits.len() != wanted {
        return Err(list.error(format!("the list has length {}, but {name:?} takes {wanted}", qubits.len())));
    }
    Ok(Clifford { after, name: name.into(), qubits })
}

/// Reads strings in either spelling.
pub struct Strings {
    qubits: u32,
    /// The factors that Majorana strings may still come to.
    room: u64,
    has_room: fn() -> bool,
    /// About what has been read since that was last asked.
    unchecked_bytes: usize,
}

impl Strings {
    pub fn new(qubits: u32) -> Self {
        Self { qubits, room: limits::FACTORS, has_room: || true, unchecked_bytes: 0 }
    }

    pub fn read(&mut self, node: Node<'_>, entry: &Object<'_>) -> Result<Phased, JobError> {
        let mut read = self.spell_out(node, entry)?;
        read.string.shrink_to_fit();
        self.unchecked_bytes += size_of_val(&read.string[..]) + 2 * size_of::<Gate>();
        if self.unchecked_bytes > limits::BYTES_BETWEEN_LOOKS {
            self.unchecked_bytes = 0;
            if !(self.has_room)() {
                return Err(node.error(super::NO_ROOM));
            }
        }
        Ok(read)
    }

    fn spell_out(&mut self, node: Node<'_>, entry: &Object<'_>) -> Result<Phased, JobError> {
        let Some(list) = entry.optional("majorana") else {
            return Ok(Phased { string: string(entry.required("pauli")?, self.qubits)?, power: 0 });
        };
        if entry.optional("pauli").is_some() {
            return Err(node.error("a string is given by \"pauli\" or by \"majorana\", not both"));
        }
        let count = 2 * u64::from(self.qubits);
        let indices = list.list(count, |node| Ok(node.whole(0..=count - 1)? as u32))?;
        if !indices.is_sorted_by(|a, b| a < b) {
            return Err(list.error("the indices must rise, since their order sets the sign"));
        }
        let product = Phased::of_majoranas(&indices);
        self.room = self.room.checked_sub(product.string.len() as u64).ok_or_else(|| too_many_factors(list))?;
        Ok(product)
    }
}

pub fn threshold(node: Node<'_>) -> Result<f64, JobError> {
    match node.number()? {
        least if least < 0.0 => Err(node.error("cannot be negative; leave it out to keep all")),
        least => Ok(least),
    }
}

pub fn observable(list: Node<'_>, strings: &mut Strings) -> Result<Vec<Term>, JobError> {
    let (mut terms, mut places) = (Vec::new(), HashMap::new());
    list.list(limits::OBSERVABLE_ENTRIES, |node| {
        let entry = node.object()?.only(&["pauli", "coefficient", "majorana", NOTES])?;
        let read = strings.read(node, &entry)?;
        let sign = read.sign();
        let place = *places.entry(read.string).or_insert_with(|| {
            terms.push(Term { pauli: Vec::new(), coefficient: 0.0 });
            terms.len() - 1
        });
        let coefficient = entry.required("coefficient")?;
        terms[place].coefficient += sign * coefficient.number()?;
        if !terms[place].coefficient.is_finite() {
            return Err(coefficient.error("the coefficients of this string add up to more than a 64-bit float holds"));
        }
        Ok(())
    })?;
    places.into_iter().for_each(|(pauli, place)| terms[place].pauli = pauli);
    Ok(terms)
}

pub fn gate(node: Node<'_>, strings: &mut Strings, parameters: usize) -> Result<Gate, JobError> {
    let gate =
        node.object()?.only(&["pauli", "angle", "parameter", "scale", "majorana", "gate", "noise", "block", NOTES])?;
    let read = strings.read(node, &gate)?;
    let angle = match (gate.optional("angle"), gate.optional("parameter"), gate.optional("scale")) {
        (Some(_), Some(_), _) => return Err(node.error("a gate takes \"angle\" or \"parameter\", not both")),
        (None, None, _) => return Err(node.error("a gate needs \"angle\" or \"parameter\", and has neither")),
        (Some(_), None, Some(scale)) => return Err(scale.error("only a \"parameter\" is scaled, not an \"angle\"")),
        (Some(angle), None, None) => Angle::Fixed(angle.number()?),
        (None, Some(parameter), scale) => {
            let (index, scale) = scaled_parameter(parameter, scale, parameters)?;
            Angle::Parameter { index, scale }
        }
    };
    Ok(Gate { angle: scaled(angle, read.sign()), pauli: read.string })
}

fn channel(node: Node<'_>, entry: Object<'_>, qubits: u32, parameters: usize) -> Result<Gate, JobError> {
    let entry = entry.only(&["noise", "rate", "parameter", "scale", NOTES])?;
    let pauli = string(entry.required("noise")?, qubits)?;
    let angle = match (entry.optional("rate"), entry.optional("parameter"), entry.optional("scale")) {
        (Some(_), Some(_), _) => return Err(node.error("noise takes \"rate\" or \"parameter\", not both")),
        (None, None, _) => return Err(node.error("noise needs \"rate\" or \"parameter\", and has neither")),
        (Some(_), None, Some(scale)) => return Err(scale.error("only a \"parameter\" is scaled, not a \"rate\"")),
        (Some(rate), None, None) => match rate.number()? {
            number if Angle::turn_of_rate(number).1.is_finite() => Angle::Rate(number),
            _ => return Err(rate.error("exp(-2 rate) overflows a 64-bit float")),
        },
        (None, Some(parameter), scale) => {
            let (index, scale) = scaled_parameter(parameter, scale, parameters)?;
            Angle::RateParameter { index, scale }
        }
    };
    Ok(Gate { pauli, angle })
}

fn scaled_parameter(parameter: Node<'_>, scale: Option<Node<'_>>, count: usize) -> Result<(u32, f64), JobError> {
    let index = parameter.whole(0..=u32::MAX.into())? as u32;
    if index as usize >= count {
        let cause = format!("parameter {index} is out of range: \"parameters\" has {count}, counted from 0");
        return Err(parameter.error(cause));
    }
    Ok((index, scale.map_or(Ok(1.0), |node| node.number())?))
}

/// For each parameter, the most by which any gate multiplies it.
pub fn largest_scales(gates: &[Gate], parameters: usize) -> Vec<f64> {
    let mut largest = vec![0.0; parameters];
    for gate in gates {
        if let Some((index, scale)) = gate.angle.parameter() {
            largest[index as usize] = scale.abs().max(largest[index as usize]);
        }
    }
    largest
}

pub fn point(list: Node<'_>, largest_scales: &[f64]) -> Result<Vec<f64>, JobError> {
    let point = list.list(limits::PARAMETERS, |node| node.number())?;
    if point.len() != largest_scales.len() {
        let (length, wanted) = (point.len(), largest_scales.len());
        return Err(list.error(format!("the point has length {length}, but \"parameters\" has length {wanted}")));
    }
    match point.iter().zip(largest_scales).position(|(value, scale)| !(value * scale).is_finite()) {
        Some(index) => Err(list.error(format!("parameter {index} times its gate's scale overflows a 64-bit float"))),
        None => Ok(point),
    }
}

pub fn string(node: Node<'_>, qubits: u32) -> Result<PauliString, JobError> {
    let text = node.string()?;
    let words = text.split_whitespace().filter(|word| !word.eq_ignore_ascii_case("I"));
    let mut factors =
        words.map(|word| factor(word, qubits)).collect::<Result<Vec<_>, _>>().map_err(|e| node.error(e))?;
    factors.sort_unstable_by_key(|&(qubit, _)| qubit);
    if let Some(pair) = factors.windows(2).find(|pair| pair[0].0 == pair[1].0) {
        return Err(node.error(format!("qubit {} is named twice", pair[0].0)));
    }
    Ok(factors.into_iter().filter_map(|(qubit, axis)| Some(Factor { qubit, axis: axis? })).collect())
}

/// The axis is `None` for a factor such as `I3`.
fn factor(word: &str, qubits: u32) -> Result<(u32, Option<Axis>), String> {
    let malformed = || {
        let word = shorten(word);
        format!("{word:?} is not X, Y, Z or I followed by a qubit's number; write a string like \"X0 Z12\"")
    };
    let (letter, digits) = word.split_at_checked(1).ok_or_else(malformed)?;
    let axis = match letter {
        "X" | "x" => Some(Axis::X),
        "Y" | "y" => Some(Axis::Y),
        "Z" | "z" => Some(Axis::Z),
        "I" | "i" => None,
        _ => return Err(malformed()),
    };
    if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(malformed());
    }
    match digits.parse() {
        Ok(qubit) if qubit < qubits => Ok((qubit, axis)),
        _ => Err(format!("qubit {} is out of range: the job has qubits 0 to {}", shorten(digits), qubits - 1)),
    }
}
