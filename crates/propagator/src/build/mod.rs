//! The build, a stage at a time. Terms travel straight to the ranks of their classes, and only zeros are filed.
//!
//! | step of a stage | modules | collectives |
//! | --- | --- | --- |
//! | find the classes that can make a pair | `asking` | one, if few can |
//! | `sweep` the `terms`, and send those that are called for, with the `mail` about `zeros` | `exchange` | a pass or a few |
//! | take the `arrivals` through the gates | `work`, `block`, `report` | |
//! | agree on the outcome, and look at the next stage | `survey` | one |
//!
//! A stage that proves too long is undone, and tried again with fewer gates. Its terms stay where they have gone.
//! The one whose visits outgrow four bytes is tried again too, and so is one that passes a `cap` on the terms.

/// Compiles a function for AVX-512, for AVX2 and for any processor, and chooses at run time.
macro_rules! vectorized {
    ($function:item) => {
        #[multiversion::multiversion(targets(
            "x86_64+avx512f+avx512bw+avx512dq+avx512vl+avx512vbmi+avx512vbmi2+gfni+bmi1+bmi2+popcnt",
            "x86_64+avx2+bmi1+bmi2+popcnt",
        ))]
        $function
    };
}

mod arrivals;
mod asking;
mod blind_spots;
mod block;
mod buckets;
mod by_byte;
mod cap;
mod classes;
mod dealing;
mod exchange;
mod fingerprint;
mod first_order;
mod gates;
mod homes;
mod index;
mod leaks;
mod lens;
mod listed;
mod live;
mod load;
mod losses;
mod mail;
mod mapper;
mod notice;
mod overflow;
mod reach;
mod report;
mod rotations;
mod row;
mod scan;
mod seeds;
mod sheets;
mod slopes;
mod squares;
mod survey;
mod sweep;
mod terms;
#[cfg(test)]
mod tests;
mod threshold;
mod undo;
mod work;
mod zeros;

use hashferry_core::engine;
use hashferry_core::engine::require;
use hashferry_core::{Result, Save, World};
use hashferry_packed::key::KeyMaps;
use hashferry_packed::ways::Fork;
use serde::{Deserialize, Serialize};
use zerocopy::FromZeros;

use self::arrivals::{Arrivals, Piling};
use self::asking::{Asking, Backoff};
use self::cap::Cap;
use self::dealing::Dealer;
use self::exchange::{Cargo, Exchange};
use self::fingerprint::{Fingerprint, Width};
use self::gates::Gates;
use self::homes::{Homes, Loads, Lodging};
use self::lens::Lens;
pub use self::live::{Cosines, OwnTerms, Standing};
use self::losses::Losses;
use self::mail::Mail;
use self::mapper::Mapper;
use self::notice::Packing;
use self::reach::{Extent, Reach};
use self::report::{Keeping, Sink};
use self::rotations::Rotations;
use self::row::{Form, SHORT_VISIT_BITS, VISIT_BITS};
pub use self::slopes::largest_written;
use self::survey::{Survey, Tally};
use self::sweep::Fate;
use self::terms::Terms;
pub use self::threshold::Threshold;
use self::undo::UndoLog;
use self::work::{Bounds, Work};
use super::Point;
use super::limits::{self, AGING_STAGES, FILED_ONE_IN, STAGE_GATES, fewer_if_wide};
use super::record::{Ids, Record};
use super::window::Window;
use super::{Algebra, Circuit};

/// What all ranks know of a build.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Position {
    reach: Reach,
    /// Whether rows are still due the last stage's cosines.
    owes_cosines: bool,
    /// Whether terms that are 0 are filed. Once they are, they always are.
    files_zeros: bool,
    lodging: Lodging,
    pairs: u64,
    largest_visit: u64,
    /// Of the next stage, or of a longer one.
    survey: Option<Survey>,
}

impl Position {
    const START: Self = Self {
        reach: Reach::FULL,
        owes_cosines: false,
        files_zeros: false,
        lodging: Lodging::Anywhere,
        pairs: 0,
        largest_visit: 0,
        survey: None,
    };
}

/// What is the same for all stages.
#[derive(Clone, Copy)]
pub struct Setting<'a> {
    pub circuit: &'a Circuit,
    pub point: &'a Point<'a>,
    pub threshold: Threshold,
    /// If not, it keeps only the terms that are not 0, and makes no blocks and no links.
    pub is_recorded: bool,
    /// No stage goes past this gate.
    pub end: usize,
    /// If it records nothing, it drops the terms under this size but for those that add to the value. Each gate that acts
    /// on a term shrinks it, so a long circuit's stages would otherwise mostly sweep terms that can no longer matter.
    pub fades_under: f64,
}

impl Setting<'_> {
    fn rotations(&self, gates: std::ops::Range<usize>) -> Result<Rotations> {
        Ok(Rotations::new(Window::load(self.circuit, gates)?, self.point, self.threshold))
    }

    /// The most that a stage which starts at a gate may have.
    fn rotations_from(&self, first: usize) -> Result<Rotations> {
        self.rotations(first..self.end.min(first + STAGE_GATES))
    }

    /// The most of a path that any gate can hand on, after all that could enlarge it.
    fn largest_share(&self) -> Result<f64> {
        let (mut sine, mut growth) = (0.0f64, 1.0);
        for first in (0..self.end).step_by(STAGE_GATES) {
            let stage = self.rotations_from(first)?;
            sine = stage.turns.iter().fold(sine, |sine, turn| sine.max(turn.0.abs()));
            growth *= stage.growth();
        }
        Ok(sine * growth)
    }
}

pub struct Build {
    position: Position,
    terms: Terms,
    mail: Mail,
    record: Record,
    /// See [`Threshold::has_heavy_term`]. The circuit at hand may be a later part, which has no terms.
    has_heavy_term: bool,
    /// Afresh, the [`losses`] on this rank so far.
    losses: Losses,
    /// Whether those have all leaks since the first gate.
    counts_leaks: bool,
    backoff: Backoff,
    cap: Option<Cap>,
    scratch: Scratch,
}

/// Memory that each stage uses afresh.
struct Scratch {
    lens: Lens,
    /// The lens is where the last stage left it for its survey of the next.
    has_looked_ahead: bool,
    block_maps: KeyMaps,
    /// That of the fingerprints which those give.
    seed: Option<u64>,
    block_mapper: Mapper,
    /// From a stage's blocks to its verdict, it has the filter's memory.
    undo_log: UndoLog,
    filter: Asking,
    exchange: Exchange,
    arrivals: Arrivals,
    work: Work,
}

impl Build {
    fn new(world: &World, position: Position, terms: Terms, mail: Mail, record: Record) -> Result<Self> {
        let (budget, words) = (world.budget(), terms.words);
        let (lens, block_maps) = (Lens::new(budget, words)?, KeyMaps::new(budget, words)?);
        let (exchange, arrivals, work) = (Exchange::new(world)?, Arrivals::new(budget), Work::new(budget, words));
        Ok(Self {
            position,
            terms,
            mail,
            record,
            has_heavy_term: false,
            losses: Losses::default(),
            counts_leaks: false,
            backoff: Backoff::default(),
            cap: None,
            scratch: Scratch {
                lens,
                has_looked_ahead: false,
                block_maps,
                seed: None,
                block_mapper: Mapper::new(budget, words),
                undo_log: UndoLog::new(world),
                filter: Asking::new(budget),
                exchange,
                arrivals,
                work,
            },
        })
    }

    /// Makes stage 0. It involves no other rank.
    pub fn start(world: &World, mut setting: Setting<'_>, algebra: &mut dyn Algebra) -> Result<Self> {
        let has_heavy_term = seeds::has_heavy_term(setting, algebra)?;
        setting.threshold.has_heavy_term = has_heavy_term;
        let seeds_fit = Ids::new(0, world.size()).own(setting.circuit.term_count() as u64) >> SHORT_VISIT_BITS == 0;
        let visit = if seeds_fit { Form::VISIT.with(Form::SHORT_VISIT) } else { Form::VISIT };
        let form = if setting.is_recorded { visit } else { Form::BARE };
        let (mut terms, mut record) = (Terms::new(world.budget(), setting.circuit.words(), form), Record::new(world));
        seeds::sow(world, setting, &mut terms, &mut record)?;
        Ok(Self {
            cap: Cap::new(setting)?,
            has_heavy_term,
            ..Self::new(world, Position::START, terms, Mail::new(world, Width::Narrow)?, record)?
        })
    }

    /// `None` unless the last commit was cut in the build.
    pub fn restore(world: &mut World, words: usize) -> Result<Option<Self>> {
        let Some(position) = world.saved().optional_value("travelling build")? else { return Ok(None) };
        let (terms, mail, record) = (Terms::restore(world, words)?, Mail::restore(world)?, Record::restore(world)?);
        let has_heavy_term = world.saved().optional_value("heavy term")?.unwrap_or(false);
        let squares = world.saved().optional_value("losses of squares")?.unwrap_or(0.0);
        let leaks: Option<f64> = world.saved().optional_value("leaks")?;
        let (losses, counts_leaks) = (Losses { squares, leaks: leaks.unwrap_or_default() }, leaks.is_some());
        let backoff = world.saved().optional_value("stages without a filter")?.unwrap_or_default();
        Ok(Some(Self {
            backoff,
            cap: world.saved().optional_value("cap on terms")?,
            has_heavy_term,
            losses,
            counts_leaks,
            ..Self::new(world, position, terms, mail, record)?
        }))
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        self.terms.save(save.value("travelling build", &self.position).value("heavy term", &self.has_heavy_term));
        self.mail.save(save.value("losses of squares", &self.losses.squares));
        if self.counts_leaks {
            save.value("leaks", &self.losses.leaks);
        }
        if let Some(cap) = &self.cap {
            save.value("cap on terms", cap);
        }
        self.record.save(save.value("stages without a filter", &self.backoff));
    }

    pub fn own_terms(&self) -> usize {
        self.terms.len() + self.mail.zeros.len()
    }

    /// The visits and pairs of this rank's largest block in this attempt.
    pub fn largest_block(&self) -> usize {
        self.record.largest_block
    }

    pub fn stages(&self) -> usize {
        self.record.stages.len()
    }

    pub fn number_visits_from(&mut self, least_visit: u32) {
        self.record.least_visit = least_visit.into();
    }

    pub fn gates_done(&self) -> usize {
        self.record.last().end_gate as usize
    }

    /// Has it add up its leaks. It must not have passed a gate.
    pub fn count_leaks(&mut self) {
        self.counts_leaks = true;
    }

    pub fn stop_counting_leaks(&mut self) {
        self.counts_leaks = false;
    }

    /// Those on this rank, if all were counted.
    pub fn leaks(&self) -> Option<f64> {
        self.counts_leaks.then_some(self.losses.leaks)
    }

    /// Adds what only the build knows.
    fn complete<'a>(&self, mut setting: Setting<'a>) -> Setting<'a> {
        setting.threshold.has_heavy_term = self.has_heavy_term;
        setting.threshold.counts_leaks = self.counts_leaks;
        self.cap.iter().for_each(|cap| setting.threshold.raise_to(cap.cut_off));
        setting
    }

    /// The gates whose cosines the rows are due.
    fn owed(&self, setting: Setting<'_>) -> Result<Rotations> {
        setting.rotations(if self.position.owes_cosines { self.record.last().gates() } else { 0..0 })
    }

    /// Builds the next stage, or finds out that it must be shorter.
    pub fn step(&mut self, world: &mut World, setting: Setting<'_>, algebra: &mut dyn Algebra) -> Result<()> {
        let end = self.make_room(world, setting, algebra)?;
        let setting = self.complete(Setting { end, ..setting });
        let (first, stages, words) = (self.gates_done(), self.stages(), self.terms.words);
        self.draw_fingerprints(world, setting)?;
        if !(std::mem::take(&mut self.scratch.has_looked_ahead) && self.scratch.lens.is_within(self.position.reach)) {
            let (last, next) = (self.owed(setting)?, setting.rotations_from(first)?);
            self.scratch.lens.move_to(&last, next, self.position.reach, stages, setting.threshold)?;
        }
        let extent = self.scratch.lens.extent();
        if self.scratch.lens.next.has_small_gate() && !self.terms.has_first_orders() {
            self.terms.add_first_orders();
        }
        if self.terms.has_first_orders() && self.terms.largest_share.is_none() {
            self.terms.largest_share = Some(setting.largest_share()?);
        }
        let survey = match self.position.survey.take().filter(|survey| survey.serves(extent.gates)) {
            Some(survey) => survey,
            None => self.tally(world, setting, Tally::new())?.survey(words, &self.scratch.lens, world.size(), stages),
        };
        if self.change_filing(world, setting, &survey)? {
            return Ok(());
        }
        let Scratch { filter, lens, exchange, .. } = &mut self.scratch;
        lens.classes.go_home = survey.room.for_rows;
        if self.backoff.is_waiting() && survey.may_pair && !survey.has_flood {
            filter.clear();
        } else {
            filter.gather(world, &survey, &self.terms, lens, &mut exchange.sweep.listed)?;
        }
        let has_filter = filter.if_gathered().is_some();
        // The classes of one gate are its pairs, so that always goes through.
        if survey.has_flood && extent.gates > 1 && !self.scratch.filter.calls_none() {
            self.position.reach.shorten(extent, &self.scratch.lens.next);
            return Ok(());
        }
        let bounds = Bounds::new(survey.terms, world.size(), setting, algebra);
        self.move_terms(world, setting, &survey, algebra)?;
        // No notice is unsent now.
        self.widen_fingerprints(world, survey.terms - survey.rows);
        if self.position.files_zeros {
            self.mail.await_blocks(world);
        }
        self.scratch.undo_log.trade(world, self.scratch.filter.memory());
        if let Some(cap) = &self.cap {
            self.scratch.work.additions = cap.begin_stage(world, extent.gates, words);
        }
        let (own, losses) = self.run_blocks(world, setting, bounds, algebra)?;
        self.mail.end_blocks()?;

        // One reduction brings the verdict and surveys the next stage, so that is taken to be as long as it could be.
        let (lens, reach) = (&mut self.scratch.lens, self.position.reach.at_best(extent, bounds));
        let last = std::mem::take(&mut lens.next);
        lens.move_to(&last, setting.rotations_from(first + extent.gates)?, reach, stages + 1, setting.threshold)?;
        let all = self.tally(world, setting, own)?;
        if all.largest_class > bounds.class_terms {
            self.position.reach.shorten(extent, &last);
            self.undo()?;
        } else if setting.is_recorded && all.largest_visit >> self.terms.form().visit_bits() != 0 {
            self.undo()?;
            self.terms.lengthen_visits()?;
        } else if let Some(cap) = &mut self.cap
            && !cap.accepts(world, first, &self.scratch.work.additions, self.terms.len())?
        {
            self.undo()?;
        } else {
            self.losses += losses;
            if has_filter {
                self.backoff.note_filter(all.taken, survey.acted)
            } else {
                self.backoff.note_no_filter()
            }
            self.confirm(world, setting, extent, [&own, &all], bounds)?;
        }
        self.free_scratch(world, bounds);
        Ok(())
    }

    /// Only a build that files no terms can go on with another circuit.
    fn draw_fingerprints(&mut self, world: &World, setting: Setting<'_>) -> Result<()> {
        let (seed, lodging, scratch) = (setting.circuit.digest(), self.position.lodging, &mut self.scratch);
        if scratch.seed.replace(seed) != Some(seed) {
            let homes = if lodging == Lodging::Anywhere { None } else { Homes::find(setting, world.size())? };
            Fingerprint::set_maps(&mut scratch.block_maps, self.terms.words, seed, homes.as_ref())?;
            scratch.block_mapper.forget();
            scratch.lens.classes.homes = homes.filter(|_| lodging == Lodging::AtHome);
        }
        Ok(())
    }

    fn widen_fingerprints(&mut self, world: &World, filed: u64) {
        // Homes that are uneven may tell no two keys apart.
        let lost_bits =
            if self.position.lodging == Lodging::MovedOut { Lodging::MovedOut.home_bits(world.size()) } else { 0 };
        self.mail.unsent.width = self.mail.unsent.width.max(Width::needed(filed << lost_bits, self.terms.words));
    }

    /// Begins to file zeros, or gives up their homes. Returns whether it did, since the stage then takes another survey.
    fn change_filing(&mut self, world: &mut World, setting: Setting<'_>, survey: &Survey) -> Result<bool> {
        if !self.position.files_zeros
            && setting.is_recorded
            && Fork::FiledZeros.take(FILED_ONE_IN * survey.zeros > survey.rows)
        {
            return self.begin_filing(world, setting).map(|()| true);
        }
        if self.position.lodging != Lodging::AtHome || survey.room.for_zeros {
            return Ok(false);
        }
        if survey.has_mail || survey.terms > survey.rows {
            self.move_out(world, survey.terms)?;
        } else {
            self.position.lodging = Lodging::Anywhere;
        }
        self.scratch.seed = None;
        Ok(true)
    }

    fn packing(&self, world: &World) -> Packing {
        Packing::new(world.size(), self.position.largest_visit, self.mail.unsent.width)
            .with_lodging(self.position.lodging)
    }

    /// Frees the memory that the last few stages have not used, and on many ranks that of this stage too.
    fn free_scratch(&mut self, world: &mut World, bounds: Bounds) {
        self.terms.close_gaps();
        self.scratch.undo_log.trade(world, self.scratch.filter.memory());
        if Fork::Lean.take(limits::is_lean(world.size())) {
            self.terms.sheets.bytes.trim();
            self.scratch.filter.discard();
            self.scratch.arrivals.discard();
            if self.scratch.work.is_swollen(bounds) {
                self.scratch.work = Work::new(world.budget(), self.terms.words);
            }
        }
        if !self.stages().is_multiple_of(AGING_STAGES) {
            return;
        }
        engine::age_posts(world);
        self.terms.sheets.bytes.age();
        self.mail.age();
        self.scratch.filter.age();
        self.scratch.exchange.age();
        self.scratch.arrivals.age();
        self.scratch.work.age();
    }

    /// Adds what this rank has to say besides its blocks' outcome, and what the lens shows of its rows.
    fn tally(&mut self, world: &mut World, setting: Setting<'_>, mut own: Tally) -> Result<Tally> {
        (own.notices, own.answers) = (self.mail.unsent.len() as u64, self.mail.owed.len() as u64);
        let visits = self.record.visits() + own.visits * u64::from(setting.is_recorded);
        (own.filed, own.largest_visit) = (self.mail.zeros.len() as u64, Ids::of(world).own(visits));
        let (keeping, Scratch { lens, exchange, .. }) = (self.keeping(setting), &mut self.scratch);
        let mut loads = Loads { most_filed: own.filed, ..Loads::new_zeroed() };
        own.sample(&self.terms, lens, &mut exchange.sweep.listed, keeping == Keeping::Rows, &mut loads)?;
        let all = if self.position.lodging == Lodging::AtHome {
            self.mail.unsent.sample(&mut loads);
            own.add_up_with(world, loads)?
        } else {
            own.add_up(world)?
        };
        let is_numbered = all.largest_visit / u64::from(world.size()) < u32::MAX.into();
        require!(is_numbered, "a process has under 2^32 visits in a build; use more processes");
        let visit_bits = VISIT_BITS.min(Ids::of(world).most_bits());
        require!(all.largest_visit >> visit_bits == 0, "a build has at most 2^{visit_bits} visits");
        self.position.largest_visit = all.largest_visit;
        Ok(all)
    }

    fn keeping(&self, setting: Setting<'_>) -> Keeping {
        match (setting.is_recorded, self.position.files_zeros) {
            (false, _) => Keeping::Values,
            (true, false) => Keeping::Rows,
            (true, true) => Keeping::Files,
        }
    }

    /// Sweeps the rows, and leaves in the arrivals those that this rank takes through the stage.
    fn move_terms(
        &mut self,
        world: &mut World,
        setting: Setting<'_>,
        survey: &Survey,
        algebra: &mut dyn Algebra,
    ) -> Result<()> {
        let packing = self.packing(world);
        let (keeping, Scratch { lens, block_maps, block_mapper, filter, exchange, arrivals, .. }) =
            (self.keeping(setting), &mut self.scratch);
        let (asking, is_alone) = (filter.if_gathered(), !survey.has_mail && filter.calls_none());
        let fate = match keeping {
            Keeping::Values => Fate::afresh(setting.threshold, setting.fades_under),
            Keeping::Files if !is_alone => Fate::Filed(block_maps, block_mapper),
            _ => Fate::Stays,
        };
        exchange.sweep.start(&mut self.terms, lens)?;
        let piling = Piling::new(survey.acted / u64::from(world.size()), asking.is_some() || self.backoff.is_waiting());
        let dealer = Dealer { dealing: survey.dealing.as_ref(), processes: world.size() };
        let mut rules = sweep::Rules {
            lens,
            algebra,
            fate,
            asking,
            piling,
            dealer,
            are_most_acted: 2 * survey.acted > survey.rows,
        };
        arrivals.start(&mut self.terms, piling)?;
        if is_alone {
            exchange.sweep.finish_alone(&mut self.terms, &mut rules, &mut self.mail.unsent)?;
        } else {
            let mut cargo = Cargo {
                terms: &mut self.terms,
                mail: &mut self.mail,
                links: &mut self.record.links,
                arrivals,
                packing,
            };
            let pass_bytes = limits::pass_bytes(survey.terms, world.size());
            exchange.run(world, &mut cargo, Some(&mut rules), pass_bytes)?;
        }
        self.losses += std::mem::take(&mut exchange.sweep.losses);
        self.position.owes_cosines = false;
        Ok(())
    }

    /// Returns their outcome and their [`losses`].
    fn run_blocks(
        &mut self,
        world: &World,
        setting: Setting<'_>,
        bounds: Bounds,
        algebra: &mut dyn Algebra,
    ) -> Result<(Tally, Losses)> {
        let (keeping, Scratch { lens, block_maps, block_mapper, undo_log, exchange, arrivals, work, .. }) =
            (self.keeping(setting), &mut self.scratch);
        let (mut own, mut losses) = (Tally::new(), Losses::default());
        if !arrivals.is_empty() {
            let gates = Gates::new(lens, block_maps, &self.terms, algebra)?;
            block_mapper.forget();
            block_mapper.prepare(gates.maps, &self.terms)?;
            let (terms, record, notices) = (&mut self.terms, &mut self.record, &mut self.mail.unsent);
            let mut sink =
                Sink { terms, undo_log, record, notices, ids: Ids::of(world), keeping, visits: 0, pairs: 0, losses };
            // A stage of one gate cannot be shortened, so it has no limit.
            let bounds = if gates.sines.len() == 1 {
                Bounds { class_terms: u64::MAX / 2, pairs: usize::MAX, ..bounds }
            } else {
                bounds
            };
            own.largest_class =
                work.run((arrivals, &mut exchange.sweep.listed, block_mapper), &gates, algebra, bounds, &mut sink)?;
            (own.visits, own.pairs, losses) = (sink.visits, sink.pairs, sink.losses);
        }
        Ok((own, losses))
    }

    /// Takes back all that a stage's blocks have done.
    fn undo(&mut self) -> Result<()> {
        self.terms.drop_made();
        self.mail.unsent.clear();
        self.record.give_up_stage();
        self.scratch.undo_log.undo(&mut self.terms)
    }

    fn confirm(
        &mut self,
        world: &World,
        setting: Setting<'_>,
        extent: Extent,
        [own, all]: [&Tally; 2],
        bounds: Bounds,
    ) -> Result<()> {
        let (first, next, gates, position) = (self.gates_done(), self.stages() + 1, extent.gates, &mut self.position);
        if all.pairs > 0 {
            position.reach.adapt(extent, all.largest_class, bounds);
        }
        (position.owes_cosines, position.pairs) = (true, position.pairs + all.pairs);
        position.survey = (first + gates < setting.end || setting.is_recorded)
            .then(|| all.survey(self.terms.words, &self.scratch.lens, world.size(), next));
        self.scratch.has_looked_ahead = position.survey.is_some();
        self.record.end_stage(first..first + gates, [own.visits * u64::from(setting.is_recorded), all.visits])
    }

    /// Ends the build. `matters` is given the latest visit of each term that is worth something.
    ///
    /// Returns the terms and the pairs, over all ranks.
    pub fn finish(
        self,
        world: &mut World,
        words: usize,
        algebra: &mut dyn Algebra,
        mut matters: impl FnMut(u64) -> Result<()>,
    ) -> Result<(Record, [u64; 2])> {
        let packing = self.packing(world);
        let Self { position, mut terms, mut mail, mut record, scratch, .. } = self;
        let Scratch { mut exchange, mut arrivals, .. } = { scratch };
        arrivals.start(&mut terms, Piling::NO_ROWS)?;
        if let Some(survey) = position.survey.filter(|survey| survey.has_mail) {
            let mut cargo = Cargo {
                terms: &mut terms,
                mail: &mut mail,
                links: &mut record.links,
                arrivals: &mut arrivals,
                packing,
            };
            // The second run brings the answers to the first one's last pass.
            for _ in 0..2 {
                exchange.run(world, &mut cargo, None, limits::pass_bytes(survey.terms, world.size()))?;
            }
        }
        drop((exchange, arrivals));
        world.release_scratch();
        let mut count = [(terms.len() + mail.zeros.len()) as u64];
        mail.zeros.filings().filter(|filing| filing.has_worth()).try_for_each(|filing| matters(filing.visit()))?;
        drop(mail);
        let mut worths = vec![0.0; fewer_if_wide(algebra.block_terms().min(terms.len()), words)];
        terms.each_batch(
            worths.len(),
            |_| true,
            |keys, places| {
                algebra.worth(keys, &mut worths[..places.len()])?;
                let mut of_worth = places.iter().zip(&worths).filter(|(_, worth)| **worth != 0.0);
                of_worth.try_for_each(|(&place, _)| matters(terms.visit(place)))
            },
        )?;
        world.all_reduce(&mut count, |a, b| a + b)?;
        Ok((record, [count[0], position.pairs]))
    }
}
