//! All that reads the commits of earlier releases. See `journal/one-set-of-rules.md`.
//!
//! | what such a commit holds | what becomes of it |
//! | --- | --- |
//! | finished evaluations, propagations, summaries and notes | They stay, and are marked if they follow earlier rules of truncation. `names` finds them. |
//! | evaluations whose slopes may be wrong | `slopes` drops them, and they are made again. |
//! | a build, a pruning, a plan, a cut evaluation | They follow from the circuit, so `work` drops them and they are made again. |
//! | a journal | The core drops it, and the work goes on from the image. No journal reached past a finished result. |
//! | terms that were propagated afresh | Their gates may never be given again, so `terms` carries them over. |

mod names;
mod slopes;
mod terms;
mod work;

use hashferry_core::{Element, Result, Save, World, engine};
use serde::{Deserialize, Serialize};

use crate::dealt::Dealt;

pub use self::names::Names;
pub use self::slopes::has_doubtful_slopes;
pub use self::terms::{circuit_of_terms, restore_terms};
pub use self::work::drop_work;
use super::state::{PROGRESS, Progress, common_value};
use super::{Algebra, Propagator, Summary};

/// It differs from the next only in the rounds that a journal held.
pub const OLDEST_READABLE_LAYOUT: u32 = 3;

const REGION: &str = "results of earlier rules";

/// The rules of truncation, as release 30f970d named them. No release before it named any.
#[derive(PartialEq, Serialize, Deserialize)]
enum Rules {
    Of0_1_0,
    Of752b25e,
    Of94b79f1,
    Unreleased,
    Current,
}

/// What a folder has kept from before today's rules of truncation. All ranks have the same.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Heritage {
    /// Whatever was stored without a mark follows earlier rules.
    pub has_earlier_rules: bool,
    /// So do this many of the first evaluations, or all if there are fewer.
    pub evaluations: usize,
}

impl Heritage {
    /// From the last commit, at this P or at another.
    pub fn restore(world: &mut World) -> Result<Self> {
        if let Some(heritage) = common_value(world, REGION)? {
            return Ok(heritage);
        }
        let is_current = common_value(world, "rules of propagations")? == Some(Rules::Current);
        let has_earlier_rules = !is_current && stored_progress(world)?.is_some();
        Ok(Self { has_earlier_rules, evaluations: if has_earlier_rules { usize::MAX } else { 0 } })
    }

    pub fn save(self, save: &mut Save<'_>) {
        save.value(REGION, &self);
    }
}

/// That of any release, at this P or at another.
pub fn stored_progress(world: &mut World) -> Result<Option<Progress>> {
    if let Some(progress) = common_value(world, PROGRESS)? {
        return Ok(Some(progress));
    }
    // Release 0.1.0 had only the `pauli` solver, which stored this once its build had ended.
    let summary = common_value::<(u64, u64, f64, u64, u64)>(world, "summary")?;
    Ok(summary.map(|(terms, pairs, seconds, ..)| Progress {
        build: names::UNNAMED,
        summary: Some(Summary { terms, pairs, seconds }),
        ..Progress::default()
    }))
}

/// Reads back a list that is dealt out to the ranks, from a commit of any release.
pub fn restore_dealt<T: Element>(world: &mut World, name: &str) -> Result<Dealt<T>> {
    Dealt::restore(world, name, gathered_region(name))
}

/// The region in which rank 0 of an earlier release had all of a list that is now dealt out.
fn gathered_region(dealt: &str) -> &str {
    match dealt {
        "dealt results" => "results",
        "dealt digests" => "digests of results",
        "dealt index of propagations" => "index of propagations",
        "dealt propagations" => "propagations",
        other => other,
    }
}

impl<A: Algebra> Propagator<A> {
    /// Whether the folder was begun under an earlier release's rules of truncation. All new work follows today's, and each
    /// result says which it has. This is for what a solver has kept in its [notes](Self::read_notes).
    pub fn has_earlier_rules(&self) -> bool {
        self.state.has_earlier_rules
    }

    /// For a solver that holds one propagation against each evaluation, in the same order. It drops the propagations under
    /// earlier rules whose evaluations are yet to be made, so that both follow today's. All ranks must call it.
    pub fn distrust_earlier_build(&mut self, world: &mut World) -> Result<()> {
        self.drop_earlier_terms();
        self.state.afresh.drop_earlier_results(world, self.state.log.entries.len() as u64)
    }

    /// Drops the latest propagation's terms if they follow earlier rules. A solver that can give all of their
    /// [parts](Self::pass_part) again thereby gets results under today's. All ranks must call it.
    pub fn drop_earlier_terms(&mut self) {
        if self.state.afresh.has_earlier_terms() {
            self.state.afresh.drop_terms();
        }
    }

    /// That of the earlier release's build, if a new one has replaced it, and the program has had only the old one's results.
    pub(super) fn summary_of_earlier_rules(&self, world: &mut World) -> Result<Option<Summary>> {
        if !self.state.log.has_given_only_earlier(self.digest()) {
            return Ok(None);
        }
        let mut names = self.earlier_names.iter().chain([names::UNNAMED]);
        names.find_map(|name| self.state.summaries.recall(world, name).transpose()).transpose()
    }

    /// Once in an attempt, when a program is given such a result.
    pub(super) fn warn_of_earlier_rules(&mut self, world: &mut World) -> Result<()> {
        if std::mem::replace(&mut self.has_told_of_earlier_rules, true) {
            return Ok(());
        }
        engine::notify(
            world,
            "warning: some results follow an earlier release's rules of truncation, and are marked `earlier_rules`; \
             new ones may differ from them by what is truncated. Another --dir makes all of them anew",
        )
    }
}
