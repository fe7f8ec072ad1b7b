//! Which of the old ranks' unfinished work a resize takes over, and what commits say of that.
//!
//! Such work has other last bits than any that one P makes from the start. So it is never dropped to be made again.

use hashferry_core::{Result, Save, World, engine};
use serde::{Deserialize, Serialize};

use super::afresh::{self, Run};
use super::build::Build;
use super::state::{common_value, old_ranks_have};
use super::{Algebra, Propagator};

/// Where some work has gone on with more ranks.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Resize {
    /// Those that were done. In a circuit that comes in parts, they are of one part.
    stages: usize,
    gates: usize,
    /// The P before and after.
    sizes: [u32; 2],
}

/// Those of one build or of one propagation, from the first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Resizes(Vec<Resize>);

impl Resizes {
    pub const OF_BUILD: &str = "resizes of the build";
    pub const OF_TERMS: &str = "resizes of the propagation";

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn save(&self, name: &str, save: &mut Save<'_>) {
        if !self.is_empty() {
            save.value(name, self);
        }
    }

    pub fn restore(world: &mut World, name: &str) -> Result<Self> {
        world.saved().optional_value(name).map(Option::unwrap_or_default)
    }
}

/// What a resize has taken over.
pub enum Inherited {
    Build(Box<Build>, Resizes),
    Terms(Run),
    /// With what becomes of the old ranks' work, for the log.
    Nothing(&'static str),
}

/// Takes over what the old ranks had half done, if it can. `is_readable` says that they saved it in today's layout. All ranks must
/// call it.
pub fn inherit(world: &mut World, words: usize, is_readable: bool, is_ladder: bool) -> Result<Inherited> {
    let Some(old_size) = world.inherited_size() else { return Ok(Inherited::Nothing("")) };
    let position = if is_readable { afresh::Position::read(world)? } else { None };
    let [is_building, is_pruning, has_plan] =
        old_ranks_have(world, [Build::REGION, "stage pruning", "planned stages"])?;
    // The terms of a job that has a plan too only serve to check its evaluations, which take a new build first.
    let is_half_done = position.as_ref().map_or(is_building, |position| position.is_under_way() && !has_plan);
    let fate = match () {
        () if is_pruning => "the build starts again, since its pruning had begun",
        () if !is_half_done => "any further point takes a new build",
        () if old_size > world.size() => "the build starts again, since only more processes can go on with it",
        () if is_ladder => "the unfinished rung starts again, as after any interruption",
        () if !is_readable
            || position.as_ref().is_some_and(|position| position.ledger.has_earlier_rules)
            || !Build::can_be_inherited(world)? =>
        {
            "the build starts again, since an earlier release has saved it"
        }
        () => return engine::all_or_fail(world, "a resize", |world| take_over(world, words, old_size, position)),
    };
    Ok(Inherited::Nothing(fate))
}

fn take_over(world: &mut World, words: usize, old_size: u32, position: Option<afresh::Position>) -> Result<Inherited> {
    let name = if position.is_some() { Resizes::OF_TERMS } else { Resizes::OF_BUILD };
    let mut resizes: Resizes = common_value(world, name)?.unwrap_or_default();
    engine::admission(world).begin_taking_over();
    let build = Box::new(Build::inherit(world, words, old_size)?);
    resizes.0.push(Resize { stages: build.stages(), gates: build.gates_done(), sizes: [old_size, world.size()] });
    // A further resize starts from the last commit, so this work must not stand beside an older one.
    engine::commits_mut(world).stop_sparing_old_commit();
    world.budget().shed_finished_code();
    Ok(match position {
        Some(position) => Inherited::Terms((position.resized(resizes), build)),
        None => Inherited::Build(build, resizes),
    })
}

impl Inherited {
    /// Goes on from the finished evaluations, in the log's sentence on what was kept.
    pub fn fate(&self) -> String {
        match self {
            Self::Build(build, _) | Self::Terms((_, build)) => {
                format!(" and the build, which goes on after {} gates", build.gates_done())
            }
            Self::Nothing(fate) => format!("; {fate}"),
        }
    }
}

impl<A: Algebra> Propagator<A> {
    /// Whether its build or its latest terms have gone on after a resize. Made again, they would have other last bits, and a
    /// [size](crate::Size) of another launch does not hold for them.
    pub fn has_resized_work(&self) -> bool {
        self.state.has_resized_work()
    }
}
