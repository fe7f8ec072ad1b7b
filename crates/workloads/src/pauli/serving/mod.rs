//! A job with a gradient that serves: points to evaluate, and other points to build at.
//!
//! Every request names the build that it is for. So it does not matter to which commit the ranks have gone back. If
//! several clients share the job, commits also name the latest build, and a request for an earlier one is rejected.

mod asker;
mod notes;

use std::ops::Range;
use std::os::unix::fs::FileExt;

use hashferry::{Circuit, MOST_POINTS, Point, Propagator, Result, SharedRequests, Summary, World};
use zerocopy::{IntoBytes, TryFromBytes};

pub use self::asker::{Asker, Rejection};
use self::asker::{BuildName, Latest, Wish};
use self::notes::Notes;
pub use self::notes::{has_moved, noted_need};
use super::afresh::Reader;
use super::circuit::Payload;
use super::requests;
use super::results::{Findings, Replays, publish};
use super::sizing::report_if_repeatable;
use super::strings::Strings;
use crate::answer::Answer;
use crate::job::Method;

/// A request, as a rank sees it. Its points last until the next requests are taken.
struct Asked {
    point: Point<'static>,
    wish: Wish,
    name: BuildName,
    /// The slope floor and the point of that build, unless it is the job's own.
    build: Option<(f64, Point<'static>)>,
    /// Where those lie.
    place_of_build: Range<u64>,
    /// If that build has other gates: `all_zeros_ask`, and where its circuit starts.
    circuit: Option<(bool, u64)>,
}

impl Asked {
    /// `None` if it is malformed.
    fn read(shared: &SharedRequests, place: &Range<u64>, parameters: usize) -> Result<Option<Self>> {
        let (mut wish, mut name, mut floor) = ([0], BuildName::default(), 0.0_f64);
        let head_bytes = (wish.len() + size_of_val(&name)) as u64;
        let decoded = requests::decode(shared, place)?.filter(|(_, rest)| rest.end - rest.start >= head_bytes);
        let Some((point, rest)) = decoded else { return Ok(None) };
        shared.file.read_exact_at(&mut wish, rest.start)?;
        shared.file.read_exact_at(name.as_mut_bytes(), rest.start + 1)?;
        let (Ok(wish), start) = (Wish::try_read_from_bytes(&wish), rest.start + head_bytes) else { return Ok(None) };
        let build_bytes = if name.digest == 0 { 0 } else { 8 * (1 + parameters as u64) };
        let has_point = matches!(wish, Wish::Evaluation | Wish::EvaluationWithoutErrors);
        let (end, is_alone) = (start + build_bytes, name.generation == BuildName::UNRIVALLED);
        let has_gates = is_alone && build_bytes > 0 && rest.end > end;
        if (rest.end != end && !has_gates) || point.len() != if has_point { parameters } else { 0 } {
            return Ok(None);
        }
        let mut build = None;
        if build_bytes > 0 {
            shared.file.read_exact_at(floor.as_mut_bytes(), start)?;
            build = Some((floor, Point::in_file(shared.file.clone(), start + 8, parameters)?));
        }
        let mut all_zeros_ask = [0];
        shared.file.read_exact_at(&mut all_zeros_ask[..has_gates.into()], end)?;
        let circuit = has_gates.then_some((all_zeros_ask != [0], end + 1));
        // The propagator checks the same, but would end the job for all of its clients.
        let is_usable = |(floor, at): &(f64, Point<'_>)| (floor.is_nan() || *floor >= 0.0) && at.is_finite();
        let is_sound = is_alone || (point.is_finite() && build.iter().all(is_usable));
        Ok(is_sound.then_some(Self { point, wish, name, build, place_of_build: start..rest.end, circuit }))
    }
}

struct Servant<'a> {
    payload: &'a Payload,
    reader: &'a Reader,
    propagator: Propagator<Strings>,
    notes: Notes,
    /// Whether the propagator has the job's own point, as it has in every new process.
    is_at_own_point: bool,
    /// And its own circuit.
    has_own_gates: bool,
}

/// Answers requests until there are no more. The answer has the counts of the job's own build.
pub fn serve(
    world: &mut World,
    payload: &Payload,
    reader: &Reader,
    mut propagator: Propagator<Strings>,
) -> Result<Answer> {
    let header = &payload.header;
    let notes = Notes::begin(world, header, &mut propagator)?;
    propagator.begin_serving();
    propagator.commit(world)?;
    let answer = publish(world, notes.own, Findings::default())?;
    let most = if header.method == Method::Checked { 1 } else { MOST_POINTS };
    let mut servant = Servant { payload, reader, propagator, notes, is_at_own_point: true, has_own_gates: true };
    while let Some(shared) = world.share_requests_or_commit(most, |world| servant.propagator.commit(world))? {
        servant.answer_some(world, &shared)?;
        servant.propagator.prepare_to_wait(world)?;
    }
    // An only copy may have lost a file since the last look, and a commit looks again.
    if hashferry::engine::commits(world).has_one_copy() {
        servant.propagator.commit(world)?;
    }
    Ok(answer)
}

impl Servant<'_> {
    /// Answers the first request, and those after it that can share its pass.
    fn answer_some(&mut self, world: &mut World, shared: &SharedRequests) -> Result<()> {
        let (header, id) = (&self.payload.header, shared.first_id);
        let waiting = shared.places.iter().map(|place| Asked::read(shared, place, header.parameters));
        let waiting: Vec<_> = waiting.map_while(Result::transpose).collect::<Result<_>>()?;
        let Some(first) = waiting.first() else { return world.answer(id, Rejection::Malformed.bytes()) };
        let (wish, name, latest) = (first.wish, first.name, self.notes.latest.name);
        if wish == Wish::Latest {
            return self.notes.answer_with_latest(world, &self.propagator, id);
        }
        // A point may name a later build too, if the job commits nothing or has gone back past its commits.
        let is_another = name.generation != BuildName::UNRIVALLED && name.digest != latest.digest;
        if wish != Wish::Build && name.is_replaced_by(latest) {
            return world.answer(id, Rejection::Replaced.bytes());
        }
        // It would have other last bits if it were made again, so it is gone for good even if this build is refused.
        if is_another && self.propagator.has_resized_work() {
            self.notes.outdate_latest(world, &mut self.propagator)?;
        }
        // A `build` line is a phase of its own, so the code of evaluations is not resident beside its code.
        if wish == Wish::Build {
            world.budget().shed_finished_code();
        }
        self.move_to(world, shared, first)?;
        self.propagator.set_errors(header.error_mode(wish != Wish::EvaluationWithoutErrors));
        if is_another || wish == Wish::Build {
            let Summary { terms, pairs, .. } = self.propagator.build(world)?;
            if is_another {
                // Another client may have built since this one asked for the latest.
                let name = BuildName {
                    generation: name.generation.max(self.notes.latest.name.generation.saturating_add(1)),
                    ..name
                };
                let (latest, build) = (Latest { name, counts: [terms, pairs] }, first.place_of_build.clone());
                self.notes.replace_latest(world, &mut self.propagator, latest, (shared, build))?;
            }
            if wish == Wish::Build {
                self.propagator.commit(world)?;
                report_if_repeatable(world, header, &self.propagator)?;
                world.budget().shed_finished_code();
                return world.answer(id, &postcard::to_stdvec(&(terms, pairs)).expect("plain numbers serialise"));
            }
        }
        let latest = self.notes.latest.name;
        let is_alike =
            |one: &Asked| one.name == name || (one.name.digest == name.digest && !one.name.is_replaced_by(latest));
        let alike = waiting.into_iter().take_while(|one| one.wish == wish && is_alike(one));
        match &Vec::from_iter(alike.map(|one| one.point))[..] {
            [point] if header.method == Method::Checked => {
                answer_checked(world, id, self.reader, &mut self.propagator, point)
            }
            points => answer_replays(world, id, &mut self.propagator, points),
        }
    }

    fn move_to(&mut self, world: &mut World, shared: &SharedRequests, asked: &Asked) -> Result<()> {
        let (floor, point) = match &asked.build {
            Some((floor, point)) => (Some(*floor).filter(|floor| !floor.is_nan()), point.clone()),
            None if self.is_at_own_point => return Ok(()),
            None => (None, self.payload.point(0)?),
        };
        self.is_at_own_point = asked.build.is_none();
        self.notes.leave_own_build(world, &mut self.propagator)?;
        // Like the point, a request's circuit lasts only until the next requests are taken.
        let other = match asked.circuit {
            Some((all_zeros_ask, start)) => Some((all_zeros_ask, Circuit::in_file(shared.file.try_clone()?, start)?)),
            None if self.has_own_gates => None,
            None => Some((self.payload.algebra()?.all_zeros_ask, self.payload.circuit()?)),
        };
        self.has_own_gates = asked.circuit.is_none();
        match other {
            Some((all_zeros_ask, circuit)) => {
                self.propagator.expect_parts(1.0, |strings| strings.all_zeros_ask = all_zeros_ask);
                self.propagator.move_with_circuit(world, circuit, point)?
            }
            None => self.propagator.move_to(point)?,
        }
        self.propagator.set_slope_floor(floor.or(self.payload.header.slope_floor))
    }
}

fn answer_checked(
    world: &mut World,
    id: u64,
    reader: &Reader,
    propagator: &mut Propagator<Strings>,
    point: &Point<'_>,
) -> Result<()> {
    let found = reader.check(world, propagator, point)?;
    propagator.run_pass(world, std::slice::from_ref(point))?;
    propagator.commit(world)?;
    let points = |_| Ok(point.into());
    let pass = propagator.latest_pass().map(|pass| Replays::new(propagator, pass, &points));
    requests::answer(world, id, reader.complete(found)?, pass)
}

fn answer_replays(
    world: &mut World,
    first_id: u64,
    propagator: &mut Propagator<Strings>,
    points: &[Point<'_>],
) -> Result<()> {
    let mut done = 0;
    while done < points.len() {
        propagator.run_pass(world, &points[done..])?;
        propagator.commit(world)?;
        let pass = propagator.latest_pass().expect("a pass has ended");
        let of_pass = |number: usize| Ok((&points[done + number]).into());
        requests::answer_all(world, first_id + done as u64, Replays::new(propagator, pass, &of_pass))?;
        done += pass.len();
    }
    Ok(())
}
