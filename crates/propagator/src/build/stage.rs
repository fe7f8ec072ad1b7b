//! The steps of one stage, in their order.

use hashferry_core::engine::require;
use hashferry_core::{Result, World};
use zerocopy::FromZeros;

use super::arrivals::Piling;
use super::dealing::Dealer;
use super::exchange::Cargo;
use super::gates::Gates;
use super::homes::{Loads, Lodging};
use super::losses::Losses;
use super::reach::Extent;
use super::report::{Keeping, Sink};
use super::row::VISIT_BITS;
use super::scratch::Scratch;
use super::survey::{Survey, Tally};
use super::sweep::{self, Fate};
use super::work::Bounds;
use super::{Build, Cosines, Setting};
use crate::record::Ids;
use crate::{Algebra, limits};

impl Build {
    /// Builds the next stage, or finds out that it must be shorter.
    pub fn step(&mut self, world: &mut World, setting: Setting<'_>, algebra: &mut dyn Algebra) -> Result<()> {
        let end = self.make_room(world, setting, algebra)?;
        let setting = self.complete(Setting { end, ..setting });
        let (first, stages, words) = (self.gates_done(), self.stages(), self.terms.words);
        self.draw_fingerprints(world, setting)?;
        self.aim_draws(setting, algebra)?;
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
        let bounds = Bounds::new((survey.terms, stages), world.size(), setting, algebra);
        if survey.has_flood && !bounds.is_one_class && extent.gates > 1 && !self.scratch.filter.calls_none() {
            self.position.reach.shorten(extent, &self.scratch.lens.next);
            return Ok(());
        }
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
        self.drawing().iter_mut().for_each(|drawing| drawing.begin_blocks());
        let largest_block = self.record.largest_block;
        let (own, losses) = self.run_blocks(world, setting, bounds, algebra)?;
        if bounds.is_one_class {
            // It predicts the memory on more ranks, which make no such block.
            self.record.largest_block = largest_block;
        }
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
            self.terms.lengthen_visits(Cosines::Applied)?;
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
            own.add_up_with(world, loads, self.home_bits(world))?
        } else {
            own.add_up(world)?
        };
        let is_numbered = all.largest_visit / u64::from(world.size()) < u32::MAX.into();
        require!(is_numbered, "a process has under 2^32 visits in a build; use more processes");
        let visit_bits = VISIT_BITS.min(Ids::of(world).most_bits());
        require!(all.largest_visit >> visit_bits == 0, "a build has at most 2^{visit_bits} visits");
        // A resize can lower it, but the table of zeros never shrinks.
        self.position.largest_visit = self.position.largest_visit.max(all.largest_visit);
        Ok(all)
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
            own.taken = arrivals.all_taken;
        }
        Ok((own, losses))
    }

    /// Takes back all that a stage's blocks have done.
    fn undo(&mut self) -> Result<()> {
        self.drawing().iter_mut().for_each(|drawing| drawing.undo_blocks());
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
}
