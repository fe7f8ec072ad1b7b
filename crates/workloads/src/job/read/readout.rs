//! The fields that say how a `pauli` job is evaluated and what is read from it, and the gates that it gains.

use super::JobError;
use super::node::{Node, Object};
use super::pauli::{Strings, gates, observable, threshold};
use crate::job::{Cut, Method, Operator, PauliJob, Step, limits};

/// Adds them to a job that has all others.
pub fn read(object: &Object<'_>, strings: &mut Strings, job: &mut PauliJob) -> Result<(), JobError> {
    let flag = |name| object.optional(name).map(|node| node.flag()).transpose();
    job.additions.method = match (flag("gradient")?, flag("check")?) {
        (Some(false), Some(true)) => {
            return Err(object.required("check")?.error("a job with no gradient replays nothing that could drift"));
        }
        (Some(false), _) => Method::Afresh,
        (_, Some(true)) => Method::Checked,
        _ => Method::Replayed,
    };
    let [cuts, pool, files] = ["values_of_last", "pool", "operator"].map(|name| object.optional(name));
    if let (Some(node), Method::Replayed | Method::Checked) = (cuts.or(pool).or(files), job.additions.method) {
        return Err(node.error("only a job with \"gradient\": false takes this field"));
    }
    let room = limits::PARAMETERS.min(limits::GRADIENT_ENTRIES / 2 / job.points().count() as u64);
    if let Some(list) = cuts {
        let counts =
            list.list(room, |node| node.whole(0..=(job.gates.len() + job.additions.cliffords.len()) as u64))?;
        if !counts.is_sorted() {
            return Err(list.error("the numbers of gates must rise"));
        }
        job.additions.cuts = cuts_before_last(job, &counts);
    }
    if let Some(list) = pool {
        job.additions.pool = list.list(room, |candidate| observable(candidate, strings))?;
        let strings: usize = job.additions.pool.iter().map(Vec::len).sum();
        if strings as u64 * u64::from(job.qubits.max(32)) > limits::POOL_QUBITS {
            let most = limits::POOL_QUBITS;
            return Err(list.error(format!("the pool's strings times the job's qubits come to more than {most}")));
        }
    }
    if let Some(node) = files {
        if !job.evaluate_at.is_empty() {
            return Err(node.error("the operator is that of one point, so the job takes no \"evaluate_at\""));
        }
        let fields = node.object()?.only(&["folder", "above"])?;
        let (folder, above) = (fields.required("folder")?, fields.optional("above").map_or(Ok(0.0), threshold)?);
        let name = Some(folder.string()?).filter(|name| !name.is_empty());
        job.additions.operator =
            Some(Operator { folder: name.ok_or_else(|| folder.error("the name is empty"))?, above });
    }
    Ok(())
}

/// Where the last so many entries of `gates` start.
fn cuts_before_last(job: &PauliJob, counts: &[u64]) -> Vec<Cut> {
    let places: Vec<usize> =
        job.additions.cliffords.iter().zip(0..).map(|(gate, earlier)| gate.after + earlier).collect();
    let cut = |&count: &u64| {
        let first = job.gates.len() + places.len() - count as usize;
        let cliffords = places.partition_point(|&place| place < first);
        Cut { rotations: first - cliffords, cliffords }
    };
    counts.iter().map(cut).collect()
}

/// Refuses a pool or `values_of_last` that the start of the circuit would make wrong, and notes whether growth would be.
pub fn check_start(object: &Object<'_>, job: &mut PauliJob) -> Result<(), JobError> {
    // A job that names its preparation, even an empty one, leaves no doubt.
    if job.additions.method == Method::Afresh && object.optional("preparation").is_none() {
        job.additions.seeming_preparation = job.seeming_preparation();
    }
    if let Some(node) = object.optional("values_of_last") {
        if let Some(place) = job.additions.seeming_preparation
            && let Some(cut) = job.additions.cuts.iter().rfind(|cut| cut.place() > place)
        {
            if !job.repeats(place, cut.place()) {
                return Err(misplaced_preparation(node, place, "these values would leave it out"));
            }
            job.additions.seeming_preparation = None;
        }
        check_cuts(node, job)?;
    }
    match job.additions.seeming_preparation.filter(|_| !job.additions.pool.is_empty()) {
        Some(place) => Err(misplaced_preparation(object.required("pool")?, place, "the pool would go before it")),
        None => Ok(()),
    }
}

fn misplaced_preparation(node: Node<'_>, place: usize, trouble: &str) -> JobError {
    node.error(format!(
        "gates[{place}] seems to prepare the state, and {trouble}. Move the gates that make the state to \
         \"preparation\", or give \"preparation\": [] if there are none"
    ))
}

fn check_cuts(node: Node<'_>, job: &PauliJob) -> Result<(), JobError> {
    let Some(cut) = job.cut_within_cliffords() else { return Ok(()) };
    let count = job.gates.len() + job.additions.cliffords.len() - cut.place();
    Err(node.error(format!(
        "the last {count} gates have no value of their own: the Clifford gates before them do not cancel"
    )))
}

/// The gates of `{"grow": [...]}`.
pub fn step(job: &PauliJob, root: Node<'_>) -> Result<Step, JobError> {
    let object = root.object()?.only(&["grow"])?;
    let list = object.required("grow")?;
    if !job.can_grow() {
        let most = limits::GROWING_QUBITS;
        return Err(list.error(format!("only a job with \"gradient\": false and at most {most} qubits can grow")));
    }
    let (gates, cliffords) = gates(list, &mut Strings::new(job.qubits), job.parameters.len())?;
    if gates.iter().any(|gate| !gate.angle.at(&job.parameters).is_finite()) {
        return Err(list.error("a parameter times its gate's scale overflows a 64-bit float"));
    }
    let step = Step { gates, cliffords };
    if let Some(place) = job.preparation_after(&step) {
        return Err(misplaced_preparation(list, place, "these gates would go before it"));
    }
    if !job.additions.cuts.is_empty() && !step.cliffords_cancel() {
        return Err(list.error("these Clifford gates do not cancel, which would leave no \"values_of_last\""));
    }
    Ok(step)
}
