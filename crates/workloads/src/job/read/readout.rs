//! The fields that say how a `pauli` job is evaluated and what is read from it, and the gates that it gains.

use super::JobError;
use super::node::{Node, Object};
use super::pauli::{Strings, check_size, gates, largest_scales, observable, threshold};
use crate::job::{Cut, Method, Operator, PauliJob, limits};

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
        check_cuts(list, job)?;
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

fn check_cuts(node: Node<'_>, job: &PauliJob) -> Result<(), JobError> {
    check_size(node, job)?;
    let Some(cut) = job.cut_within_cliffords() else { return Ok(()) };
    let count = job.gates.len() - cut.rotations + job.additions.cliffords.len() - cut.cliffords;
    Err(node.error(format!(
        "the last {count} gates have no value of their own: the Clifford gates before them do not cancel"
    )))
}

/// The job with the gates of `{"grow": [...]}` before its own.
pub fn grown(job: &PauliJob, root: Node<'_>) -> Result<PauliJob, JobError> {
    let object = root.object()?.only(&["grow"])?;
    let list = object.required("grow")?;
    if !job.can_grow() {
        let most = limits::GROWING_QUBITS;
        return Err(list.error(format!("only a job with \"gradient\": false and at most {most} qubits can grow")));
    }
    let (gates, cliffords) = gates(list, &mut Strings::new(job.qubits), job.parameters.len())?;
    if job.gates.len() + gates.len() > limits::LAYERS as usize - 2 {
        return Err(list.error(format!("the job would pass the limit of {} gates", limits::LAYERS)));
    }
    if largest_scales(&gates, job.parameters.len()).iter().zip(&job.parameters).any(|(a, b)| !(a * b).is_finite()) {
        return Err(list.error("a parameter times its gate's scale overflows a 64-bit float"));
    }
    let mut job = job.clone();
    for cut in &mut job.additions.cuts {
        *cut = Cut { rotations: cut.rotations + gates.len(), cliffords: cut.cliffords + cliffords.len() };
    }
    job.additions.cliffords.iter_mut().for_each(|gate| gate.after += gates.len());
    job.additions.cliffords.splice(..0, cliffords);
    job.gates.splice(..0, gates);
    check_cuts(list, &job).map(|()| job)
}
