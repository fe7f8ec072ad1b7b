//! A line that asks a job with no gradient for the value of another observable, after another circuit.

use super::node::Node;
use super::pauli::{Strings, check_size, check_terms, gates, largest_scales, observable, point};
use super::{JobError, text};
use crate::job::{Additions, PauliJob, limits};

impl PauliJob {
    /// Whether a line is meant for [`parse_other`](Self::parse_other).
    pub(crate) fn asks_for_other(bytes: &[u8]) -> bool {
        let root = text(bytes).and_then(Node::root);
        root.is_ok_and(|root| root.object().is_ok_and(|object| object.optional("observable").is_some()))
    }

    /// Reads `{"observable": [...], "gates": [...], "parameters": [...]}`, as a job with this one's state and cut-offs.
    pub(crate) fn parse_other(&self, bytes: &[u8]) -> Result<Self, JobError> {
        let root = Node::root(text(bytes)?)?;
        let object = root.object()?.only(&["observable", "gates", "parameters"])?;
        if !self.can_grow() {
            let most = limits::GROWING_QUBITS;
            return Err(root.error(format!("only a job of at most {most} qubits takes another circuit")));
        }
        let (mut strings, parameters) = (Strings::new(self.qubits), object.optional("parameters"));
        let observable = observable(object.required("observable")?, &mut strings)?;
        let count = parameters.map_or(Ok(0), |list| list.list(limits::PARAMETERS, |_| Ok(())).map(|all| all.len()))?;
        let (gates, cliffords, blocks) = gates(object.required("gates")?, &mut strings, count)?;
        let parameters = parameters.map_or(Ok(Vec::new()), |list| point(list, &largest_scales(&gates, count)))?;
        let additions = Additions {
            cliffords,
            blocks: blocks.for_job(self),
            cuts: Vec::new(),
            pool: Vec::new(),
            ..self.additions.clone()
        };
        let other = Self { observable, gates, parameters, evaluate_at: Vec::new(), additions, ..*self };
        check_terms(object.required("observable")?, &other)?;
        check_size(object.required("gates")?, &other).map(|()| other)
    }
}
