//! The end of a build: its last mail, and the terms that the pruning starts from.

use hashferry_core::{Result, World};

use super::Build;
use super::arrivals::Piling;
use super::exchange::Cargo;
use super::scratch::Scratch;
use crate::Algebra;
use crate::limits::{self, fewer_if_wide};
use crate::record::Record;

impl Build {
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
