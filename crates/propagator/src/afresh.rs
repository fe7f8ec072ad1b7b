//! Propagation at one point that retains nothing: a build with the true angles, and no record, links or pruning.

mod errors;
mod kept;
mod notes;
mod parts;
mod readings;
mod remembered;

use std::time::Instant;

use hashferry_circuit::is_constant;
use hashferry_core::engine::{self, require};
use hashferry_core::{Error, Result, World};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zerocopy::IntoBytes;

pub use self::errors::PropagationErrors;
pub use self::kept::{Afresh, Keeping, POSITION, Position, Run, restore_terms};
pub use self::readings::{Distance, Reading, Readout, Stop};

use self::errors::{Gauge, Ledger};
use self::kept::PART;
use super::build::{Build, OwnTerms, Setting, Threshold};
use super::estimate::Estimate;
use super::limits::{self, NEGLIGIBLE_IN_BUILD, keeps_faint_terms};
use super::{Algebra, Capping, Circuit, CompensatedSum, ErrorMode, Phase, Point, Propagator, log};

/// The result of a propagation at one point, with the pairs of that point.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Propagation {
    /// The sum over all terms of coefficient times worth.
    pub value: f64,
    /// The root of what truncation took from the sum of the coefficients' squares, which whole rotations keep.
    pub dropped: f64,
    /// Those at the end that are larger in size than `min_coefficient`, or than 0.
    pub terms: u64,
    /// Over all gates.
    pub pairs: u64,
    /// The value at each of the stops.
    pub values: Vec<f64>,
    /// What the ranks read from their terms, added up.
    pub sums: Vec<f64>,
    /// The time that it took, less that of an earlier one from which it went on.
    pub seconds: f64,
    /// Unless they are [switched off](Propagator::set_errors). Commits hold them apart, since earlier releases had none.
    #[serde(skip)]
    pub errors: Option<PropagationErrors>,
    /// An earlier release has passed some or all of its gates, under other rules of truncation than today's.
    #[serde(skip)]
    pub earlier_rules: bool,
    /// With a [readout](Propagator::set_readout), one for each of the stops, and one for the end.
    #[serde(skip)]
    pub readings: Vec<Reading>,
    /// Under [`max_terms`](Propagator::set_max_terms).
    #[serde(skip)]
    pub capping: Option<Capping>,
    /// If it has errors, and propagations are [estimated](Propagator::estimate_propagations).
    #[serde(skip)]
    pub estimate: Option<Estimate>,
}

/// After so many stages, the ranks see whether leaks are still worth counting.
const STAGES_PER_GAUGING: usize = 16;

impl<A: Algebra> Propagator<A> {
    /// Takes the observable through the circuit at one point, with that point's own pairs. It retains nothing, so it
    /// takes less memory than a build and gives no gradient. An evaluation's build is left as it is.
    ///
    /// `stops` are rising numbers of gates, after each of which the value is taken too. At the end, `read` is shown
    /// this rank's terms, and returns as many numbers as on every other rank.
    ///
    /// The terms stay, and are committed, until the next evaluation or the next propagation at another point. One at
    /// the same point goes on from them, also after [`grow`](Self::grow). A solver makes a [trial](World::begin_trial)
    /// of this with [`measure_so_far`](Self::measure_so_far).
    pub fn propagate<'a>(
        &mut self,
        world: &mut World,
        point: impl Into<Point<'a>>,
        stops: &[usize],
        read: impl FnOnce(&mut A, OwnTerms<'_>) -> Result<Vec<f64>>,
    ) -> Result<Propagation> {
        self.pass_circuit(world, point, stops)?;
        self.read_terms(world, read)
    }

    /// The first half of [`propagate`](Self::propagate). [Further parts](Self::pass_part) may follow it.
    pub fn pass_circuit<'a>(&mut self, world: &mut World, point: impl Into<Point<'a>>, stops: &[usize]) -> Result<()> {
        let (point, gates) = (&point.into(), self.circuit.gate_count());
        require!(stops.is_sorted() && stops.last() <= Some(&gates), "stops must rise, up to the {gates} gates");
        self.ready_to_pass(world, point)?;
        world.expect_alike(stops.as_bytes());
        let passed = engine::all_or_fail(world, "a propagation", |world| {
            let request = self.request(point, stops);
            // Terms that are on their way are not given up for the sake of an estimate.
            let is_new = !self.can_go_on(point, request)?;
            if self.samples_losses() && is_new {
                self.run_coarser(world, point, request ^ self.circuit.digest())?;
            }
            self.take_up(world, point, request, !is_new)?;
            if self.samples_losses() {
                self.state.afresh.drawn_at = Some(point.clone().into_owned());
                let (_, build) = self.state.afresh.run.as_mut().expect("it was started");
                if is_new {
                    build.start_draws(world)?;
                }
            }
            self.tell_own_stops(world, 0)?;
            self.pass_gates(world, None, point, (0, stops))
        });
        if matches!(passed, Err(Error::Budget(_))) && world.is_on_trial() {
            return Err(self.state.growth.refusal(world));
        }
        passed?;
        let (position, _) = self.state.afresh.run.as_mut().expect("it has passed the gates");
        position.passed = Some(self.circuit.digest_up_to(gates)?);
        Ok(())
    }

    /// Those of a run so many steps coarser, for which the cut-off and the algebra have been set. It leaves no terms.
    pub(crate) fn value_and_dropped(&mut self, world: &mut World, point: &Point<'_>, steps: u64) -> Result<[f64; 2]> {
        let request = log::digest(self.request(point, &[]) ^ steps, point);
        self.take_up(world, point, request, self.can_go_on(point, request)?)?;
        self.pass_gates(world, None, point, (0, &[]))?;
        if self.state.afresh.has_too_many_pairs() {
            // No estimate can follow such a trend.
            self.state.afresh.drop_terms();
            return Ok([f64::INFINITY, 0.0]);
        }
        let setting = setting(&self.circuit, point, self.fresh_threshold(), 0);
        let (_, mut build) = self.state.afresh.run.take().expect("it has passed the gates");
        let terms = build.settle(setting, &mut self.algebra)?;
        let mut sums = [value(&mut self.algebra, terms)?, build.losses()];
        world.all_reduce(&mut sums, |a, b| a + b)?;
        Ok([sums[0], sums[1].max(0.0).sqrt() * self.circuit.unit()])
    }

    /// The second half of [`propagate`](Self::propagate).
    pub fn read_terms(
        &mut self,
        world: &mut World,
        read: impl FnOnce(&mut A, OwnTerms<'_>) -> Result<Vec<f64>>,
    ) -> Result<Propagation> {
        let (threshold, earlier_rules) = (self.fresh_threshold(), self.state.afresh.has_earlier_terms());
        let cap = self.state.afresh.run.as_ref().and_then(|(_, build)| build.cap());
        let least = self.with_margin(cap.map_or(threshold.least(), |cap| cap.cut_off));
        let run = self.state.afresh.run.as_mut().filter(|(position, _)| position.passed.is_some());
        let (position, build) = run.ok_or_else(|| Error::Usage("no terms have passed their gates".into()))?;
        // They are settled, so this needs no gate.
        let setting = setting(&self.circuit, &self.point, threshold, 0);
        let (pairs, largest_block) = (build.pairs(), build.largest_block() as u64);
        let mut sums = engine::all_or_fail(world, "a propagation", |world| {
            let terms = build.settle(setting, &mut self.algebra)?;
            let count = terms.count_over(least)?;
            let mut sums = read(&mut self.algebra, terms)?;
            let value = value(&mut self.algebra, terms)?;
            let squares = if earlier_rules { squares(&self.circuit, terms)? } else { build.losses() };
            sums.extend([value, squares, count as f64]);
            world.all_reduce(&mut sums, std::ops::Add::add).map(|()| sums)
        })?;
        let [value, squares, count] = sums.split_off(sums.len() - 3).try_into().expect("three were added");
        self.state.progress.largest_block = self.state.progress.largest_block.max(largest_block);
        engine::admission_mut(world).end_unsized_work();
        let losses = if earlier_rules { position.squares - squares } else { squares }.max(0.0);
        let gauge = Gauge::new(&self.circuit, &self.algebra)?.with_gain(position.ledger.gain);
        let gauge = engine::all_or_fail(world, "a propagation", |world| {
            gauge.weighing(world, build, setting, &mut self.algebra)
        })?;
        let truncation = gauge.truncation(world, build)?;
        let errors = gauge.errors(value, &position.values, [truncation, Some(gauge.kept(losses))], &position.ledger);
        let mut readings = position.readings.clone();
        if let Some(readout) = self.state.afresh.readout.as_deref().filter(|readout| readout.has_sums()) {
            let distance = gauge.distance(value, truncation, losses, position.ledger.turning + thinnings(build));
            let (sums, _) = engine::all_or_fail(world, "a propagation", |world| {
                readings::sums(world, readout, build.settle(setting, &mut self.algebra)?, 0.0)
            })?;
            readings.push(Reading { sums, distance });
        }
        let (values, seconds, dropped) =
            (position.values.clone(), position.seconds, losses.sqrt() * self.circuit.unit());
        let is_estimated = self.estimator.estimates_propagations && self.estimator.mode == ErrorMode::On;
        let estimate = is_estimated.then(|| self.estimate_terms(world, [value, dropped], &errors)).transpose()?;
        let found = Propagation {
            readings,
            estimate,
            value,
            dropped,
            terms: count as u64,
            pairs,
            values,
            sums,
            seconds: seconds + self.clock.elapsed().as_secs_f64(),
            errors: (self.estimator.mode == ErrorMode::On).then_some(errors),
            earlier_rules,
            capping: cap.map(|cap| Capping {
                most_terms: cap.highest_count,
                min_coefficient: if cap.cut_off > threshold.least() { cap.cut_off } else { self.threshold.least() },
            }),
        };
        self.showing.value = Some(value);
        self.warn_of_propagation(world, &found).map(|()| found)
    }

    /// Like [`propagate`](Self::propagate), but keeps the result in place of the terms. A call with the same point and
    /// stops gets it at once, also in a resumed program, and `read` is then not called.
    pub fn propagate_once<'a>(
        &mut self,
        world: &mut World,
        point: impl Into<Point<'a>>,
        stops: &[usize],
        read: impl FnOnce(&mut A, OwnTerms<'_>) -> Result<Vec<f64>>,
    ) -> Result<Propagation> {
        let point = &point.into();
        let digest = self.request(point, stops) ^ self.circuit.digest();
        if let Some(known) = self.recall_propagation(world, point, digest)? {
            self.state.afresh.drop_own_terms();
            self.tell_known_stops(world, &known)?;
            return self.warn_of_propagation(world, &known).map(|()| known);
        }
        let found = self.propagate(world, point, stops, read)?;
        self.remember(world, digest, &found, Keeping::ForGood).map(|()| found)
    }

    /// Keeps a result in place of the latest terms.
    pub(crate) fn remember(
        &mut self,
        world: &mut World,
        digest: u64,
        found: &Propagation,
        keeping: Keeping,
    ) -> Result<()> {
        self.state.afresh.run = None;
        world.release_scratch();
        engine::all_or_fail(world, "a propagation", |_| self.state.afresh.remember(digest, found, keeping))?;
        self.state.afresh.has_new_result |= keeping == Keeping::ForGood;
        engine::cheap_safe_point(world, |save| self.state.save(save))
    }

    /// Like [`propagate`](Self::propagate), but it goes on from no finished terms, and gives up once it has more pairs than these.
    pub(crate) fn propagate_within(
        &mut self,
        world: &mut World,
        point: &Point<'_>,
        most_pairs: Option<u64>,
    ) -> Result<Option<Propagation>> {
        self.state.afresh.drop_finished_terms();
        self.state.afresh.most_pairs = most_pairs;
        let passed = self.pass_circuit(world, point, &[]).map(|()| !self.state.afresh.has_too_many_pairs());
        self.state.afresh.most_pairs = None;
        if passed? {
            return self.read_terms(world, |_, _| Ok(Vec::new())).map(Some);
        }
        self.state.afresh.drop_terms();
        engine::admission_mut(world).end_unsized_work();
        Ok(None)
    }

    /// Like [`propagate`](Self::propagate), for a request that takes an evaluation too. Commits hold the latest result, so
    /// a restart within that evaluation goes on with it.
    #[doc(hidden)]
    pub fn propagate_for_request(
        &mut self,
        world: &mut World,
        point: &Point<'_>,
        stops: &[usize],
        read: impl FnOnce(&mut A, OwnTerms<'_>) -> Result<Vec<f64>>,
    ) -> Result<Propagation> {
        let digest =
            self.request(point, stops) ^ self.circuit.digest() ^ u64::from(self.estimator.mode == ErrorMode::On);
        // Only the first request of an attempt can be the interrupted one.
        if !self.state.afresh.has_own_terms
            && let Some(known) = self.state.afresh.of_request.recall(world, digest)?
        {
            return self.warn_of_propagation(world, &known).map(|()| known);
        }
        let found = self.propagate(world, point, stops, read)?;
        let kept = &mut self.state.afresh.of_request;
        engine::all_or_fail(world, "a propagation", |_| kept.clear().and_then(|_| kept.push(digest, &found)))?;
        Ok(found)
    }

    /// What [`propagate_once`](Self::propagate_once) has found at this point, if anything.
    pub fn remembered(&self, world: &mut World, point: &Point<'_>, stops: &[usize]) -> Result<Option<Propagation>> {
        self.recall_propagation(world, point, self.request(point, stops) ^ self.circuit.digest())
    }

    /// It has errors if they are wanted now. One that was stored without any gets the limits, and its bound for an estimate.
    fn recall_propagation(&self, world: &mut World, point: &Point<'_>, digest: u64) -> Result<Option<Propagation>> {
        let Some(mut found) = self.state.afresh.results.recall(world, digest)? else { return Ok(None) };
        let (gauge, stored) = (Gauge::new(&self.circuit, &self.algebra)?, found.errors.take());
        let gauge = gauge.with_gain(stored.is_none().then(|| self.circuit.gain(point)).transpose()?);
        let errors = || stored.unwrap_or_else(|| gauge.limits(found.value, &found.values));
        let errors = (self.estimator.mode == ErrorMode::On).then(errors);
        let one_norm = self.circuit.norms()?.one;
        let by_bound = |errors: &PropagationErrors| Estimate::new(None, errors.value, errors.accuracy, one_norm);
        let estimated = errors.as_ref().filter(|_| self.estimator.estimates_propagations);
        let estimate = estimated.map(|errors| found.estimate.unwrap_or_else(|| by_bound(errors)));
        Ok(Some(Propagation { errors, estimate, ..found }))
    }

    /// Changes to a circuit with the same words, parameters and count of term values. If it only adds gates after those of the latest
    /// propagation, the next one at that point passes just those. An evaluation takes a new build.
    pub fn grow(&mut self, world: &mut World, circuit: Circuit) -> Result<()> {
        self.check_shape(&circuit)?;
        // The stored evaluations have rows of one width.
        let [old, new] = [&self.circuit, &circuit].map(Circuit::term_values);
        require!(old == new, "a grown circuit must ask for the values of {old} terms, as before, and not of {new}");
        self.tables = world.budget().reserve(limits::table_bytes(&circuit, world.size()))?;
        self.circuit = circuit;
        engine::all_or_fail(world, "a build", |world| self.state.claim_plan(world, &self.circuit))?;
        self.name_build()
    }

    /// What a coefficient of the latest terms must exceed to count as larger than `size`, so that a tie does not.
    pub fn with_margin(&self, size: f64) -> f64 {
        // Earlier rules had no margin, and a finished propagation is read from its terms again.
        if self.state.afresh.has_earlier_terms() { size } else { Threshold::with_margin(size) }
    }

    fn fresh_threshold(&self) -> Threshold {
        let plain = self.threshold.afresh(&self.circuit);
        self.max_terms.map_or(plain, |most| plain.capped(&self.circuit, most))
    }

    fn request(&self, point: &Point<'_>, stops: &[usize]) -> u64 {
        let plain = xxh3_64_with_seed(stops.as_bytes(), self.threshold.least().to_bits());
        log::digest(self.max_terms.map_or(plain, |most| xxh3_64_with_seed(most.as_bytes(), plain)), point)
    }

    fn check_shape(&self, circuit: &Circuit) -> Result<()> {
        let shape = |circuit: &Circuit| (circuit.words(), circuit.parameters());
        require!(shape(circuit) == shape(&self.circuit), "a grown circuit keeps its words and its parameters");
        Ok(())
    }

    /// An unfinished build has the regions that the terms need.
    fn ready_to_pass(&mut self, world: &mut World, point: &Point<'_>) -> Result<()> {
        self.check(point)?;
        world.expect_alike(&(self.request(point, &[]) ^ self.circuit.digest()).to_le_bytes());
        if matches!(self.state.phase, Phase::Building(_) | Phase::Pruning(_)) {
            self.forget_build(world)?;
        }
        // One stage can outgrow any budget, and then there is no safe point at which to save the points before it.
        if std::mem::take(&mut self.state.afresh.has_new_result) && !engine::admission(world).is_known_to_fit() {
            self.save_work(world)?;
        }
        engine::admission_mut(world).begin_unsized_work();
        (self.clock, self.state.afresh.has_own_terms) = (Instant::now(), true);
        Ok(())
    }

    /// Whether the latest terms are on the way to the end of the circuit, for this request.
    fn can_go_on(&self, point: &Point<'_>, request: u64) -> Result<bool> {
        let (circuit, gates) = (&self.circuit, self.circuit.gate_count());
        let Some((at, build)) = self.state.afresh.run.as_ref().filter(|(at, _)| at.request == request) else {
            return Ok(false);
        };
        // Terms of earlier rules are only read. More gates are passed from the observable.
        Ok((at.circuit, at.passed) == (circuit.digest(), None)
            || ((!at.ledger.has_earlier_rules || build.gates_done() == gates)
                && keeps_faint_terms(at.ledger.gain.unwrap_or(1.0)) == keeps_faint_terms(circuit.gain(point)?)
                && at.passed == Some(circuit.digest_up_to(build.gates_done().min(gates))?)))
    }

    /// Goes on from the latest terms if it `goes_on`, and otherwise from the observable.
    fn take_up(&mut self, world: &mut World, point: &Point<'_>, request: u64, goes_on: bool) -> Result<()> {
        let (circuit, threshold, run) = (&self.circuit, self.fresh_threshold(), &mut self.state.afresh.run);
        match run.as_mut().filter(|_| goes_on) {
            Some((at, _)) if at.passed.is_none() => {}
            Some((at, build)) => {
                if at.circuit != circuit.digest() {
                    at.seconds = 0.0;
                    build.stop_draws();
                }
                (at.circuit, at.passed, at.ledger.turning) = (circuit.digest(), None, circuit.turning(point)?);
                at.ledger.gain = None;
                at.ledger.add_gain(circuit.gain(point)?);
            }
            None => {
                *run = None;
                let (position, build) =
                    start(world, circuit, point, threshold, self.estimator.mode, &mut self.algebra)?;
                *run = Some((Position { request, circuit: circuit.digest(), ..position }, build));
            }
        }
        Ok(())
    }

    /// Takes the terms to the end of a part, or else of the propagator's own circuit, and settles them. `stops` follow
    /// so many of earlier parts.
    fn pass_gates(
        &mut self,
        world: &mut World,
        part: Option<&Circuit>,
        point: &Point<'_>,
        (earlier_stops, stops): (usize, &[usize]),
    ) -> Result<()> {
        let circuit = part.unwrap_or(&self.circuit);
        let (gates, threshold) = (circuit.gate_count(), self.fresh_threshold());
        let gain = self.state.afresh.run.as_ref().and_then(|(position, _)| position.ledger.gain);
        let fades = !keeps_faint_terms(gain.unwrap_or(1.0).max(self.state.afresh.whole_gain));
        let fades_under = f64::from(fades) * NEGLIGIBLE_IN_BUILD * self.threshold.least().min(self.circuit.unit());
        let gauge = Gauge::new(&self.circuit, &self.algebra)?;
        // Shedding takes as long as a tiny propagation, so only a rank that has come near its budget does it each time.
        let is_tight = world.budget().peak_bytes() > world.budget().limit_bytes() / 8 * 7;
        if !std::mem::replace(&mut self.state.afresh.has_shed_code, true) || is_tight {
            world.budget().shed_finished_code();
        }
        while !self.state.afresh.has_too_many_pairs() {
            let (position, build) = self.state.afresh.run.as_mut().expect("it was started");
            let stop = position.values.len().checked_sub(earlier_stops).and_then(|number| stops.get(number)).copied();
            let setting = Setting { fades_under, ..setting(circuit, point, threshold, stop.unwrap_or(gates)) };
            if build.gates_done() < setting.end {
                build.step(world, setting, &mut self.algebra)?;
                if build.stages().is_multiple_of(STAGES_PER_GAUGING) {
                    gauge.truncation(world, build)?;
                }
                position.seconds += std::mem::replace(&mut self.clock, Instant::now()).elapsed().as_secs_f64();
                self.state.growth.note(world, build.gates_done() as f64 / gates as f64, build.pairs());
                let lost = gauge.lost(build.losses());
                self.show_propagation(world, gates, lost);
                self.safe_point(world)?;
            } else if stop.is_some() {
                let terms = build.settle(setting, &mut self.algebra)?;
                let mut sum = [value(&mut self.algebra, terms)?];
                world.all_reduce(&mut sum, |a, b| a + b)?;
                position.values.push(sum[0]);
                let gauge = gauge.with_gain(position.ledger.gain).weighing(world, build, setting, &mut self.algebra)?;
                let (truncation, turning) = (gauge.truncation(world, build)?, position.ledger.turning);
                position.ledger.stops.extend(truncation.map(|_| gauge.error(sum[0], truncation, turning)));
                if let Some(readout) = self.state.afresh.readout.as_deref().filter(|readout| readout.has_sums()) {
                    let own_losses = build.losses();
                    let (sums, losses) =
                        readings::sums(world, readout, build.settle(setting, &mut self.algebra)?, own_losses)?;
                    let distance = gauge.distance(sum[0], truncation, losses, turning + thinnings(build));
                    position.readings.push(Reading { sums, distance });
                }
                let number = position.values.len() - 1;
                self.tell_own_stops(world, number)?;
                engine::cheap_safe_point(world, |save| self.state.save(save))?;
            } else {
                return build.settle(setting, &mut self.algebra).map(drop);
            }
        }
        Ok(())
    }
}

/// A circuit's observable, before its first gate.
fn start(
    world: &mut World,
    circuit: &Circuit,
    point: &Point<'_>,
    threshold: Threshold,
    errors: ErrorMode,
    algebra: &mut dyn Algebra,
) -> Result<(Position, Box<Build>)> {
    let setting = setting(circuit, point, threshold, circuit.gate_count());
    let mut build = Box::new(Build::start(world, setting, algebra)?);
    let mut sum = [squares(circuit, build.settle(setting, algebra)?)?];
    world.all_reduce(&mut sum, |a, b| a + b)?;
    let mut ledger = Ledger::default();
    ledger.add_gain(circuit.gain(point)?);
    // A later call that wants errors may go on from these terms, so a pause does not count.
    if errors != ErrorMode::Off {
        build.count_leaks();
    }
    ledger.turning = circuit.turning(point)?;
    Ok((Position { squares: sum[0], ledger, ..Position::default() }, build))
}

fn setting<'a>(circuit: &'a Circuit, point: &'a Point<'a>, threshold: Threshold, end: usize) -> Setting<'a> {
    Setting { circuit, point, threshold, is_recorded: false, end, fades_under: 0.0 }
}

/// Each drops a vector, as a gate does, and so adds 1 to the turning by which a [distance](Gauge::distance) counts those.
fn thinnings(build: &Build) -> f64 {
    build.cap().map_or(0.0, |cap| cap.thinnings as f64)
}

fn value(algebra: &mut impl Algebra, terms: OwnTerms<'_>) -> Result<f64> {
    let (mut sum, mut worths) = (CompensatedSum::default(), Vec::new());
    terms.each_batch(|keys, coefficients| {
        worths.resize(coefficients.len(), 0.0);
        algebra.worth(keys, &mut worths)?;
        worths.iter().zip(coefficients).for_each(|(worth, coefficient)| sum.add(worth * coefficient));
        Ok(())
    })?;
    Ok(sum.total())
}

/// No gate changes the constant, and a large one would round the other squares away.
fn squares(circuit: &Circuit, terms: OwnTerms<'_>) -> Result<f64> {
    let (unit, mut sum) = (circuit.unit(), CompensatedSum::default());
    terms.each_batch(|keys, coefficients| {
        let others = keys.chunks_exact(circuit.words()).zip(coefficients).filter(|(key, _)| !is_constant(key));
        others.for_each(|(_, own)| sum.add((own / unit).powi(2)));
        Ok(())
    })?;
    Ok(sum.total())
}
