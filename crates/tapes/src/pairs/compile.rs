//! Compiling a stage: its terms' own ranks send each visit to its owner in the stage, who sorts them into blocks.
//!
//! Stages go from the last to the first, so a visit knows where its term's value is needed next.

use hashferry_core::engine::{BLOCK, require};
use hashferry_core::{Budget, Buffer, Combine, Ends, Error, Records, Result, Route, Table, World};
use hashferry_packed::forest::{Forest, Pair};
use hashferry_packed::key;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::cut::{self, Cut};
use super::draft::{Draft, Use};
use super::plan::{BlockSize, Link, Plan, Stage};
use super::{Head, PairOptions, Phase, Terms, prune};

/// Takes the compilation one step further, and returns whether any is left.
pub(super) fn step(
    world: &mut World,
    options: &PairOptions,
    head: &mut Head,
    draft: &mut Draft,
    plan: &mut Plan,
    terms: Terms<'_>,
) -> Result<bool> {
    let (words, ends) = (options.words(), [terms.inputs.len(), terms.outputs.len()]);
    require!(head.phase == Phase::Recording || head.ends == ends, "the inputs or outputs changed while compiling");
    require!(terms.keys.len() / words >= head.slots as usize, "the tape needs the keys of {} slots", head.slots);
    match head.phase {
        Phase::Recording => prune::start(world, head, draft, terms)?,
        Phase::Pruning if head.retained.len() > 0 => prune::some_layers(world, head, draft)?,
        Phase::Pruning => prune::finish(world, head, draft, terms.outputs)?,
        Phase::Cutting { layers, last_length } => {
            let mut visits = Visits::new(world.budget(), words);
            match cut::last_stage(world, draft, terms.keys, words, layers, last_length, head.is_salted)? {
                Some(cut) => {
                    visits.compile(world, &cut, terms.keys, draft, Target { options, head, plan })?;
                    head.phase = Phase::Cutting { layers: cut.first_layer, last_length: cut.length };
                }
                None => {
                    visits.compile_inputs(world, terms, draft, Target { options, head, plan })?;
                    (head.phase, *draft) = (Phase::Compiled, Draft::new(world.budget()));
                    world.release_scratch();
                }
            }
        }
        Phase::Compiled => return Err(Error::Usage("the tape is compiled already".to_owned())),
    }
    Ok(head.phase != Phase::Compiled)
}

/// Where a stage goes.
struct Target<'a> {
    options: &'a PairOptions,
    head: &'a mut Head,
    plan: &'a mut Plan,
}

/// A link while it is sorted: by its block, and then by its layer or its level.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Sorted {
    order: u32,
    link: Link,
}

/// This rank's part of a stage. A visit travels as its key, its next use, and the layer and tag of each pair that it
/// is the first of.
struct Visits {
    budget: Budget,
    words: usize,
    keys: Buffer<u64>,
    uses: Buffer<Use>,
    links: Buffer<Sorted>,
}

impl Visits {
    fn new(budget: &Budget, words: usize) -> Self {
        let (keys, uses, links) = (Buffer::new(budget), Buffer::new(budget), Buffer::new(budget));
        Self { budget: budget.clone(), words, keys, uses, links }
    }

    fn compile(&mut self, world: &mut World, cut: &Cut, keys: &[u64], draft: &mut Draft, to: Target<'_>) -> Result<()> {
        let first_end = cut.first_end(draft);
        draft.ends[first_end..].sort_unstable_by_key(|end| (end.slot, end.layer));
        let (route, hashes) = self.gather(world, cut, keys, draft, first_end)?;
        self.find_partners(&draft.shifts[cut.first_layer as usize * self.words..])?;
        let (sizes, mut positions) = self.place_in_blocks(to.options.block_terms)?;
        let first_place = to.head.ends[1] + to.plan.untils.len();
        require!(first_place + positions.len() < u32::MAX as usize, "a rank has too many visits for one tape");
        let mut order = Buffer::zeroed(&self.budget, positions.len())?;
        positions.iter().zip(0..).for_each(|(&position, visit)| order[position as usize] = visit);
        self.write(world, &sizes, &order, cut.first_layer, to)?;

        let mut places = Buffer::new(&self.budget);
        positions.iter_mut().for_each(|position| *position += first_place as u32);
        world.backward(&route, 1, &positions, &mut places)?;
        let visits = draft.ends[first_end..].chunk_by(|a, b| a.slot == b.slot);
        for ((ends, &hash), &place) in visits.zip(&*hashes).zip(&*places) {
            draft.uses[ends[0].slot as usize] = Use { hash, place, layer: ends[0].layer };
        }
        draft.ends.truncate(first_end);
        draft.ends.shrink_to_fit();
        Ok(())
    }

    fn compile_inputs(&mut self, world: &mut World, terms: Terms<'_>, draft: &Draft, to: Target<'_>) -> Result<()> {
        for &slot in terms.inputs {
            self.keys.extend_from_slice(&terms.keys[slot as usize * self.words..][..self.words])?;
            self.uses.push(draft.uses[slot as usize])?;
        }
        let order = Buffer::collect(&self.budget, 0..terms.inputs.len() as u32)?;
        let sizes = order.chunks(to.options.block_terms.max(1) as usize).map(|block| block.len() as u32);
        self.write(world, &sizes.collect::<Vec<_>>(), &order, 0, to)
    }

    /// Sends this rank's visits, and takes in the stage's. Returns the route, and the hashes that were sent to.
    fn gather(
        &mut self,
        world: &mut World,
        cut: &Cut,
        keys: &[u64],
        draft: &Draft,
        first_end: usize,
    ) -> Result<(Route, Buffer<u32>)> {
        let (mut bytes, mut lengths, mut hashes) =
            (Buffer::new(&self.budget), Buffer::new(&self.budget), Buffer::new(&self.budget));
        for ends in draft.ends[first_end..].chunk_by(|a, b| a.slot == b.slot) {
            let (slot, start) = (ends[0].slot as usize, bytes.len());
            let key = &keys[slot * self.words..][..self.words];
            bytes.extend_from_slice(key.as_bytes())?;
            bytes.extend_from_slice(draft.uses[slot].as_bytes())?;
            for end in ends.iter().filter(|end| end.is_first()) {
                bytes.extend_from_slice([(end.layer - cut.first_layer) as u16, (end.mark / 2) as u16].as_bytes())?;
            }
            lengths.push((bytes.len() - start) as u32)?;
            hashes.push(cut.hash(key))?;
        }
        let records = Records::ragged(&hashes, &bytes, &lengths);
        let route = world.open_round(records, Combine::No, |new| new.iter().try_for_each(|visit| self.take(visit)))?;
        Ok((route, hashes))
    }

    fn take(&mut self, record: &[u8]) -> Result<()> {
        let parts = record.split_at_checked(8 * self.words);
        let parts = parts.and_then(|(key, rest)| Some((key, Use::read_from_prefix(rest).ok()?)));
        let (key, (next, links)) = parts.ok_or_else(|| Error::Malformed("a tape's visit is too short".to_owned()))?;
        let visits = [self.uses.len() as u32; 2];
        self.keys.extend_by(self.words)?.as_mut_bytes().copy_from_slice(key);
        self.uses.push(next)?;
        links.as_chunks::<4>().0.iter().try_for_each(|&link| {
            let [layer, tag]: [u16; 2] = zerocopy::transmute!(link);
            self.links.push(Sorted { order: 0, link: Link { visits, layer, tag } })
        })
    }

    /// Gives each link its second visit. `shifts` start at the stage's first layer.
    fn find_partners(&mut self, shifts: &[u64]) -> Result<()> {
        let (words, mut partners, mut found) = (self.words, Vec::new(), Buffer::new(&self.budget));
        let table = Table::from_keys(&self.budget, words, std::mem::replace(&mut self.keys, Buffer::new(&self.budget)));
        for links in self.links.chunks_mut(8 * BLOCK) {
            partners.clear();
            for Sorted { link, .. } in &*links {
                let shift = shifts.iter().skip(usize::from(link.layer) * words);
                partners.extend(table.key(link.visits[0]).iter().zip(shift).map(|(a, b)| a ^ b));
            }
            found.clear();
            table.find(&partners, &mut found)?;
            require!(!found.contains(&Table::ABSENT), "the keys to compile with are not those that were recorded");
            links.iter_mut().zip(&*found).for_each(|(sorted, &second)| sorted.link.visits[1] = second);
        }
        self.keys = table.into_keys();
        Ok(())
    }

    /// Puts whole groups of linked visits into blocks, and sorts and renumbers the links. Returns the visits in each
    /// block, and the position of each visit in the stage.
    fn place_in_blocks(&mut self, block_terms: u32) -> Result<(Vec<u32>, Buffer<u32>)> {
        let (count, mut forest) = (self.uses.len(), Forest::new(&self.budget));
        let pair = |Sorted { link, .. }: &Sorted| Pair { from: link.visits[0], to: link.visits[1], gate: 0 };
        forest.grow(count, &Buffer::collect(&self.budget, self.links.iter().map(pair))?)?;
        // For each root: its group's size, and then its next position.
        let (mut positions, mut next) = (forest.roots, Buffer::<u32>::zeroed(&self.budget, count)?);
        positions.iter().for_each(|&root| next[root as usize] += 1);
        let (mut starts, mut end) = (vec![0], 0);
        for next in next.iter_mut().filter(|size| **size > 0) {
            if end - starts[starts.len() - 1] >= block_terms.max(1) {
                starts.push(end);
            }
            end += std::mem::replace(next, end);
        }
        for position in positions.iter_mut() {
            let next = &mut next[*position as usize];
            (*position, *next) = (*next, *next + 1);
        }
        for Sorted { order, link } in self.links.iter_mut() {
            let block = starts.partition_point(|&start| start <= positions[link.visits[0] as usize]) - 1;
            (*order, link.visits) = (block as u32, link.visits.map(|visit| positions[visit as usize] - starts[block]));
        }
        self.links.sort_unstable_by_key(|Sorted { order, link }| (*order, link.layer, link.visits[0]));
        starts.extend((count > 0).then_some(end));
        Ok((starts.windows(2).map(|block| block[1] - block[0]).collect(), positions))
    }

    /// Adds the stage to the plan, and retains the round that takes its values to their next uses.
    fn write(
        &mut self,
        world: &mut World,
        sizes: &[u32],
        order: &[u32],
        first_layer: u32,
        to: Target<'_>,
    ) -> Result<()> {
        let (Target { options, head, plan }, mut depths) = (to, Buffer::new(&self.budget));
        let (start, mut blocks) = (plan.end(), self.links.chunk_by_mut(|a, b| a.order == b.order));
        let mut rest = order;
        for &visits in sizes {
            let first_key_byte = plan.keys.len();
            let block = rest.split_off(..visits as usize).expect("the blocks hold all visits");
            for &visit in block.iter().filter(|_| options.has_idle_terms) {
                key::append(&self.keys[visit as usize * self.words..][..self.words], &mut plan.keys)?;
            }
            let (links, first_level) = (blocks.next().unwrap_or_default(), plan.levels.len());
            depths.clear();
            depths.resize(visits as usize, 0u32)?;
            for Sorted { order, link } in &mut *links {
                *order = link.visits.iter().fold(0, |level, &visit| depths[visit as usize].max(level));
                link.visits.iter().for_each(|&visit| depths[visit as usize] = *order + 1);
            }
            links.sort_unstable_by_key(|Sorted { order, link }| (*order, link.visits[0]));
            links.chunk_by(|a, b| a.order == b.order).try_for_each(|level| plan.levels.push(level.len() as u32))?;
            links.iter().try_for_each(|sorted| plan.links.push(sorted.link))?;
            let (levels, key_bytes) =
                ((plan.levels.len() - first_level) as u32, (plan.keys.len() - first_key_byte) as u64);
            plan.blocks.push(BlockSize { visits, levels, key_bytes })?;
        }
        let [mut sources, mut hashes, mut places, mut targets] = [(); 4].map(|()| Buffer::new(&self.budget));
        for (&visit, position) in order.iter().zip(0..) {
            let next = self.uses[visit as usize];
            plan.untils.push(next.layer)?;
            if !next.is_never() {
                sources.push(position).and(hashes.push(next.hash)).and(places.push(next.place))?;
            }
        }
        plan.stages.push(Stage { start, end: plan.end(), first_layer: first_layer.into() })?;
        let records = Records::fixed(&hashes, &places, 1);
        let route = world.open_round(records, Combine::No, |places| targets.extend_from_slice(places.elements()))?;
        head.retained.push(world.retain(&route, Ends::new(&sources), Ends::new(&targets))?);
        head.counts.stages += 1;
        Ok(())
    }
}
