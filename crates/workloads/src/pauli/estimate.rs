//! A job's size, which is unknown until it is built, and the memory that follows from it.
//!
//! A bound settles small jobs. For others, pilots build the job with a coarser cut-off, and their growth is
//! extrapolated. That settles it only if the job fits with a wide margin. Otherwise the job itself is built and
//! counted, if this machine can hold it.

use hashferry::{Prediction, Result, Sizes, Table, Traffic, first_hash};

use super::census::{Census, Counts, Spare, census};
use super::circuit::{Header, Mode, pack};
use super::effort::Effort;
use super::found::cohorts;
use super::limits::{
    ANSWER_COPIES, CENSUS_BUCKET_BITS, EFFORT_TRUST, LANES, LARGEST_PILOT_SHARE, LARGEST_PILOT_TERMS, LASTING_GROWTH,
    MARGIN, MARGIN_PER_STEP, PAGE_ENDS_BYTES, PAIRS_PER_LAYER, SHORTEST_GENERATION_STEPS, SMALLEST_PILOT_TERMS,
    STEADY_PILOT_TERMS, WINDOW_GATES,
};
use super::sweeps::Adjoint;
use super::window::Cell;
use crate::job::PauliJob;

/// What an [`estimate`] is for.
#[derive(Clone, Copy)]
pub struct Question<'a> {
    /// P.
    pub processes: u32,
    /// Whether a job with this need at P would be accepted.
    pub accepts: &'a dyn Fn(&Prediction) -> bool,
    /// What this process may use for counting.
    pub spare: Spare,
    /// The figure itself is wanted, so knowing that the job fits by far is not enough.
    pub is_for_plan: bool,
}

/// What is known of a job's size.
#[derive(Clone, Debug)]
pub struct Estimate {
    header: Header,
    census: Census,
    /// How many times the likeliest size the census is. Only memory needs that margin: a full disk loses no commit.
    margin: f64,
    is_lower_bound: bool,
}

/// Finds out as much about a job's size as the question needs.
pub fn estimate(job: &PauliJob, question: Question<'_>) -> Result<Estimate> {
    let (header, payload) = pack(job, Mode::default());
    let sized = |census| Estimate { header, census, margin: 1.0, is_lower_bound: false };
    let settles =
        |estimate: &Estimate| !question.is_for_plan && (question.accepts)(&estimate.predict(question.processes));
    let everything = sized(upper_bound(job, &header));
    if settles(&everything) {
        return Ok(everything);
    }

    if question.spare.bytes == 0 {
        return Ok(Estimate { is_lower_bound: true, ..sized(Census::default()) });
    }
    let (spare, mut parents_at) = (question.spare, steps_to_parents(job, &header).filter(|_| !question.is_for_plan));
    let (mut pilots, mut guess, mut may_fit_here) = (Vec::<(u32, Census)>::new(), None, true);
    let mut steps = coarsest(&header);
    while steps > 0 {
        if let Some(steps) = parents_at.take_if(|parents_at| *parents_at >= f64::from(steps))
            && let Some(parents) = census(&payload, &with_threshold_raised(&header, steps), false, spare)?
        {
            let ample = Estimate { margin: MARGIN, ..sized(with_children(&parents, &header, steps)) };
            if settles(&ample) {
                return Ok(ample);
            }
        }
        let Some(pilot) = census(&payload, &coarsened(&header, steps), false, spare)? else { break };
        let (terms, is_small) = (pilot.total.terms, pilot.total.terms < SMALLEST_PILOT_TERMS);
        let mut is_last = false;
        // The growth of small pilots is too noisy over one step.
        let apart = |earlier: &Census| if earlier.total.terms < STEADY_PILOT_TERMS { 2 } else { 1 };
        if let Some(earlier) =
            pilots.iter().rfind(|earlier| earlier.0 >= steps + apart(&earlier.1)).filter(|_| !is_small)
        {
            let grown = |most_growth, margin| sized(extrapolate(earlier, steps, &pilot, most_growth, margin));
            let margin = MARGIN * MARGIN_PER_STEP.powi(steps as i32);
            let ample = Estimate { margin, ..grown(f64::INFINITY, margin) };
            if settles(&ample) {
                return Ok(ample);
            }
            // Even the modest guess tends to be high, since growth slows as the cut-off gets finer.
            let modest = grown(LASTING_GROWTH, 1.0);
            may_fit_here = modest.predict(1).peak_bytes() / 2 <= spare.bytes;
            is_last = match may_fit_here {
                true => question.is_for_plan || terms > modest.census.total.terms * LARGEST_PILOT_SHARE,
                false => terms > LARGEST_PILOT_TERMS,
            };
            guess = Some(grown(f64::INFINITY, 1.0));
        }
        pilots.push((steps, pilot));
        if is_last {
            break;
        }
        steps = steps.saturating_sub(if is_small && has_threshold(&header) { 2 } else { 1 });
    }

    if may_fit_here && let Some(exact) = census(&payload, &header, true, spare)? {
        return Ok(sized(exact));
    }
    let least = Estimate { is_lower_bound: true, ..sized(pilots.pop().unwrap_or_default().1) };
    Ok(guess.filter(|_| question.is_for_plan).unwrap_or(least))
}

/// The lesser of two bounds. One is every string that the gates could make, paired in every layer. The other holds
/// because the sum of the squared coefficients never grows, which limits the terms that can pass the threshold.
pub fn upper_bound(job: &PauliJob, header: &Header) -> Census {
    let (entries, layers) = (job.observable.len() as f64, header.layers as f64);
    let strings = 4f64.powf(job.qubits.into()).min(entries * 2f64.powf(layers));
    let least = header.min_coefficient.unwrap_or(0.0);
    // Without a threshold this is not finite, and `min` then gives the other bound.
    let squares: f64 = job.observable.iter().map(|term| (term.coefficient / least).powi(2)).sum();
    let (pairs, most_asks) = (squares * header.squared_sines, strings.min(squares));
    let (terms, ends) = (strings.min(entries + pairs), (strings * layers).min(2.0 * pairs));
    let total = Counts { terms, ends, kept_terms: terms, kept_ends: ends };
    let most_listed = terms.min(most_asks * (1 + WINDOW_GATES) as f64);
    Census { total, most_asks: most_asks.min(terms), most_listed, ..Census::default() }
}

fn has_threshold(header: &Header) -> bool {
    header.min_coefficient.is_some_and(|least| least > 0.0)
}

/// The steps to a cut-off that leaves next to nothing. A step doubles the threshold, or else lowers the weight by 1.
fn coarsest(header: &Header) -> u32 {
    match header.min_coefficient.filter(|_| has_threshold(header)) {
        Some(least) => (header.largest_coefficient.log2() - least.log2() - 2.0) as u32,
        None => header.max_weight.unwrap_or(0).min(32 * header.words as u32).saturating_sub(1),
    }
}

fn coarsened(header: &Header, steps: u32) -> Header {
    if has_threshold(header) {
        with_threshold_raised(header, steps.into())
    } else {
        Header { max_weight: Some(coarsest(header) + 1 - steps), ..*header }
    }
}

fn with_threshold_raised(header: &Header, steps: f64) -> Header {
    Header { min_coefficient: header.min_coefficient.map(|least| least * steps.exp2()), ..*header }
}

/// When all angles are small, terms come in generations, each a sine smaller than the last. Their number jumps as the
/// threshold passes one and is level in between, so any finer pilot than this may be as large as the job. This one
/// makes exactly the terms that are large enough to ask for others.
fn steps_to_parents(job: &PauliJob, header: &Header) -> Option<f64> {
    // Near a right angle, it is the part that stays behind that is small.
    let smaller_part = |(sine, cosine): (f64, f64)| sine.abs().min(cosine.abs());
    let parts = job.gates.iter().map(|gate| smaller_part(gate.angle.at(&job.parameters).sin_cos()));
    let steps = -parts.fold(0.0, f64::max).log2();
    (has_threshold(header) && (SHORTEST_GENERATION_STEPS..=f64::from(coarsest(header))).contains(&steps))
        .then_some(steps)
}

/// One more generation: each term makes one in every layer, or more come of contributions that add up.
fn with_children(parents: &Census, header: &Header, steps: f64) -> Census {
    let growth = MARGIN * (header.layers as f64).max(LASTING_GROWTH.powf(steps));
    let terms = parents.total.terms * growth;
    let ends = parents.total.ends.max(2.0 * parents.total.terms) * growth;
    let total = Counts { terms, ends, kept_terms: terms, kept_ends: ends };
    Census { total, most_asks: parents.most_asks * growth, most_listed: terms, ..Census::default() }
}

/// Carries the growth from an earlier pilot to this one on over the steps that are left.
fn extrapolate(earlier: &(u32, Census), steps: u32, pilot: &Census, most_growth: f64, margin: f64) -> Census {
    let power = 1.0 / f64::from(earlier.0 - steps);
    let each_step = pilot.total.zip(earlier.1.total, |now, then| (now / then.max(1.0)).powf(power));
    // The earlier pilot has the observable's terms at least, but may have next to no pairs.
    let ends = each_step.ends.min(LASTING_GROWTH.max(each_step.terms));
    let [terms, ends] =
        [each_step.terms, ends].map(|growth| margin * growth.clamp(1.0, most_growth).powi(steps as i32));
    Census {
        total: pilot
            .total
            .zip(Counts { terms, ends, kept_terms: terms, kept_ends: ends }, |count, growth| count * growth),
        buckets: Vec::new(),
        most_asks: pilot.most_asks * terms,
        most_listed: pilot.most_listed * terms,
        // The first layers soon make all the terms that they can, so a finer cut-off moves the work to later ones.
        effort: pilot.effort.zip(earlier.1.effort, |now, then| {
            now * ((now / then.max(1.0)).powf(power).clamp(1.0, LASTING_GROWTH) / LASTING_GROWTH).powi(steps as i32)
        }),
    }
}

impl Estimate {
    /// The need at P processes, in whichever phase it is largest.
    pub fn predict(&self, processes: u32) -> Prediction {
        let (header, size) = (&self.header, f64::from(processes));
        let (fullest, key_bytes) = (self.fullest(processes), 8.0 * header.words as f64);
        // The library adds the margin for chance itself, so counts go in as if every rank were the fullest.
        let skew = (size * fullest.ends / self.census.total.ends).max(1.0);
        let sizes = |terms: f64, ends: f64, record_bytes: f64| Sizes {
            keys: (size * terms) as u64,
            layers: header.layers as u64,
            entries: (size * ends / 2.0) as u64,
            tag_bits: 2,
            largest_round: (skew * self.census.most_asks) as u64,
            record_bytes: record_bytes as u64,
            value_bytes: 2 * 8,
            traffic: Traffic::Shifts { distinct: header.distinct_gates as u64 },
            fixed_bytes: header.table_bytes(processes) + PAGE_ENDS_BYTES,
            ..Sizes::default()
        };
        let phase = |sizes: Sizes, parts: &[(&str, f64)]| {
            let mut prediction = sizes.predict(processes);
            prediction.parts.extend(parts.iter().map(|&(name, bytes)| (name.to_owned(), with_huge_pages(bytes))));
            prediction.parts.retain(|&(_, bytes)| bytes > 0);
            let own_bytes: f64 = parts.iter().map(|(_, bytes)| bytes * size).sum();
            prediction.disk_bytes = prediction.disk_bytes.saturating_add(own_bytes as u64);
            prediction
        };
        let Counts { terms, ends, kept_terms, kept_ends } = fullest;
        let kept_terms = kept_terms + (LANES * cohorts(terms as usize)) as f64;
        let listed = Prediction::fullest_share((skew * self.census.most_listed) as u64, processes) as f64;
        let index_bytes = Table::bytes_per_key(header.words) as f64 - key_bytes;
        let results_bytes = 8.0 * header.points as f64 * header.result_row() as f64;
        let kept = sizes(kept_terms, kept_ends, 0.0);
        let pruned_keys = ("pruned keys", kept_terms * key_bytes);
        let build_values = terms * (size_of::<Cell>() as f64 + 0.125) + listed * 12.0;
        let replay_values = kept_terms * size_of::<Adjoint>() as f64;
        let phases = [
            phase(
                sizes(terms, ends, key_bytes + 8.0),
                &[("keys", terms * key_bytes), ("index", terms * index_bytes), ("values", build_values)],
            ),
            phase(
                sizes(terms, ends + kept_ends, 0.0),
                &[("keys", terms * key_bytes), ("renumbering", terms * 4.125 + kept_terms * 4.0)],
            ),
            phase(
                Sizes { largest_round: 0, ..kept.clone() },
                &[("keys", terms * key_bytes + kept_terms * 4.125), pruned_keys],
            ),
            phase(
                kept,
                &[
                    pruned_keys,
                    ("values", replay_values),
                    ("saved values", kept_ends * 8.0),
                    ("results", results_bytes * (1 + ANSWER_COPIES) as f64),
                ],
            ),
        ];
        let disk_bytes = phases.iter().fold(0, |most, phase| phase.disk_bytes.max(most));
        let worst = phases.into_iter().max_by_key(Prediction::peak_bytes).unwrap_or_default();
        Prediction {
            disk_bytes: (disk_bytes as f64 / self.margin) as u64,
            // The journal holds up to half of what an image rewrites: the values, a point and a gradient.
            journal_bytes: (build_values.max(replay_values) / 2.0 + 8.0 * header.parameters as f64) as u64,
            is_lower_bound: self.is_lower_bound,
            ..worst
        }
    }

    /// How the build's time at P processes is spread over its layers, as far as a pilot or a count has shown.
    pub fn effort(&self, processes: u32) -> Effort {
        let pairs = self.census.total.ends / 2.0 / self.margin / f64::from(processes);
        let busy = pairs / (pairs + PAIRS_PER_LAYER * (1 + self.header.layers) as f64);
        self.census.effort.blended(EFFORT_TRUST * busy)
    }

    /// The most that any rank has of each thing.
    fn fullest(&self, processes: u32) -> Counts {
        let Census { total, buckets, .. } = &self.census;
        if buckets.is_empty() {
            return total.zip(*total, |count, _| Prediction::fullest_share(count as u64, processes) as f64);
        }
        // A bucket that two ranks share counts for both.
        let bucket_of = |hash: u64| (hash >> (32 - CENSUS_BUCKET_BITS)) as usize;
        let of_rank = |rank: u32| {
            let own = &buckets[bucket_of(first_hash(rank, processes))..=bucket_of(first_hash(rank + 1, processes) - 1)];
            own.iter().fold(Counts::default(), |sum, bucket| sum.zip(*bucket, |a, b| a + b))
        };
        (0..processes).map(of_rank).fold(Counts::default(), |most, share| most.zip(share, f64::max))
    }
}

/// An array that has grown large may hold one huge page more than it uses.
fn with_huge_pages(bytes: f64) -> u64 {
    (bytes + (bytes / 8.0).min((2 << 20) as f64)) as u64
}
