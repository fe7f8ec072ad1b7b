//! The way from a solver's layers to a plan, which is the same for any arithmetic.

use hashferry_circuit::Circuit;
use hashferry_core::engine::{self, require};
use hashferry_core::{Buffer, Combine, Layer, OpenLayer, Records, Result, Route, Save, Saved, World, first_hash};
use hashferry_replay::plan::Plan;
use hashferry_replay::{Port, Prune, Rules};
use serde::de::DeserializeOwned;

use super::filing::{Filing, LATEST};
use super::latest::SlotKeys;

/// A region that a plan has from the start of its pruning.
const PLAN: &str = "planned stages";

pub enum Work {
    Unstarted,
    Filing(Box<Filing>),
    Pruning(Box<Prune>),
    Planned(Box<Plan>),
}

/// The regions of a pairing's work are within this.
pub fn scope(name: &str) -> String {
    format!("{name}: ")
}

/// There is none only in a new job. A solver that went on with an empty pairing would meet errors that do not name the cause.
pub fn saved_head<H: DeserializeOwned>(world: &mut World, name: &str) -> Result<Option<H>> {
    let head = world.saved().value(name)?;
    require!(head.is_some() || !world.is_resumed(), "the pairing {name:?} was never saved; name it at each safe point");
    Ok(head)
}

impl Work {
    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        match self {
            Self::Unstarted => {}
            Self::Filing(filing) => filing.save(save),
            Self::Pruning(prune) => prune.save(save),
            Self::Planned(plan) => plan.save(save),
        }
    }

    /// Whether the pairing of this name was started in a commit. It then holds inputs, a plan or results, even with no layer.
    pub fn was_started(saved: &mut Saved<'_>, name: &str) -> Result<bool> {
        Ok(saved.has(&(scope(name) + LATEST))? || saved.has(&(scope(name) + PLAN))?)
    }

    /// All ranks must call it.
    pub fn restore(world: &mut World, words: usize) -> Result<Self> {
        let has_plan = world.saved().has(PLAN)?;
        let filing = Filing::restore(world)?;
        if has_plan || filing.is_some() {
            engine::forgo_journal(world);
        }
        Ok(match (filing, Prune::restore(world, words)?) {
            (Some(filing), _) => Self::Filing(Box::new(filing)),
            (_, Some(prune)) => Self::Pruning(Box::new(prune)),
            _ if has_plan => Self::Planned(Box::new(Plan::restore_finished(world)?)),
            _ => Self::Unstarted,
        })
    }

    /// The filing, which it starts if need be. All ranks must call it.
    pub fn filing(&mut self, world: &mut World) -> Result<&mut Filing> {
        if let Self::Unstarted = self {
            engine::forgo_journal(world);
            *self = Self::Filing(Box::new(Filing::new(world)));
        }
        let Self::Filing(filing) = self else { return Err(hashferry_core::Error::Usage(FINISHED.into())) };
        Ok(filing)
    }

    pub fn check_is_unfinished(&self) -> Result<()> {
        require!(matches!(self, Self::Unstarted | Self::Filing(_)), "{FINISHED}");
        Ok(())
    }

    /// All ranks must call it.
    pub fn end_filing(&mut self, world: &mut World, keys: SlotKeys<'_>, outputs: &[u32]) -> Result<()> {
        let Self::Filing(filing) = std::mem::replace(self, Self::Unstarted) else {
            unreachable!("it has been started")
        };
        *self = Self::Pruning(Box::new(filing.into_pruning(world, keys, outputs)?));
        Ok(())
    }

    /// Prunes one stage, and returns the plan once none is left. All ranks must call it.
    pub fn prune_stage(&mut self, world: &mut World, circuit: &Circuit, rules: Rules<'_>) -> Result<Option<Plan>> {
        let Self::Pruning(prune) = self else { unreachable!("the filing has ended") };
        prune.step_by(world, circuit, rules)?;
        if !prune.is_done() {
            return Ok(None);
        }
        let Self::Pruning(prune) = std::mem::replace(self, Self::Unstarted) else { unreachable!("it was just now") };
        let (plan, _) = prune.into_plan()?;
        world.release_scratch();
        Ok(Some(plan))
    }
}

const FINISHED: &str = "the pairing is finished, and takes no more layers";

/// Shows this rank's ends of a retained layer. `open` keeps its memory for the next layer.
pub fn show_ends(
    world: &World,
    layer: Layer,
    open: &mut Option<OpenLayer>,
    show: &mut dyn FnMut(&[u32], &[u32]),
) -> Result<()> {
    let open = match open {
        Some(open) => world.open_layer_into(layer, open).map(|()| open)?,
        None => open.insert(world.open_layer(layer)?),
    };
    for (slots, tags) in [(&open.source_slots, &mut open.source_tags), (&open.target_slots, &mut open.target_tags)] {
        tags.resize(slots.len(), 0)?;
        show(slots, tags);
    }
    Ok(())
}

/// Takes the [numbers](Port::number) of some ports to the ranks that have those. Returns the route, and the index of each port
/// at its end. All ranks must call it.
pub fn reach_ports(world: &mut World, numbers: &[f64], own_ports: usize) -> Result<(Route, Buffer<u32>)> {
    let (budget, ports) = (world.budget(), || numbers.iter().map(|&number| Port::of_number(number)));
    let hashes = Buffer::collect(budget, ports().map(|port| first_hash(port.rank, world.size()) as u32))?;
    let (sent, mut indexes) = (Buffer::collect(budget, ports().map(|port| port.index))?, Buffer::new(budget));
    let route = world
        .open_round(Records::fixed(&hashes, &sent, 1), Combine::No, |new| indexes.extend_from_slice(new.elements()))?;
    if indexes.iter().any(|&index: &u32| index as usize >= own_ports) {
        return Err(hashferry_core::Error::Malformed("a plan names an input or an output that this rank lacks".into()));
    }
    Ok((route, indexes))
}
