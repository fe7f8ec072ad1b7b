//! Where a solver stands among its steps, and finding the way back there. It touches no data and no link.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::rebuild::Inputs;
use super::types::ResultType;
use super::{SEE_PORTING, cannot_move};
use crate::commit::Fields;
use crate::error::require;
use crate::{Error, Result};

/// A stretch of a solver that a resumed run skips once it is done. Sections nest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Section {
    /// At most so many steps, with a safe point after each.
    Steps(u64),
    /// One step, whose result is saved.
    Once,
    /// Like `Once`, and run again after a resize.
    Build,
    /// Like `Once`, and its end waits for a commit.
    Commit,
}

#[derive(Clone, Serialize, Deserialize)]
struct Done {
    section: Section,
    result: Vec<u8>,
    /// The handles of the layers that it retained.
    layers: Range<u64>,
    /// For a build, the entries of those layers on all ranks.
    sources: u64,
    /// For a build, the parts as it found them. A commit holds these apart, since earlier releases had none.
    #[serde(skip)]
    inputs: Inputs,
    /// After a resize, what this rank's old ranks got, where those are other bytes.
    #[serde(skip)]
    other_results: Vec<Vec<u8>>,
    /// A commit holds it apart, too.
    #[serde(skip)]
    result_type: ResultType,
    /// It is a build that has left nothing, so a resized run skips it like any other section.
    #[serde(skip)]
    is_spent: bool,
}

impl Done {
    /// A single step with no result.
    fn new_step() -> Self {
        let (section, (result, inputs, other_results, result_type)) = (Section::Once, Default::default());
        Self { section, result, layers: 0..0, sources: 0, inputs, other_results, result_type, is_spent: false }
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Running {
    section: Section,
    /// The step under way, or the next one.
    step: u64,
    first_layer: u64,
    /// It is being skipped, and this is how it ended.
    #[serde(skip)]
    skipped: Option<Done>,
    /// Its last step had no safe point after it.
    #[serde(skip)]
    owes_safe_point: bool,
}

/// The sections of the program itself, or of one step. While a step is under way, a level for it comes next.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Level {
    done: Vec<Done>,
    running: Option<Running>,
    /// The checkpoints that came before the commit, which the solver has arrived at without passing them.
    #[serde(skip)]
    owed_checkpoints: usize,
    /// A new step has been skipped, which is right only if it comes before the commit's checkpoint.
    #[serde(skip)]
    needs_checkpoint: bool,
}

impl Level {
    fn check_may_end(&self) -> Result<()> {
        require!(
            !self.needs_checkpoint,
            "the commit was made at a checkpoint that this program lacks, so nothing tells whether it holds the work of a \
             new step; keep each checkpoint where it was, and {SEE_PORTING}"
        );
        Ok(())
    }
}

/// A place as a commit holds it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Bookmark {
    levels: Vec<Level>,
    pub parts: Vec<String>,
    pub has_layers_outside_builds: bool,
}

impl Bookmark {
    fn done(&mut self) -> impl Iterator<Item = &mut Done> {
        self.levels.iter_mut().flat_map(|level| &mut level.done)
    }

    pub fn set_build_inputs(&mut self, inputs: Vec<Inputs>) {
        let builds = self.done().filter(|done| done.section == Section::Build);
        builds.zip(inputs).for_each(|(done, inputs)| done.inputs = inputs);
    }

    pub fn set_result_types(&mut self, types: Vec<ResultType>, fields: Vec<Fields>) {
        self.done().zip(types).for_each(|(done, result_type)| done.result_type = result_type);
        self.done().zip(fields).for_each(|(done, fields)| done.result_type.fields = fields);
    }

    /// For each finished build, whether it has a result here.
    pub fn results_of_builds(&mut self) -> Vec<bool> {
        self.done().filter(|done| done.section == Section::Build).map(|done| !done.result.is_empty()).collect()
    }

    /// Marks the last builds, as far back as their layers are all gone and no rank has had a result of them. A result
    /// may depend on P, and a later build may have replayed those layers.
    pub fn note_spent_builds(&mut self, has_result: &[u8], is_retained: impl Fn(u64) -> bool) {
        if self.levels.iter().flat_map(|level| &level.running).any(|running| running.section == Section::Build) {
            return;
        }
        let builds = Vec::from_iter(self.done().filter(|done| done.section == Section::Build));
        for (done, &has_result) in builds.into_iter().zip(has_result).rev() {
            if has_result != 0 || done.layers.is_empty() || done.layers.clone().any(&is_retained) {
                return;
            }
            (done.is_spent, done.inputs) = (true, Inputs::Digests(Vec::new()));
        }
    }

    /// Without what may differ between ranks.
    pub fn bare(mut self) -> Self {
        self.parts.clear();
        self.done().for_each(|done| done.result.clear());
        self
    }

    /// Keeps another old rank's results until their sections, which alone know how to compare them.
    pub fn note_other_results(&mut self, other: &mut Self) {
        for (done, Done { result, .. }) in self.done().zip(other.done()) {
            if done.section != Section::Build && done.result != *result && !done.other_results.contains(result) {
                done.other_results.push(std::mem::take(result));
            }
        }
    }
}

pub(super) struct Place {
    levels: Vec<Level>,
    /// The place of the commit, while the solver is catching up with it.
    target: Option<Vec<Level>>,
    is_resized: bool,
    /// The level of the finished build that is running again. The target knows nothing of what lies below.
    rebuilding: Option<usize>,
}

/// What a bookmark lacks of a place on the way to an old P's commit.
#[derive(Serialize, Deserialize)]
pub(super) struct Way {
    rebuilding: Option<usize>,
    /// The finished sections at each level of that commit, with those that a port has added.
    sections: Vec<usize>,
}

impl Default for Place {
    fn default() -> Self {
        Self { levels: vec![Level::default()], target: None, is_resized: false, rebuilding: None }
    }
}

impl Place {
    pub fn head_for(&mut self, bookmark: Bookmark, is_resized: bool) {
        (self.target, self.is_resized) = (Some(bookmark.levels), is_resized);
    }

    /// Nothing, unless it is catching up.
    pub fn way(&self) -> Option<Way> {
        let sections = self.target.as_ref()?.iter().map(|goal| goal.done.len()).collect();
        Some(Way { rebuilding: self.rebuilding, sections })
    }

    /// For a place that has come to where the way was noted, and now heads for the old commit.
    pub fn take_up(&mut self, way: Way) {
        self.rebuilding = way.rebuilding;
        for (goal, sections) in self.target.iter_mut().flatten().zip(way.sections) {
            // Only the number of those that lie behind matters.
            let added = sections.saturating_sub(goal.done.len());
            goal.done.splice(0..0, std::iter::repeat_n(Done::new_step(), added));
        }
    }

    pub fn is_catching_up(&self) -> bool {
        self.target.is_some()
    }

    /// Whether it is catching up, and not in a finished build that runs again at another P.
    pub fn is_skipping(&self) -> bool {
        self.is_catching_up() && self.rebuilding.is_none()
    }

    /// How many checkpoints lie between here and the commit, if nothing else does.
    pub fn checkpoints_to_go(&self) -> Option<usize> {
        let target = self.target.as_ref().filter(|target| self.is_skipping() && target.len() == self.levels.len())?;
        let (goal, level) = (target.last().filter(|goal| goal.running.is_none())?, self.levels.last()?);
        let rest = goal.done.get(level.done.len()..)?;
        rest.iter().all(|done| done.section == Section::Commit).then_some(rest.len())
    }

    /// An unmarked step that the commit lacks is taken for new, unless the one before it could as well be the new one.
    pub fn check_needs_no_mark(&self) -> Result<()> {
        let last = self.levels[self.depth()].done.last();
        require!(
            self.checkpoints_to_go().is_none() || last.is_none_or(|done| done.section != Section::Once),
            "this program has more single steps in a row than the commit, and nothing tells which were added; \
             mark those as new, or put them behind the checkpoint if they came there, and {SEE_PORTING}"
        );
        Ok(())
    }

    /// Ends the catching up if only checkpoints are left of it, and returns whether it did.
    pub fn stop_before_checkpoints(&mut self) -> bool {
        let Some(count) = self.checkpoints_to_go() else { return false };
        (self.level().owed_checkpoints, self.target) = (count, None);
        true
    }

    /// Whether it has stopped so, and has yet to pass those checkpoints.
    pub fn is_before_checkpoint(&self) -> bool {
        self.levels.iter().any(|level| level.owed_checkpoints > 0)
    }

    /// The section that the program which made the commit began here, while the solver is skipping.
    pub fn next_of_commit(&self) -> Option<Section> {
        let goal = self.target.as_ref().filter(|_| self.is_skipping())?.get(self.depth())?;
        let done = goal.done.get(self.levels.last()?.done.len());
        done.map(|done| done.section).or(goal.running.as_ref().map(|running| running.section))
    }

    /// Makes the commit have a single step here, with no result.
    pub fn add_finished_step(&mut self) -> Result<()> {
        self.level().needs_checkpoint = self.checkpoints_to_go().is_some();
        let (depth, index) = (self.depth(), self.level().done.len());
        let goal = self.target.as_mut().and_then(|target| target.get_mut(depth)).ok_or_else(another_way)?;
        goal.done.insert(index, Done::new_step());
        Ok(())
    }

    /// The [`depth`](Self::depth) just within the innermost build, or 0.
    pub fn build_depth(&self) -> usize {
        let is_build = |level: &Level| level.running.as_ref().is_some_and(|running| running.section == Section::Build);
        self.levels.iter().rposition(is_build).map_or(0, |depth| depth + 1)
    }

    /// The steps that are under way.
    pub fn depth(&self) -> usize {
        self.levels.len() - 1
    }

    /// Those of the finished builds that a resumed run would come by, in order.
    pub fn build_inputs(&self) -> impl Iterator<Item = &Inputs> {
        let done = self.levels.iter().flat_map(|level| &level.done).filter(|done| done.section == Section::Build);
        done.map(|done| &done.inputs)
    }

    /// Those of the finished sections that a resumed run would come by, in order.
    pub fn result_types(&self) -> impl Iterator<Item = ResultType> {
        self.levels.iter().flat_map(|level| &level.done).map(|done| done.result_type)
    }

    /// For the section that has just ended.
    pub fn take_result_as(&mut self, wanted: ResultType) -> Result<()> {
        self.level().done.last_mut().expect("a section has ended").result_type.take_as(wanted)
    }

    pub fn will_rebuild(&self) -> bool {
        self.is_resized && self.target.as_deref().is_some_and(|target| builds(target).next().is_some())
    }

    /// Whether any of these layers was not made by a build that a resumed run would come by.
    pub fn has_outside_builds(&self, mut layers: impl Iterator<Item = u64>) -> bool {
        let built: Vec<_> = builds(&self.levels).collect();
        layers.any(|layer| !built.iter().any(|range| range.contains(&layer)))
    }

    pub fn bookmark(&self, parts: Vec<String>, layers: impl Iterator<Item = u64>) -> Bookmark {
        Bookmark { levels: self.levels.clone(), parts, has_layers_outside_builds: self.has_outside_builds(layers) }
    }

    /// If it is a build of the commit that must run again, returns the first layer that it had.
    pub fn begin(&mut self, section: Section, first_layer: u64) -> Result<Option<u64>> {
        let depth = self.levels.len() - 1;
        let level = &self.levels[depth];
        let mut running = Running { section, step: 0, first_layer, skipped: None, owes_safe_point: false };
        let mut old_first_layer = None;
        if let (Some(target), None) = (&self.target, self.rebuilding) {
            let goal = target.get(depth).ok_or_else(another_way)?;
            let done = goal.done.get(level.done.len());
            let before = self.next_of_commit().ok_or_else(another_way)?;
            require!(
                before == section,
                "the commit was made by a program that had {before} where this has {section}; \
                 if a port has added a step, mark it as new, and {SEE_PORTING}"
            );
            match (done, &goal.running) {
                (Some(done), _) if self.is_resized && section == Section::Build && !done.is_spent => {
                    (self.rebuilding, old_first_layer) = (Some(depth), Some(done.layers.start));
                }
                (Some(done), _) => running.skipped = Some(done.clone()),
                (None, Some(goal)) if !self.is_resized || section != Section::Build => {
                    (running.step, running.first_layer) = (goal.step, goal.first_layer);
                    self.target = self.target.take().filter(|target| target.len() > depth + 1);
                }
                // A build that was cut short starts again at the new P.
                (None, goal) => (old_first_layer, self.target) = (goal.as_ref().map(|goal| goal.first_layer), None),
            }
        }
        running.first_layer = old_first_layer.unwrap_or(running.first_layer);
        self.levels[depth].running = Some(running);
        Ok(old_first_layer)
    }

    /// Ends the step under way. Returns whether a safe point follows. After a step that ends its section, that has to wait
    /// until the result is noted.
    pub fn end_step(&mut self, ends_section: bool) -> Result<bool> {
        if self.is_skipping() {
            return Err(another_way());
        }
        self.level().check_may_end()?;
        self.levels.pop();
        let running = self.running();
        (running.step, running.owes_safe_point) = (running.step + 1, ends_section);
        Ok(!ends_section && self.has_safe_points())
    }

    /// Begins the next step of the innermost section, if it has one. No step of it may be under way.
    pub fn begin_step(&mut self) -> Option<u64> {
        let running = self.running();
        let count = if let Section::Steps(count) = running.section { count } else { 1 };
        let step = Some(running.step).filter(|&step| step < count && running.skipped.is_none())?;
        self.levels.push(Level::default());
        Some(step)
    }

    /// Ends the innermost section, after its last step. Returns its result, and the section itself if a safe point follows.
    pub fn end(
        &mut self,
        result: Vec<u8>,
        next_layer: u64,
        (sources, inputs): (u64, Inputs),
    ) -> Result<(Vec<u8>, Option<Section>)> {
        if self.running().section == Section::Commit {
            let level = self.level();
            (level.owed_checkpoints, level.needs_checkpoint) = (level.owed_checkpoints.saturating_sub(1), false);
        }
        let (depth, has_run) = (self.depth(), self.has_safe_points());
        let level = &mut self.levels[depth];
        let Running { section, first_layer, skipped, owes_safe_point, .. } =
            level.running.take().expect("its step has ended");
        let (layers, (other_results, result_type)) = (first_layer..next_layer, Default::default());
        let is_spent = false;
        let done =
            skipped.unwrap_or(Done { section, result, layers, sources, inputs, other_results, result_type, is_spent });
        let result = done.result.clone();
        level.done.push(done);
        if let (Some(_), Some(target)) = (self.rebuilding.take_if(|rebuilding| *rebuilding == depth), &self.target) {
            let Done { sources: before, layers, .. } = &target[depth].done[level.done.len() - 1];
            if *before != sources {
                let reason = format!("a `build` that made {before} entries makes {sources} from the present state");
                return Err(cannot_move("the layers", &reason));
            }
            if layers.end != next_layer {
                let [before, now] = [layers.end, next_layer].map(|end| end - layers.start);
                let reason =
                    format!("a `build` that retained {before} layers retains {now}, which changes the handles");
                return Err(cannot_move("the layers", &reason));
            }
        }
        if self.rebuilding.is_none() {
            let is_reached = |goal: &Level| goal.running.is_none() && goal.done.len() == level.done.len();
            self.target.take_if(|target| target.get(depth).is_some_and(is_reached));
        }
        Ok((result, (has_run && owes_safe_point).then_some(section)))
    }

    /// The first layer of the innermost section, if that is a build and is not being skipped.
    pub fn running_build(&self) -> Option<u64> {
        let running = self.levels.iter().rev().find_map(|level| level.running.as_ref())?;
        (running.section == Section::Build && running.skipped.is_none()).then_some(running.first_layer)
    }

    /// The result of the innermost section, if that is being skipped and all ranks must have got the same.
    pub fn skipped_shared_result(&mut self) -> Option<&[u8]> {
        self.running().skipped.as_ref().filter(|done| done.section != Section::Build).map(|done| &done.result[..])
    }

    /// Whether the old ranks got one result from the innermost section, if that is being skipped.
    pub fn have_old_ranks_agreed(&mut self, digest: impl Fn(&[u8]) -> u64) -> bool {
        let agree = |done: &Done| done.other_results.iter().all(|other| digest(other) == digest(&done.result));
        self.running().skipped.as_ref().is_none_or(agree)
    }

    pub fn check_has_arrived(&self) -> Result<()> {
        if self.target.is_some() { Err(another_way()) } else { self.levels.iter().try_for_each(Level::check_may_end) }
    }

    fn has_safe_points(&self) -> bool {
        !self.is_skipping() && !self.is_before_checkpoint()
    }

    fn level(&mut self) -> &mut Level {
        self.levels.last_mut().expect("the program itself is a level")
    }

    fn running(&mut self) -> &mut Running {
        self.level().running.as_mut().expect("a section is between its steps")
    }
}

/// The layers of the builds that a resumed run would come by.
fn builds(levels: &[Level]) -> impl Iterator<Item = Range<u64>> {
    let done = levels.iter().flat_map(|level| &level.done).filter(|done| done.section == Section::Build);
    let running = levels.iter().flat_map(|level| &level.running).filter(|running| running.section == Section::Build);
    done.map(|done| done.layers.clone()).chain(running.map(|running| running.first_layer..u64::MAX))
}

fn another_way() -> Error {
    Error::Usage(
        "the resumed program did not come to the step at which its commit was made; \
         what decides which steps run must be a step's result, or never change"
            .to_owned(),
    )
}

impl fmt::Display for Section {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Steps(u64::MAX) => write!(f, "a loop without a count"),
            Self::Steps(count) => write!(f, "a loop of {count} steps"),
            Self::Once => write!(f, "a single step"),
            Self::Build => write!(f, "a build"),
            Self::Commit => write!(f, "a checkpoint"),
        }
    }
}

impl fmt::Display for Place {
    /// From the innermost level outward, such as `before step 3 of section 1, in step 0 of section 2`.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (outward, level) in self.levels.iter().rev().enumerate() {
            let section = level.done.len() + 1;
            match &level.running {
                None => write!(f, "after section {}", section - 1)?,
                Some(Running { step, .. }) if outward == 0 => write!(f, "before step {step} of section {section}")?,
                Some(Running { step, .. }) => write!(f, ", in step {step} of section {section}")?,
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    /// A section, the step after which it breaks off, and the sections within each of its steps.
    #[derive(Clone, Debug)]
    struct Node(Section, u64, Vec<Node>);

    fn programs() -> impl Strategy<Value = Vec<Node>> {
        let section = || prop_oneof![(0..4u64).prop_map(Section::Steps), Just(Section::Once), Just(Section::Build)];
        let node =
            move |within| (section(), 0..5u64, within).prop_map(|(section, last, within)| Node(section, last, within));
        let leaf = node(Just(Vec::new()).boxed());
        let tree = leaf.prop_recursive(3, 12, 3, move |inner| node(prop::collection::vec(inner, 0..3).boxed()));
        prop::collection::vec(tree, 1..4)
    }

    /// The path of each step that has ended, and each safe point with the number of steps before it.
    #[derive(Default)]
    struct Run {
        place: Place,
        work: Vec<Vec<u64>>,
        safe_points: Vec<(usize, Vec<u8>)>,
    }

    impl Run {
        fn note_safe_point(&mut self) {
            let bookmark = self.place.bookmark(Vec::new(), std::iter::empty());
            self.safe_points.push((self.work.len(), postcard::to_stdvec(&bookmark).unwrap()));
        }

        fn sections(&mut self, nodes: &[Node], path: &[u64]) {
            for (index, Node(section, last, within)) in (0..).zip(nodes) {
                self.place.begin(*section, 0).unwrap();
                let mut result = Vec::new();
                while let Some(step) = self.place.begin_step() {
                    let path = [path, &[index, step]].concat();
                    self.sections(within, &path);
                    self.work.extend((!self.place.is_catching_up()).then_some(path));
                    result = vec![index as u8];
                    let ends_section = step == *last || !matches!(section, Section::Steps(_));
                    let has_safe_point = self.place.end_step(ends_section).unwrap();
                    if ends_section {
                        break;
                    }
                    if has_safe_point {
                        self.note_safe_point();
                    }
                }
                let (result, safe_point) = self.place.end(result, 0, Default::default()).unwrap();
                assert!(matches!(section, Section::Steps(_)) || result == [index as u8]);
                safe_point.into_iter().for_each(|_| self.note_safe_point());
            }
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(6), cases: 500, ..Default::default() })]

        #[test]
        fn a_run_from_any_safe_point_does_exactly_the_work_that_followed_it(program in programs()) {
            let mut straight = Run::default();
            straight.sections(&program, &[]);
            prop_assert!(straight.safe_points.iter().map(|(done, _)| *done).eq(1..=straight.work.len()));
            for (done, bookmark) in &straight.safe_points {
                for is_resized in [false, true] {
                    let mut resumed = Run::default();
                    resumed.place.head_for(postcard::from_bytes(bookmark).unwrap(), is_resized);
                    let is_in_build = resumed.place.target.as_deref().is_some_and(|target| builds(target).any(|layers| layers.end > 0));
                    resumed.sections(&program, &[]);
                    resumed.place.check_has_arrived().unwrap();
                    let rest = &straight.work[*done..];
                    let is_right = if is_resized && is_in_build { resumed.work.ends_with(rest) } else { resumed.work == rest };
                    prop_assert!(is_right, "{:?} is not {rest:?}", resumed.work);
                }
            }
        }
    }
}
