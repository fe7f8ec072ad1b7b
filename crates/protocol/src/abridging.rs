//! Lets a link that loses nothing carry each phase of a start only once.
//!
//! Those phases list every machine, and last longer in a larger job. Sent on every link at every beat, they would cost
//! more than the square of its size.

use std::sync::Arc;

use crate::message::{Directive, Phase};
use crate::{Common, Gossip, Pool};

/// What one end of a link knows of the last whole directive that went one way.
#[derive(Default)]
pub struct LastPhase(Option<Common<Phase>>);

/// Lets all of an agent's links share one copy of each phase.
pub type Phases = Pool<Phase>;

impl LastPhase {
    /// What to send in place of `gossip`, if anything.
    pub fn abridge(&mut self, gossip: &Gossip, phases: &mut Phases) -> Option<Gossip> {
        let Gossip::Directive(directive) = gossip else { return None };
        if self.0.as_deref() != Some(&directive.phase) {
            self.note(&directive.phase, phases);
            return None;
        }
        Some(Gossip::Abridged(Arc::new(Directive { phase: Phase::Gather, ..Directive::clone(directive) })))
    }

    /// What the sender meant.
    pub fn restore(&mut self, gossip: Gossip, phases: &mut Phases) -> Gossip {
        match (gossip, &self.0) {
            (Gossip::Abridged(mut directive), Some(phase)) => {
                Arc::make_mut(&mut directive).phase.clone_from(phase);
                Gossip::Directive(directive)
            }
            (Gossip::Directive(directive), _) => {
                self.note(&directive.phase, phases);
                Gossip::Directive(directive)
            }
            (other, _) => other,
        }
    }

    fn note(&mut self, phase: &Phase, phases: &mut Phases) {
        self.0 = matches!(phase, Phase::Muster(..) | Phase::Prepare(_) | Phase::Start(_)).then(|| phase.clone().into());
        self.0.iter_mut().for_each(|phase| phases.share(phase));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_phase_is_sent_once_and_every_directive_arrives_whole() {
        let (mut rng, mut sender, mut receiver) =
            (fastrand::Rng::with_seed(1), LastPhase::default(), LastPhase::default());
        let phases = [
            Phase::Run,
            Phase::Prepare(Arc::new(vec![1])),
            Phase::Prepare(Arc::new(vec![2])),
            Phase::Start(Arc::default()),
        ];
        let (mut last, mut pool) = (0, Phases::default());
        for serial in 0..200 {
            let choice = rng.usize(..phases.len());
            let whole = Gossip::Directive(Arc::new(Directive {
                serial,
                phase: phases[choice].clone(),
                ..Directive::default()
            }));
            let abridged = sender.abridge(&whole, &mut pool);
            assert_eq!(abridged.is_some(), std::mem::replace(&mut last, choice) == choice && choice > 0);
            assert_eq!(receiver.restore(abridged.unwrap_or(whole.clone()), &mut pool), whole);
        }
    }
}
