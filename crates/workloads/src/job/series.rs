//! Whether the counts of `values_of_last` cut a converted circuit where its author meant them to.

use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};

/// The instructions of a circuit that was converted as a whole.
pub struct Instructions {
    /// Each one's first entry, and then the number of all.
    starts: Vec<usize>,
    /// Each one's qubits.
    wires: Vec<Vec<u32>>,
}

impl Instructions {
    /// Reads words such as `3:0,1`, for three entries that act on qubits 0 and 1.
    pub fn parse(text: &str) -> Option<Self> {
        let (mut starts, mut wires, mut end) = (vec![0], Vec::new(), 0usize);
        for word in text.split_whitespace() {
            let (count, qubits) = word.split_once(':')?;
            end = end.checked_add(count.parse().ok()?)?;
            starts.push(end);
            wires.push(qubits.split_terminator(',').map(|qubit| qubit.parse().ok()).collect::<Option<_>>()?);
        }
        Some(Self { starts, wires })
    }

    pub fn entries(&self) -> usize {
        self.starts[self.wires.len()]
    }

    /// `kinds` has each entry's gate without its angle. Equal steps show that the counts are right, and others pass
    /// unless their gates may have shifted.
    pub fn check(&self, kinds: &[String], counts: &[u64]) -> Result<(), String> {
        let given = || counts.iter().map(|&count| kinds.len() - count as usize);
        let cuts = Vec::from_iter(BTreeSet::from_iter(given().chain([0, kinds.len()])));
        let earliest = given().min().unwrap_or(0);
        for three in cuts.windows(3) {
            let [start, cut, end] = [three[0], three[1], three[2]];
            if !are_alike(&kinds[start..cut], &kinds[cut..end])
                && let Some(doubt) = self.doubt(kinds, [start, cut, end], earliest)
            {
                return Err(format!(
                    "the count {} of values_of_last cuts the circuit into unequal steps, and {doubt}. Convert each step \
                     with hashferry.qiskit.gates, and give the job those, joined, as its \"gates\"",
                    kinds.len() - cut
                ));
            }
        }
        Ok(())
    }

    fn doubt(&self, kinds: &[String], places @ [start, cut, end]: [usize; 3], earliest: usize) -> Option<&'static str> {
        let [first, middle, last] = places.map(|place| self.starts.partition_point(|&start| start < place));
        // A few instructions may be in Qiskit's order by chance, so half of the circuit must be.
        let (all, half) = (self.wires.len(), self.wires.len() / 2);
        let windows = [Some((first, last.max(first + half))), last.checked_sub(half).map(|low| (first.min(low), last))];
        let mut windows = windows.into_iter().flatten().filter(|&(_, high)| high <= all);
        if windows.any(|(low, high)| may_be_reordered(&self.wires[low..high], middle - low)) {
            return Some("`decompose` or `transpile` may have moved gates from one to the next");
        }
        // What precedes a whole series need only end in a like step.
        if start == 0 && 2 * cut > end && are_alike(&kinds[2 * cut - end..cut], &kinds[cut..end]) {
            return None;
        }
        if self.starts[middle] != cut {
            return Some("falls within one of its instructions");
        }
        let could_count_instructions = (start > 0 || end == kinds.len()) && kinds.len() - earliest <= all;
        (could_count_instructions && self.starts[all - (kinds.len() - cut)] != cut)
            .then_some("counts the job's gates, which are not the circuit's instructions")
    }
}

/// Whether both have the same gates in the same shares.
fn are_alike(first: &[String], second: &[String]) -> bool {
    let mut excess: HashMap<&str, i64> = HashMap::new();
    first.iter().for_each(|kind| *excess.entry(kind).or_default() += second.len() as i64);
    second.iter().for_each(|kind| *excess.entry(kind).or_default() -= first.len() as i64);
    excess.values().all(|&excess| excess == 0)
}

/// Whether instructions on these qubits are in the order that Qiskit's passes leave, and some could cross the cut.
fn may_be_reordered(wires: &[Vec<u32>], cut: usize) -> bool {
    let (before, after) = (front(wires[..cut].iter().rev()), front(wires[cut..].iter()));
    let are_apart = |one: &[u32], other: &[u32]| !one.iter().any(|qubit| other.contains(qubit));
    before.iter().any(|one| after.iter().any(|other| are_apart(one, other))) && is_in_qiskits_order(wires)
}

/// Those that come first on all of their qubits.
fn front<'a>(wires: impl Iterator<Item = &'a Vec<u32>>) -> Vec<&'a [u32]> {
    let mut used = HashSet::new();
    let mut is_first = |own: &[u32]| own.iter().filter(|&&qubit| !used.insert(qubit)).count() == 0;
    wires.map(Vec::as_slice).filter(|own| !own.is_empty() && is_first(own)).collect()
}

/// Of the nodes that could come next, Qiskit always takes the one whose list of qubits is least. Each qubit's input is
/// such a node too.
fn is_in_qiskits_order(instructions: &[Vec<u32>]) -> bool {
    let inputs = Vec::from_iter(BTreeSet::from_iter(instructions.iter().flatten().map(std::slice::from_ref)));
    let nodes: Vec<&[u32]> = inputs.iter().copied().chain(instructions.iter().map(Vec::as_slice)).collect();
    let mut queues: HashMap<u32, VecDeque<usize>> = HashMap::new();
    for (place, own) in nodes.iter().enumerate() {
        own.iter().for_each(|&qubit| queues.entry(qubit).or_default().push_back(place));
    }
    let if_ready = |queues: &HashMap<u32, VecDeque<usize>>, place: usize| {
        nodes[place].iter().all(|qubit| queues[qubit].front() == Some(&place)).then_some((nodes[place], place))
    };
    let mut ready: BTreeSet<_> = (0..nodes.len()).filter_map(|place| if_ready(&queues, place)).collect();
    let order = std::iter::from_fn(|| {
        let (own, place) = ready.pop_first()?;
        own.iter().for_each(|&qubit| _ = queues.entry(qubit).or_default().pop_front());
        ready.extend(own.iter().filter_map(|qubit| if_ready(&queues, *queues[qubit].front()?)));
        Some(place)
    });
    order.filter(|&place| place >= inputs.len()).eq(inputs.len()..nodes.len())
}
