//! `pauli`, with nothing pruned, and a gradient by plain reverse-mode differentiation.
//!
//! The backward pass needs the coefficients from before each layer. It gets them by replaying short stretches from
//! snapshots, and never by undoing a layer, so no angle is special.

use std::collections::{HashMap, HashSet};
use std::ops::Mul;
use std::rc::Rc;

use super::cap::Cap;
use super::precise::Precise;
use super::{CarefulSum, TooLarge, blocks};
use crate::answer::Expectation;
use crate::job::{Angle, Axis, Factor, Gate, PauliJob, Term};

/// A term's share of the hash map and of the lists, without its factors.
const TERM_BYTES: u64 = 128;

/// `i G first = sign * second`, and so `i G second = -sign * first`.
pub struct Pair {
    pub first: usize,
    pub second: usize,
    pub sign: f64,
}

pub struct Layer<'a> {
    pub gate: &'a Gate,
    /// The terms that exist once the layer is built.
    pub terms: usize,
    pub pairs: Vec<Pair>,
}

/// The strings met so far, numbered in order of arrival.
#[derive(Default)]
pub struct Strings {
    pub by_number: Vec<Rc<[Factor]>>,
    numbers: HashMap<Rc<[Factor]>, usize>,
    /// For each factor, a bit for each string that has it.
    holders: HashMap<Factor, Vec<u64>>,
    factors: u64,
}

impl Strings {
    fn number(&mut self, string: &[Factor]) -> usize {
        if let Some(&number) = self.numbers.get(string) {
            return number;
        }
        let (number, string) = (self.by_number.len(), Rc::<[Factor]>::from(string));
        for &factor in string.iter() {
            let bits = self.holders.entry(factor).or_default();
            bits.resize(number / 64 + 1, 0);
            bits[number / 64] |= 1 << (number % 64);
        }
        self.factors += string.len() as u64;
        self.by_number.push(string.clone());
        self.numbers.insert(string, number);
        number
    }

    /// Those of the first `terms` strings that have another axis than the gate on an odd number of its qubits.
    pub fn anticommuting(&self, gate: &Gate, terms: usize) -> Vec<usize> {
        let mut odd = vec![0u64; terms.div_ceil(64)];
        for &Factor { qubit, axis } in &gate.pauli {
            let others = [Axis::X, Axis::Y, Axis::Z].into_iter().filter(|&other| other != axis);
            for bits in others.filter_map(|axis| self.holders.get(&Factor { qubit, axis })) {
                odd.iter_mut().zip(bits).for_each(|(odd, bits)| *odd ^= bits);
            }
        }
        let mut numbers = Vec::new();
        for (word, mut bits) in odd.into_iter().enumerate() {
            while bits != 0 {
                numbers.push(word * 64 + bits.trailing_zeros() as usize);
                bits &= bits - 1;
            }
        }
        numbers.truncate(numbers.partition_point(|&number| number < terms));
        numbers
    }

    fn bytes(&self) -> u64 {
        let holders: usize = self.holders.values().map(|bits| size_of_val(&bits[..])).sum();
        self.by_number.len() as u64 * TERM_BYTES + self.factors * size_of::<Factor>() as u64 + holders as u64
    }
}

/// `Q` and `s` in `i G P = s Q`, from the multiplication table, for strings that anticommute.
pub fn product(gate: &[Factor], term: &[Factor]) -> (Vec<Factor>, f64) {
    let (mut product, mut powers_of_i) = (term.to_vec(), 1);
    for &left in gate {
        match product.binary_search_by_key(&left.qubit, |factor| factor.qubit) {
            Err(place) => product.insert(place, left),
            Ok(place) => {
                let (axis, power) = match (left.axis, product[place].axis) {
                    (Axis::X, Axis::Y) => (Axis::Z, 1),
                    (Axis::Y, Axis::Z) => (Axis::X, 1),
                    (Axis::Z, Axis::X) => (Axis::Y, 1),
                    (Axis::Y, Axis::X) => (Axis::Z, 3),
                    (Axis::Z, Axis::Y) => (Axis::X, 3),
                    (Axis::X, Axis::Z) => (Axis::Y, 3),
                    _ => {
                        product.remove(place);
                        continue;
                    }
                };
                product[place].axis = axis;
                powers_of_i += power;
            }
        }
    }
    (product, if powers_of_i % 4 == 0 { 1.0 } else { -1.0 })
}

pub fn anticommute(first: &[Factor], second: &[Factor]) -> bool {
    let clashes = |own: &&Factor| first.iter().any(|other| other.qubit == own.qubit && other.axis != own.axis);
    second.iter().filter(clashes).count() % 2 == 1
}

fn only_z(string: &[Factor]) -> bool {
    string.iter().all(|factor| factor.axis == Axis::Z)
}

/// The Majoranas whose product is a string, under the Jordan-Wigner map.
fn length(string: &[Factor]) -> u32 {
    let (mut length, mut has_tail, mut above) = (0, false, 0);
    for &Factor { qubit, axis } in string.iter().rev() {
        // Under a tail of Z factors, a Z costs nothing, and a qubit with no factor takes both of its Majoranas.
        length += if has_tail { 2 * (above - qubit - 1) } else { 0 };
        length += if axis == Axis::Z { 2 * u32::from(!has_tail) } else { 1 };
        (has_tail, above) = (has_tail ^ (axis != Axis::Z), qubit);
    }
    length + if has_tail { 2 * above } else { 0 }
}

fn is_kept(job: &PauliJob, string: &[Factor]) -> bool {
    let is_light = job.max_weight.is_none_or(|most| string.len() <= most as usize);
    is_light && job.additions.max_length.is_none_or(|most| length(string) <= most) || only_z(string)
}

/// A string's expectation in the initial state.
pub fn worth(job: &PauliJob, string: &[Factor]) -> f64 {
    let sign = |factor: &Factor| if job.additions.initial_state.contains(&factor.qubit) { -1.0 } else { 1.0 };
    if only_z(string) { string.iter().map(sign).product() } else { 0.0 }
}

/// Those of a fixed quarter turn are exact. The C library's would vary in the last bit, which a deep circuit multiplies.
pub fn sin_cos(angle: Angle, point: &[f64]) -> (f64, f64) {
    angle.quarter_turns().unwrap_or(plain_sin_cos(angle, point))
}

/// A channel scales terms as a cosine does, and has no sine.
fn plain_sin_cos(angle: Angle, point: &[f64]) -> (f64, f64) {
    if angle.is_rate() { (0.0, libm::exp(-2.0 * angle.at(point))) } else { libm::sincos(angle.at(point)) }
}

/// Applies a layer, given its sine and cosine. Its transpose is the same layer at the opposite angle.
fn rotate<T: Copy + From<f64> + Into<f64> + Mul<f64, Output = T>>(
    values: &mut [T],
    anticommuting: &[usize],
    pairs: &[Pair],
    (sin, cos): (f64, f64),
) {
    let before: Vec<(f64, f64)> =
        pairs.iter().map(|pair| (values[pair.first].into(), values[pair.second].into())).collect();
    anticommuting.iter().for_each(|&term| values[term] = values[term] * cos);
    for (pair, (first, second)) in pairs.iter().zip(before) {
        values[pair.second] = (second * cos + pair.sign * sin * first).into();
        values[pair.first] = (first * cos - pair.sign * sin * second).into();
    }
}

/// The same for coefficients that are the answer. `precise` has them as they were after the last layer.
fn rotate_precisely(
    (values, precise): (&mut [f64], &mut Vec<Precise>),
    anticommuting: &[usize],
    pairs: &[Pair],
    turn: (f64, f64),
) {
    precise.resize(values.len(), Precise::default());
    let changed = precise.iter_mut().zip(&*values).filter(|(own, value)| own.0 != **value);
    changed.for_each(|(own, &value)| *own = value.into());
    rotate(precise, anticommuting, pairs, turn);
    values.iter_mut().zip(&*precise).for_each(|(value, own)| *value = own.0);
}

/// With no cut-off or one of 0, a build holds 1 for each term, or 0 for one that is empty. So do its sines and cosines.
fn mark(values: &mut [f64], anticommuting: &[usize], pairs: &[Pair], (sin, cos): (f64, f64)) {
    let before: Vec<_> = pairs.iter().map(|pair| (sin * values[pair.first], sin * values[pair.second])).collect();
    anticommuting.iter().for_each(|&term| values[term] *= cos);
    for (&Pair { first, second, .. }, before) in pairs.iter().zip(before) {
        (values[first], values[second]) = (values[first].max(before.1), values[second].max(before.0));
    }
}

/// What a contribution must exceed. One that equals the cut-off but for rounding does not.
pub fn with_margin(cut_off: f64) -> f64 {
    cut_off * (1.0 + 1e-9)
}

/// What each term would gain if one small gate on a path to it had its sine raised to the slope floor.
#[derive(Default)]
struct FirstOrders {
    /// Over all such paths, each with its sign and with the weight of the small gate's parameter.
    sums: Vec<f64>,
    /// The size of the largest.
    largest: Vec<f64>,
}

impl FirstOrders {
    fn floor(job: &PauliJob) -> f64 {
        let sizes = job.observable.iter().filter(|term| !term.pauli.is_empty()).map(|term| term.coefficient.abs());
        let share = job.min_coefficient.unwrap_or(0.0) / sizes.fold(f64::MIN_POSITIVE, f64::max);
        job.additions
            .slope_floor
            .unwrap_or((2.0 * share.sqrt()).clamp(1e-3, 0.02).max((10.0 * share).min(0.1)))
            .min(1.0)
    }

    /// The cut-off of a build for replays. It is finer than the job's if a small gate's scale is over `1 / floor`.
    fn cut_off(job: &PauliJob) -> Option<f64> {
        let floor = Self::floor(job);
        let divisors = job.gates.iter().map(|gate| match gate.angle {
            Angle::Parameter { scale, .. } if Self::raise(job, gate.angle, floor).0 != 0.0 => floor * scale.abs(),
            _ => 1.0,
        });
        let divisor = divisors.fold(1.0, f64::max);
        job.min_coefficient.map(|least| (least / divisor).max(f64::MIN_POSITIVE).min(least))
    }

    /// A gate's raised sine, and the same with its weight and sign. Both are 0 unless the gate is small.
    fn raise(job: &PauliJob, angle: Angle, floor: f64) -> (f64, f64) {
        match angle {
            Angle::Parameter { index, scale } if scale != 0.0 && libm::sin(angle.at(&job.parameters)).abs() < floor => {
                let fraction = (u64::from(index) * 2_654_435_769 % (1 << 32)) as f64 / 2f64.powi(32);
                let raised = (floor * scale.abs().max(1.0)).min(1.0);
                (raised, raised * (1.0 - fraction / 2.0) * scale.signum())
            }
            _ => (0.0, 0.0),
        }
    }

    /// It is 0 for all until a small gate has come.
    fn size(&self, term: usize) -> f64 {
        self.sums.get(term).map_or(0.0, |sum| sum.abs().max(self.largest[term]))
    }

    /// Applies a layer, given the coefficients from before it.
    fn rotate(&mut self, values: &[f64], anticommuting: &[usize], pairs: &[Pair], turn: (f64, f64), raise: (f64, f64)) {
        let ((sin, cos), (raised, weighted)) = (turn, raise);
        if self.sums.is_empty() && raised == 0.0 {
            return;
        }
        self.sums.resize(values.len(), 0.0);
        self.largest.resize(values.len(), 0.0);
        let given = |term: usize| (sin.abs() * self.largest[term]).max(raised * values[term].abs());
        let gains: Vec<_> = pairs.iter().map(|pair| (given(pair.second), given(pair.first))).collect();
        anticommuting.iter().for_each(|&term| self.largest[term] *= cos.abs());
        rotate(&mut self.sums, anticommuting, pairs, turn);
        for (&Pair { first, second, sign }, gains) in pairs.iter().zip(gains) {
            self.largest[first] = self.largest[first].max(gains.0);
            self.largest[second] = self.largest[second].max(gains.1);
            self.sums[second] += sign * weighted * values[first];
            self.sums[first] -= sign * weighted * values[second];
        }
    }
}

pub struct Circuit<'a> {
    pub job: &'a PauliJob,
    pub strings: Strings,
    pub layers: Vec<Layer<'a>>,
    /// The coefficients at the end of the build.
    built: Vec<f64>,
    /// The root of the sum of the squares of the contributions that had no pair, unless it is for replays.
    pub dropped: f64,
    pub cap: Option<Cap>,
    cut_off: Option<f64>,
}

impl<'a> Circuit<'a> {
    /// `fits` is shown the bytes needed so far, as they grow. If it is not for replays, the true coefficients are wanted.
    pub fn build(
        job: &'a PauliJob,
        is_for_replays: bool,
        fits: impl Fn(u64) -> Result<(), TooLarge>,
    ) -> Result<Self, TooLarge> {
        let mut circuit = Self {
            job,
            strings: Strings::default(),
            layers: Vec::new(),
            built: Vec::new(),
            dropped: 0.0,
            cap: Cap::new(job),
            cut_off: if is_for_replays { FirstOrders::cut_off(job) } else { job.min_coefficient },
        };
        for term in &job.observable {
            circuit.strings.number(&term.pauli);
        }
        let (mut values, mut first_orders, mut layer_bytes) = (circuit.observable(), FirstOrders::default(), 0);
        let (floor, only_marks) = (FirstOrders::floor(job), is_for_replays && circuit.bar() == 0.0);
        let all_zeros_ask = circuit.bar() == 0.0 && job.has_loose_rotations_and_blocks();
        let has_heavy_term =
            all_zeros_ask || circuit.bar() == 0.0 && job.observable.iter().any(|term| !is_kept(job, &term.pauli));
        let (unit, mut lost) =
            (values.iter().fold(f64::MIN_POSITIVE, |most, value| value.abs().max(most)), CarefulSum::default());
        // Afresh, these ask whatever they hold. Under a cut-off of 0, one that starts as 0 never does.
        let mut always_asks = Vec::from_iter(job.observable.iter().map(|term| {
            let is_heavy = all_zeros_ask || has_heavy_term && !is_kept(job, &term.pauli);
            is_heavy && !is_for_replays && (job.min_coefficient.is_none() || term.coefficient != 0.0)
        }));
        if only_marks {
            values.iter_mut().for_each(|value| *value = f64::from(job.min_coefficient.is_none() || *value != 0.0));
        }
        let mut precise = Vec::new();
        // With no cut-off, a term asks and counts unless it is 0. So it must cancel just when it does in one float.
        let mut plain = (!is_for_replays && circuit.bar() == 0.0 && circuit.cap.is_none()).then(|| values.clone());
        for (number, gate) in job.gates.iter().rev().enumerate() {
            let exact = gate.angle.quarter_turns().filter(|&(_, cos)| cos != 0.0 || !has_heavy_term || !is_for_replays);
            let (mut turn, raise) = match job.min_coefficient.is_some() || !is_for_replays {
                true => (
                    exact.unwrap_or(plain_sin_cos(gate.angle, &job.parameters)),
                    FirstOrders::raise(job, gate.angle, floor),
                ),
                false => (exact.unwrap_or((f64::from(!gate.angle.is_rate()), 1.0)), (0.0, 0.0)),
            };
            if only_marks {
                turn = (f64::from(turn.0 != 0.0), f64::from(turn.1 != 0.0));
            }
            let (anticommuting, sine) = (circuit.strings.anticommuting(gate, values.len()), turn.0.abs());
            let pairs = loop {
                let offer = |term: usize| match always_asks.get(term) == Some(&true) {
                    true => sine,
                    false => (sine.max(raise.0) * values[term].abs()).max(sine * first_orders.size(term)),
                };
                let bar = circuit.bar();
                let pairs = circuit.find_pairs(job.gates.len() - 1 - number, &anticommuting, |term| offer(term) > bar);
                values.resize(circuit.strings.by_number.len(), 0.0);
                // A quarter turn only moves terms.
                let Some(cap) = circuit.cap.as_mut().filter(|_| turn.1 != 0.0) else { break pairs };
                if cap.admits(pairs.iter().map(|pair| values[pair.first].abs().min(values[pair.second].abs()))) {
                    break pairs;
                }
                cap.thin_out(&mut values, |value| lost.add((value / unit).powi(2)));
            };
            if all_zeros_ask && !is_for_replays {
                always_asks.resize(circuit.strings.by_number.len(), false);
                pairs.iter().for_each(|pair| (always_asks[pair.first], always_asks[pair.second]) = (true, true));
            }
            if !is_for_replays {
                let paired = HashSet::<usize>::from_iter(pairs.iter().flat_map(|pair| [pair.first, pair.second]));
                let unpaired = anticommuting.iter().filter(|term| !paired.contains(term));
                unpaired.for_each(|&term| lost.add((sine * values[term] / unit).powi(2)));
            }
            first_orders.rotate(&values, &anticommuting, &pairs, turn, raise);
            let apply = if only_marks { mark } else { rotate };
            if is_for_replays {
                apply(&mut values, &anticommuting, &pairs, turn);
            } else {
                rotate_precisely((&mut values, &mut precise), &anticommuting, &pairs, turn);
            }
            if let Some(plain) = &mut plain {
                plain.resize(values.len(), 0.0);
                rotate(plain, &anticommuting, &pairs, turn);
                let cancelled = values.iter_mut().zip(plain).filter(|(value, own)| **value == 0.0 || **own == 0.0);
                cancelled.for_each(|(value, own)| *value = *own);
            }
            let snapshot_bytes = if number % circuit.stretch() == 0 { values.len() * size_of::<Precise>() } else { 0 };
            layer_bytes += (size_of_val(&pairs[..]) + snapshot_bytes) as u64;
            if !pairs.is_empty() {
                let value_bytes = size_of_val(&precise[..]) + plain.as_deref().map_or(0, size_of_val);
                fits(layer_bytes + value_bytes as u64 + circuit.strings.bytes())?;
            }
            circuit.layers.push(Layer { gate, terms: values.len(), pairs });
        }
        Ok(Self { built: values, dropped: lost.total().sqrt() * unit, ..circuit })
    }

    /// What a contribution must exceed by now.
    pub fn bar(&self) -> f64 {
        with_margin(self.cap.as_ref().map(Cap::cut_off).or(self.cut_off).unwrap_or(0.0))
    }

    fn find_pairs(&mut self, number: usize, anticommuting: &[usize], asks: impl Fn(usize) -> bool) -> Vec<Pair> {
        let (job, mut pairs) = (self.job, Vec::new());
        let (gate, block) = (&job.gates[number], blocks::qubits(job, number));
        for &asker in anticommuting {
            if !asks(asker) {
                continue;
            }
            let (partner, sign) = product(&gate.pauli, &self.strings.by_number[asker]);
            if block.as_ref().map_or_else(|| is_kept(job, &partner), |qubits| blocks::is_kept(job, qubits, &partner)) {
                pairs.push(match self.strings.number(&partner) {
                    partner if asker < partner => Pair { first: asker, second: partner, sign },
                    partner => Pair { first: partner, second: asker, sign: -sign },
                });
            }
        }
        // Both ends of a pair may have asked.
        pairs.sort_unstable_by_key(|pair| pair.first);
        pairs.dedup_by_key(|pair| pair.first);
        pairs.shrink_to_fit();
        pairs
    }

    pub fn built_terms(&self) -> impl Iterator<Item = (Vec<Factor>, f64)> {
        self.strings.by_number.iter().map(|string| string.to_vec()).zip(self.built.iter().copied())
    }

    pub fn terms(&self) -> u64 {
        self.strings.by_number.len() as u64
    }

    pub fn pairs(&self) -> u64 {
        self.layers.iter().map(|layer| layer.pairs.len() as u64).sum()
    }

    pub fn observable(&self) -> Vec<f64> {
        self.job.observable.iter().map(|term| term.coefficient).collect()
    }

    /// Layers between snapshots. The square root keeps both the snapshots and one stretch's history small.
    fn stretch(&self) -> usize {
        self.job.gates.len().isqrt().max(1)
    }

    /// Replays one layer, and returns its anticommuting terms with what they held before.
    fn advance(&self, values: &mut Vec<Precise>, layer: &Layer<'_>, point: &[f64]) -> (Vec<usize>, Vec<f64>) {
        values.resize(layer.terms, Precise::default());
        let anticommuting = self.strings.anticommuting(layer.gate, layer.terms);
        let before = anticommuting.iter().map(|&term| values[term].0).collect();
        rotate(values, &anticommuting, &layer.pairs, sin_cos(layer.gate.angle, point));
        (anticommuting, before)
    }

    pub fn evaluate(&self, point: &[f64]) -> Expectation {
        let (mut values, mut snapshots) =
            (Vec::from_iter(self.observable().into_iter().map(Precise::from)), Vec::new());
        for stretch in self.layers.chunks(self.stretch()) {
            snapshots.push((stretch, values.clone()));
            for layer in stretch {
                self.advance(&mut values, layer, point);
            }
        }
        let mut adjoints: Vec<Precise> =
            self.strings.by_number.iter().map(|string| worth(self.job, string).into()).collect();
        let value = CarefulSum::of(values.iter().zip(&adjoints).map(|(value, adjoint)| value.0 * adjoint.0));

        let mut gradient = vec![CarefulSum::default(); point.len()];
        for (stretch, mut values) in snapshots.into_iter().rev() {
            let history: Vec<_> = stretch.iter().map(|layer| self.advance(&mut values, layer, point)).collect();
            for (layer, (anticommuting, before)) in stretch.iter().zip(history).rev() {
                anticommuting.iter().zip(before).for_each(|(&term, before)| values[term] = before.into());
                let (sin, cos) = sin_cos(layer.gate.angle, point);
                if let Some((index, scale)) = layer.gate.angle.parameter() {
                    let shrink = CarefulSum::of(anticommuting.iter().map(|&term| values[term].0 * adjoints[term].0));
                    let turn = CarefulSum::of(layer.pairs.iter().map(|&Pair { first, second, sign }| {
                        sign * (values[first].0 * adjoints[second].0 - values[second].0 * adjoints[first].0)
                    }));
                    let slope =
                        if layer.gate.angle.is_rate() { -2.0 * cos * shrink } else { cos * turn - sin * shrink };
                    gradient[index as usize].add(scale * slope);
                }
                rotate(&mut adjoints, &anticommuting, &layer.pairs, (-sin, cos));
            }
        }
        let term_value = |term: &Term| term.coefficient * adjoints[self.strings.numbers[&term.pauli[..]]].0;
        Expectation {
            estimate: None,
            value,
            term_values: self.job.additions.term_values.iter().map(term_value).collect(),
            gradient: gradient.into_iter().map(CarefulSum::total).collect(),
            growth: None,
            errors: None,
            earlier_rules: false,
        }
    }
}
