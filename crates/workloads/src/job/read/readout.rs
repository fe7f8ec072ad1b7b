//! The fields that say how a `pauli` job is evaluated and what is read from it, and the gates that it gains.

use super::JobError;
use super::blocks::Blocks;
use super::node::{Node, Object};
use super::pauli::{Strings, gates, observable, threshold};
use crate::job::{CHOICE_OF_SIDES, Cut, Method, Operator, PauliJob, Side, Step, limits};

/// Adds them to a job that has all others.
pub fn read(object: &Object<'_>, strings: &mut Strings, blocks: &Blocks, job: &mut PauliJob) -> Result<(), JobError> {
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
        let starts = blocks.starts(job.gates.len() + job.additions.cliffords.len());
        let entries = starts.len() - 1;
        let counts = list.list(room, |node| node.whole(0..=entries as u64))?;
        if !counts.is_sorted() {
            return Err(list.error("the numbers of gates must rise"));
        }
        job.additions.cuts = cuts_after(job, counts.iter().map(|&count| starts[entries - count as usize]));
        job.additions.values_of_last = counts;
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

/// The places that so many gates of either kind come before.
fn cuts_after(job: &PauliJob, counts: impl Iterator<Item = usize>) -> Vec<Cut> {
    let places: Vec<usize> =
        job.additions.cliffords.iter().zip(0..).map(|(gate, earlier)| gate.after + earlier).collect();
    let cut = |first: usize| {
        let cliffords = places.partition_point(|&place| place < first);
        Cut { rotations: first - cliffords, cliffords }
    };
    counts.map(cut).collect()
}

/// Refuses a pool or `values_of_last` that depends on a preparation which the job does not name, and notes what may grow.
pub fn check_start(object: &Object<'_>, job: &mut PauliJob) -> Result<(), JobError> {
    let is_in_doubt = job.additions.method == Method::Afresh && object.optional("preparation").is_none();
    if is_in_doubt {
        job.additions.doubtful_start.add(&job.gates, &job.additions.cliffords);
    }
    if let Some(node) = object.optional("values_of_last") {
        if is_in_doubt && job.additions.cuts.iter().any(|cut| cut.place() > 0) {
            return Err(unnamed_preparation(node, "these values leave out the first \"gates\""));
        }
        check_cuts(node, job)?;
    }
    if job.additions.pool.iter().flatten().all(|term| job.additions.doubtful_start.lets_pass(&term.pauli)) {
        return Ok(());
    }
    Err(unnamed_preparation(object.required("pool")?, "the pool goes before all \"gates\""))
}

fn unnamed_preparation(node: Node<'_>, trouble: &str) -> JobError {
    node.error(format!(
        "{trouble}, and the job does not say whether some of those make the state. Move any that do to the job's \
         \"preparation\", which takes Clifford gates, or give it \"preparation\": [] if none does"
    ))
}

fn check_cuts(node: Node<'_>, job: &PauliJob) -> Result<(), JobError> {
    let Some(cut) = job.cut_within_cliffords() else { return Ok(()) };
    let count = job.additions.values_of_last[job.additions.cuts.iter().take_while(|&&other| other != cut).count()];
    Err(node.error(format!(
        "the last {count} gates have no value of their own: the Clifford gates before them do not cancel"
    )))
}

/// The gates of `{"grow": [...]}`, and where they go.
pub fn step(job: &PauliJob, root: Node<'_>) -> Result<Step, JobError> {
    let object = root.object()?.only(&["grow", "at"])?;
    let list = object.required("grow")?;
    if !job.can_grow() {
        let most = limits::GROWING_QUBITS;
        return Err(list.error(format!("only a job with \"gradient\": false and at most {most} qubits can grow")));
    }
    let (gates, cliffords, blocks) = gates(list, &mut Strings::new(job.qubits), job.parameters.len())?;
    if gates.iter().any(|gate| !gate.angle.at(&job.parameters).is_finite()) {
        return Err(list.error("a parameter times its gate's scale overflows a 64-bit float"));
    }
    let at =
        object.optional("at").map(|node| node.choice(&[("start", Side::Start), ("end", Side::End)])).transpose()?;
    let step = Step { gates, cliffords, at, blocks: blocks.for_job(job) };
    super::converted::check_step(job, (list, &step.gates), step.side())?;
    if at.is_none() && !job.additions.doubtful_start.lets_step_pass(&step) {
        let error = unnamed_preparation(list, "a step goes before all \"gates\"");
        return Err(JobError { cause: format!("{}. Or say where it goes. {CHOICE_OF_SIDES}", error.cause), ..error });
    }
    if !job.additions.cuts.is_empty() && at == Some(Side::End) {
        return Err(object
            .required("at")?
            .error("after a step at the end, \"values_of_last\" would not be of the last gates"));
    }
    if !job.additions.cuts.is_empty() && !step.cliffords_cancel() {
        return Err(list.error("these Clifford gates do not cancel, which would leave no \"values_of_last\""));
    }
    Ok(step)
}
