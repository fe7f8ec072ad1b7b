//! One pass of a stage's kept groups, from the ranks that recorded them to those that will replay them.

use hashferry_core::{Budget, Buffer, PostOptions, Result, World, engine};
use hashferry_packed::bits::mix;
use hashferry_packed::ways::Fork;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::draft::{KeptPair, VISIT_BYTES};
use super::heavy;
use super::parcel::{self, Context, Group, Members};
use super::placement::Placement;
use super::pressure::Pressures;
use super::unpacked::Drafts;
use super::wish::{Wish, Wisher};
use crate::limits::{LEAST_MOVED_WEIGHT, most_moved_weight};

/// What is known of a parcel without opening it.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Label {
    bytes: u32,
    /// Its visits and pairs.
    weight: u32,
    wish: Wish,
}

pub struct Parcels {
    pub words: usize,
    /// Those that are to go, and after the move those that have come, in order of source.
    pub bytes: Buffer<u8>,
    labels: Buffer<Label>,
    /// One rank has these instead.
    pub drafts: Drafts,
    /// Their visits and pairs.
    pub weight: u64,
    /// Those that have come in this stage with no table, but for the groups that could not move.
    pub drawn_bytes: u64,
    wisher: Wisher,
    /// The first one's number among the groups of all ranks and stages.
    first: u64,
    /// What they would take in a draft.
    pub draft_bytes: u64,
    /// Whether this rank has groups left for another pass, and after the move whether any has.
    pub has_more: bool,
    /// Whether the [`heavy`] groups are dealt out one by one. All ranks must agree.
    pub deals_heavy: bool,
}

impl Parcels {
    pub fn new(budget: &Budget, words: usize) -> Self {
        let (bytes, labels) = (Buffer::new(budget), Buffer::new(budget));
        let drafts = Drafts::new(budget, words);
        Self {
            words,
            bytes,
            labels,
            drafts,
            weight: 0,
            drawn_bytes: 0,
            wisher: Wisher::new(),
            first: 0,
            draft_bytes: 0,
            has_more: false,
            deals_heavy: false,
        }
    }

    pub fn start_pass(&mut self, context: Context, pass: u64) {
        self.bytes.clear();
        self.labels.clear();
        self.drafts.clear();
        self.first = mix(mix((context.stage as u64) << 32 | u64::from(context.ids.rank)) ^ pass);
        (self.weight, self.draft_bytes, self.has_more) = (0, 0, false);
    }

    pub fn release(&mut self) {
        self.bytes.release();
        self.labels.release();
        self.drafts.release();
    }

    pub fn held_bytes(&self) -> usize {
        if self.labels.is_empty() { self.draft_bytes as usize } else { self.bytes.len() + size_of_val(&*self.labels) }
    }

    /// Whether one rank has all of the inputs that their outputs become.
    pub fn feed_only(&self, rank: u32) -> bool {
        self.labels.iter().all(|Label { wish, .. }| wish.strength == 0 || (wish.rank, wish.is_split) == (rank, 0))
    }

    #[inline(always)]
    pub fn push(&mut self, group: &Group<'_>, members: &mut Members<'_>, context: Context) -> Result<()> {
        let (luck, wisher) = (mix(!self.first ^ self.labels.len() as u64), &mut self.wisher);
        let (start, visits, pairs) = (self.bytes.len(), group.kept.visits as usize, group.kept.pairs as usize);
        self.weight += (visits + pairs) as u64;
        self.draft_bytes += (visits * VISIT_BYTES + pairs * size_of::<KeptPair>() + group.key.1) as u64;
        if Fork::UnpackedGroups.take(context.ids.size == 1) {
            return self.drafts.push(group, members);
        }
        let wish = parcel::pack(group, members, context, (wisher, luck), &mut self.bytes)?;
        self.labels.push(Label { bytes: (self.bytes.len() - start) as u32, weight: (visits + pairs) as u32, wish })
    }

    /// Moves each to where its outputs go, as far as the ranks stay even. All ranks must call it.
    pub fn place(&mut self, world: &mut World, pressures: &Pressures) -> Result<()> {
        let most_moved = most_moved_weight(self.weight);
        match world.size() {
            1 => Ok(()),
            _ if Fork::TabledDemand.take(pressures.need_table()) => self.place_by_table(world, most_moved),
            _ => self.place_by_pressures(world, pressures, most_moved),
        }
    }

    fn place_by_pressures(&mut self, world: &mut World, pressures: &Pressures, most_moved: u32) -> Result<()> {
        let movable = self.labels.iter().filter(|label| label.weight <= most_moved);
        let (judge, mut unmoved_bytes) = (pressures.judge(movable.map(|label| (label.wish, label.weight))), 0);
        for (label, number) in self.labels.iter_mut().zip(0..) {
            if label.weight <= most_moved {
                label.wish.rank = judge.place(label.wish, self.first ^ number);
            } else {
                (label.wish.rank, unmoved_bytes) = (world.rank(), unmoved_bytes + label.bytes as usize);
            }
        }
        self.send(world)?;
        self.drawn_bytes += (self.bytes.len() - unmoved_bytes) as u64;
        Ok(())
    }

    fn place_by_table(&mut self, world: &mut World, most_moved: u32) -> Result<()> {
        let mut placement = Placement::new(world.budget(), world.size())?;
        let each = if Fork::HeavyGroups.take(self.deals_heavy) { heavy::entries_per_rank(world.size()) } else { 0 };
        let listed =
            if each > 0 { heavy::choose(self.labels.iter().map(|label| label.weight), each) } else { Vec::new() };
        let (mut entries, first) = (vec![[0.0; 2]; each * world.size() as usize], each * world.rank() as usize);
        for label in self.labels.iter_mut().filter(|label| label.weight > most_moved) {
            label.wish = Wish { rank: world.rank(), strength: 255, ..label.wish };
        }
        for (&number, entry) in listed.iter().zip(&mut entries[first..]) {
            let label = &mut self.labels[number];
            *entry = heavy::entry(std::mem::take(&mut label.weight), label.wish);
        }
        self.labels.iter().for_each(|label| placement.add(label.wish, label.weight));
        let (end, demand) = (placement.demand.len(), &mut placement.demand);
        demand.push(self.has_more.into())?;
        demand.extend_from_slice(entries.as_flattened())?;
        world.all_reduce(demand, |a, b| a + b)?;
        self.has_more = demand[end] > 0.0;
        entries.as_flattened_mut().copy_from_slice(&demand[end + 1..]);
        demand.truncate(end);
        let (mean, ranks) = placement.settle(&entries)?;
        if Fork::LightGroups.take(mean < LEAST_MOVED_WEIGHT) {
            return Ok(());
        }
        for (label, number) in self.labels.iter_mut().zip(0..).filter(|(label, _)| label.weight <= most_moved) {
            label.wish.rank = placement.place(label.wish, self.first ^ number);
        }
        listed.iter().zip(&ranks[first..]).for_each(|(&number, &rank)| self.labels[number].wish.rank = rank);
        drop(placement);
        self.send(world)
    }

    /// Moves all to one rank, which may differ from rank to rank. All ranks must call it.
    pub fn send_to(&mut self, world: &mut World, rank: u32) -> Result<()> {
        self.labels.iter_mut().for_each(|label| label.wish.rank = rank);
        self.send(world)
    }

    fn send(&mut self, world: &mut World) -> Result<()> {
        let mut cursors = vec![0; world.size() as usize];
        self.labels.iter().for_each(|label| cursors[label.wish.rank as usize] += label.bytes);
        // The placement has shared them out evenly, or they are few.
        let options = PostOptions { has_more: self.has_more, prompt_bytes: usize::MAX, ..PostOptions::default() };
        let mut post = engine::post_with(world, &mut cursors, options)?;
        let (frame, mut rest) = (post.frame(), &self.bytes[..]);
        for label in self.labels.iter() {
            let (cursor, parcel);
            (cursor, (parcel, rest)) = (&mut cursors[label.wish.rank as usize], rest.split_at(label.bytes as usize));
            frame[*cursor as usize..][..parcel.len()].copy_from_slice(parcel);
            *cursor += label.bytes;
        }
        drop(cursors);
        self.bytes.clear();
        self.has_more = post.send(|_, lane| self.bytes.extend_from_slice(lane))?;
        Ok(())
    }
}
