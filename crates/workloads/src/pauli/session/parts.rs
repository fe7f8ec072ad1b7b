//! A grown circuit, cut into the parts that the ranks pass.
//!
//! The observable meets the steps at the end from the latest on, the job's own gates, and each step at the start in turn.
//! A part never spans two steps, and where a step is cut depends only on the circuit, so the ranks' stages are the same
//! however they came by their terms.

use std::ops::RangeInclusive;

use hashferry::{CircuitWriter, keeps_faint_terms};

use super::orders::{After, Part, Whole};
use super::renaming::Renaming;
use crate::job::{
    Additions, Angle, CHOICE_OF_SIDES, Clifford, EarlierSteps, PauliJob, Side, Step, limits, rotation_kinds,
};
use crate::pauli::layout::Layout;

/// A part ends once its gates name this many bits, with a few more for each gate. It is then 20 to 40 KiB.
const PART_BITS: usize = 16 << 10;
const BITS_PER_GATE: usize = 4;

struct Link {
    step: Step,
    /// Of this step and all before it.
    digest: u64,
    /// Whether its Clifford gates do not cancel, and the terms are renamed for them.
    renames: bool,
    /// The latest step up to this one that has all gates passed again, or 0. Such a step is at the end, or has Clifford
    /// gates that do neither, and so change all gates after them, or it changes the rule for zeros.
    frame: usize,
    /// Whether the steps up to this one have blocks, and whether they have other rotations.
    kinds: [bool; 2],
    /// The sum of their negative rates at the job's own point.
    negative_rates: f64,
    /// The gates and the factors of all steps up to this one.
    sizes: [u64; 2],
    /// Those steps, as the next one sees them.
    earlier: EarlierSteps,
}

pub struct Grown {
    job: PauliJob,
    /// The job without what a step does not need.
    bare: PauliJob,
    /// The first stands for the job's own gates.
    links: Vec<Link>,
    /// How many steps were cut last, and the writer for the next.
    sequel: Option<(usize, CircuitWriter)>,
}

pub fn digest(of: &impl serde::Serialize) -> u64 {
    let hash = blake3::hash(&postcard::to_stdvec(of).expect("plain data serialises"));
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"))
}

fn too_large() -> String {
    format!("the job would pass the limit of {} gates or of {} factors", limits::LAYERS, limits::FACTORS)
}

impl Grown {
    pub fn new(job: PauliJob) -> Self {
        let additions = Additions {
            cliffords: Vec::new(),
            blocks: Vec::new(),
            readouts: Default::default(),
            cuts: Vec::new(),
            pool: Vec::new(),
            ..job.additions.clone()
        };
        let (observable, gates, evaluate_at) = Default::default();
        let bare = PauliJob { observable, gates, evaluate_at, additions, parameters: job.parameters.clone(), ..job };
        let step = Step {
            gates: job.gates.clone(),
            cliffords: job.additions.cliffords.clone(),
            at: None,
            blocks: job.additions.blocks.clone(),
        };
        let (kinds, negative_rates) =
            (rotation_kinds(&step.gates, &step.blocks), negative_rates(&step, &job.parameters));
        let own = Link {
            sizes: sizes(&step),
            kinds,
            negative_rates,
            step,
            digest: 0,
            renames: false,
            frame: 0,
            earlier: EarlierSteps::default(),
        };
        Self { job, bare, links: vec![own], sequel: None }
    }

    pub fn job(&self) -> &PauliJob {
        &self.job
    }

    pub fn count(&self) -> usize {
        self.links.len() - 1
    }

    /// From the first.
    pub fn steps(&self) -> impl Iterator<Item = &Step> {
        self.links[1..].iter().map(|link| &link.step)
    }

    pub fn step(&self, number: usize) -> &Step {
        &self.links[number].step
    }

    /// The circuit's gain at a point, before any step and after each.
    fn gains(&self, point: &[f64]) -> impl Iterator<Item = f64> {
        let is_own = point == self.job.parameters;
        self.links.iter().scan(0.0, move |sum, link| {
            *sum = if is_own { link.negative_rates } else { *sum + negative_rates(&link.step, point) };
            Some(Angle::gain(*sum))
        })
    }

    pub fn gain(&self, steps: usize, point: &[f64]) -> f64 {
        self.gains(point).nth(steps).expect("it has so many steps")
    }

    /// That of a step's link, unless a later step has made the gain so large that faint terms count.
    fn frame(&self, steps: usize, point: &[f64]) -> usize {
        let enlarging = self.gains(point).take(steps + 1).position(keeps_faint_terms);
        self.links[steps].frame.max(enlarging.filter(|_| !self.job.observable.is_empty()).unwrap_or(0))
    }

    /// That rule holds only under a limit on strings, with no cut-off on sizes.
    fn all_zeros_ask(&self, kinds: [bool; 2]) -> bool {
        let has_cut_off = self.job.min_coefficient > Some(0.0) || self.job.additions.max_terms.is_some();
        kinds == [true; 2] && self.job.limits_strings() && !has_cut_off
    }

    /// Of the circuit after so many steps.
    pub fn digest_after(&self, steps: usize) -> u64 {
        self.links[steps].digest
    }

    /// The gates and the factors that there would be with this step after so many, unless that is too large.
    pub fn sizes_with(&self, steps: usize, step: &Step) -> Result<[u64; 2], String> {
        let (earlier, own) = (self.links[steps].sizes, sizes(step));
        let sizes = [earlier[0] + own[0], earlier[1] + own[1]];
        if sizes[0] > limits::LAYERS || sizes[1] > limits::FACTORS { Err(too_large()) } else { Ok(sizes) }
    }

    /// Refuses a new step after so many, if it does not say where it goes and that matters.
    pub fn check_order(&self, steps: usize, step: &Step) -> Result<(), String> {
        if self.links[steps].earlier.leave_no_doubt(self.latest_of(steps), step) {
            return Ok(());
        }
        Err(format!("it matters whether this step acts before the earlier ones or after them. {CHOICE_OF_SIDES}"))
    }

    fn latest_of(&self, steps: usize) -> Option<&Step> {
        (steps > 0).then(|| self.step(steps))
    }

    /// Whether the observable meets a step before the earlier ones. An empty observable meets nothing.
    fn is_met_first(&self, step: &Step) -> bool {
        step.side() == Side::End && !self.job.observable.is_empty()
    }

    /// Some steps, in the order in which the observable meets them.
    fn as_met(&self, steps: RangeInclusive<usize>) -> Vec<usize> {
        let (first, last): (Vec<_>, Vec<_>) = steps.partition(|&number| self.is_met_first(self.step(number)));
        first.into_iter().rev().chain(last).collect()
    }

    /// Adds a step, unless the job would be too large.
    pub fn push(&mut self, step: Step) -> Result<(), String> {
        let (last, sizes) = (&self.links[self.count()], self.sizes_with(self.count(), &step)?);
        let goes_on = !self.is_met_first(&step);
        let keeps_frame = goes_on && (self.job.observable.is_empty() || step.cliffords_cancel());
        let renames = goes_on && !keeps_frame && self.renaming(&step).is_some();
        let own_kinds = rotation_kinds(&step.gates, &step.blocks);
        let kinds = [0, 1].map(|kind| last.kinds[kind] || own_kinds[kind]);
        let keeps_rule = self.job.observable.is_empty() || self.all_zeros_ask(kinds) == self.all_zeros_ask(last.kinds);
        let negative_rates = last.negative_rates + negative_rates(&step, &self.job.parameters);
        let frame = if (keeps_frame || renames) && keeps_rule { last.frame } else { self.links.len() };
        // Commits name their parts by the digest that a step at the start has always had.
        let digest = if goes_on { digest(&(last.digest, &step)) } else { digest(&(last.digest, &step, Side::End)) };
        let digest = if step.blocks.is_empty() { digest } else { self::digest(&(digest, &step.blocks)) };
        let earlier = last.earlier.and(&self.job, self.latest_of(self.count()), &step);
        self.links.push(Link { digest, step, renames, frame, kinds, negative_rates, sizes, earlier });
        Ok(())
    }

    /// There is none under a cut-off by weight, which is counted after the step, and so changes the pairs of all earlier gates.
    fn renaming(&self, step: &Step) -> Option<Renaming> {
        (!self.job.limits_strings()).then(|| Renaming::new(self.bare.clone(), &step.cliffords))?
    }

    pub fn pop(&mut self) {
        self.links.pop();
        self.sequel = None;
    }

    /// The parts of step `steps` alone. `None` if the steps before it must be cut again too.
    pub fn last_parts(&mut self, steps: usize, point: &[f64]) -> Option<Vec<Part>> {
        self.sequel_parts(steps, point, self.whole(steps, point))
    }

    fn whole(&self, steps: usize, point: &[f64]) -> (usize, Whole) {
        (
            self.frame(steps, point),
            Whole { gain: self.gain(steps, point), all_zeros_ask: self.links[steps].kinds == [true; 2] },
        )
    }

    fn sequel_parts(&mut self, steps: usize, point: &[f64], whole @ (frame, _): (usize, Whole)) -> Option<Vec<Part>> {
        let follows = |&mut (last, _): &mut (usize, _)| last + 1 == steps && frame < steps;
        let (_, writer) = self.sequel.take_if(follows)?;
        let job = self.job_of(steps..=steps)?;
        Some(self.cut(&Layout::new(&job), steps..=steps, writer, point, whole))
    }

    /// All parts of the circuit up to the end of step `steps`, which is at least 1.
    pub fn all_parts(&mut self, steps: usize, point: &[f64]) -> Result<Vec<Part>, String> {
        // A step that renames the terms leaves the gates before it in their own frame.
        let whole @ (frame, _) = self.whole(steps, point);
        let first_renaming = (frame + 1..=steps).find(|&number| self.links[number].renames);
        let together = first_renaming.map_or(steps, |number| number - 1);
        let job = self.job_of(0..=together).ok_or_else(too_large)?;
        let layout = Layout::new(&job);
        let mut parts = self.cut(&layout, 0..=together, layout.observable(), point, whole);
        for number in together + 1..=steps {
            parts.extend(self.sequel_parts(number, point, whole).ok_or_else(too_large)?);
        }
        Ok(parts)
    }

    /// The job that has only these steps. `None` if it is too large once its Clifford gates are absorbed.
    fn job_of(&self, steps: RangeInclusive<usize>) -> Option<PauliJob> {
        let mut job = self.bare.clone();
        if steps.contains(&0) {
            job.observable.clone_from(&self.job.observable);
        }
        for step in self.as_met(steps).into_iter().rev().map(|number| self.step(number)) {
            let placed = |gate: &Clifford| Clifford { after: job.gates.len() + gate.after, ..gate.clone() };
            job.additions.cliffords.extend(step.cliffords.iter().map(placed));
            let first = job.gates.len();
            job.additions.blocks.extend(step.blocks.iter().map(|block| first + block.start..first + block.end));
            job.gates.extend_from_slice(&step.gates);
        }
        job.absorbed().map(|_| job)
    }

    fn cut(
        &mut self,
        layout: &Layout<'_>,
        steps: RangeInclusive<usize>,
        mut writer: CircuitWriter,
        point: &[f64],
        (frame, whole): (usize, Whole),
    ) -> Vec<Part> {
        let (first, last) = (*steps.start(), *steps.end());
        // A part is known by its step, and by how many of that step's gates are left after it.
        let seed = digest(&(point, self.links[frame].digest));
        let name = |number: usize, left: usize| digest(&(seed, self.links[number].digest, left));
        let after_step = |number| if (number, frame) == (0, 0) { After::Own } else { After::Part(name(number, 0)) };
        let mut after =
            (0..first).rfind(|&number| !self.is_met_first(self.step(number))).map_or(After::Nothing, after_step);
        let mut start: usize = self.links[steps.clone()].iter().map(|link| link.step.gates.len()).sum();
        let (mut rotations, mut parts) = (layout.rotations().peekable(), Vec::new());
        for number in self.as_met(steps) {
            start -= self.links[number].step.gates.len();
            let link = &self.links[number];
            let mut renaming = (link.renames && number > frame).then(|| self.renaming(&link.step)).flatten();
            if renaming.is_some() {
                writer = writer.renamed_sequel();
            }
            let cuts = if number == 0 { &self.job.additions.cuts[..] } else { &[] };
            let (mut stops, mut earlier_stops) = (Vec::new(), 0);
            let mut end_part = |writer: &mut CircuitWriter, stops: &[usize], left| {
                let first = std::mem::replace(&mut earlier_stops, stops.len());
                let (name, sequel) = (name(number, left), writer.sequel());
                let circuit = std::mem::replace(writer, sequel).into_bytes();
                // The ranks have the job's own gates, unless a step has changed them.
                parts.extend(((number, frame) != (0, 0)).then_some(Part {
                    name,
                    after,
                    renaming: renaming.take(),
                    circuit,
                    whole,
                    stops: (first, stops[first..].to_vec()),
                }));
                after = if left == 0 { after_step(number) } else { After::Part(name) };
            };
            let mut bits = 0;
            while let Some((place, gate)) = rotations.next_if(|(place, _)| *place >= start) {
                if bits >= PART_BITS {
                    end_part(&mut writer, &stops, place + 1 - start);
                    bits = 0;
                }
                stops.resize(cuts.partition_point(|cut| cut.rotations > place - start), writer.gate_count());
                let block = layout.block_of(place);
                writer.gate_of_block(&gate, &block).expect("a job's gates were checked");
                bits += BITS_PER_GATE + gate.shift.len() + gate.test.len() + block.len();
            }
            stops.resize(cuts.len(), writer.gate_count());
            end_part(&mut writer, &stops, 0);
        }
        self.sequel = Some((last, writer));
        parts
    }
}

fn negative_rates(step: &Step, point: &[f64]) -> f64 {
    step.gates.iter().filter(|gate| gate.angle.is_rate()).map(|gate| gate.angle.at(point).min(0.0)).sum()
}

fn sizes(step: &Step) -> [u64; 2] {
    let factors = step.gates.iter().map(|gate| gate.pauli.len() as u64).sum();
    [(step.gates.len() + step.cliffords.len()) as u64, factors]
}
