//! A job with a gradient that serves: points to evaluate, and other points to build at.
//!
//! Once the job has left its own build, every request names the build that it is for. So it does not matter to which
//! commit the ranks have gone back.

use std::ops::Range;
use std::os::unix::fs::FileExt;

use hashferry::{Error, MOST_POINTS, Point, Propagator, Result, SharedRequests, Summary, World};
use zerocopy::{Immutable, IntoBytes, TryFromBytes};

use super::afresh::Reader;
use super::circuit::Header;
use super::requests::{self, Request};
use super::results::{Findings, publish};
use super::strings::Strings;
use crate::answer::Answer;
use crate::job::{Method, Query, Rebuild};

/// What a request asks for. It is the byte after the point. If the job has left its own build, the slope floor and the
/// point of the latest one follow, and a floor of NaN stands for the job's own.
#[derive(Clone, Copy, PartialEq, TryFromBytes, IntoBytes, Immutable)]
#[repr(u8)]
enum Wish {
    Evaluation,
    EvaluationWithoutErrors,
    /// It has no point to evaluate.
    Build,
}

/// The launcher's side: it makes the requests, in the order of the lines.
#[derive(Default)]
pub struct Asker {
    latest: Option<Rebuild>,
}

impl Asker {
    /// It is answered by an [`Outcome`](crate::answer::Outcome), in postcard.
    pub fn point(&self, query: &Query) -> Vec<u8> {
        self.request(&query.point, if query.wants_errors { Wish::Evaluation } else { Wish::EvaluationWithoutErrors })
    }

    /// It is answered by the build's terms and pairs, as two `u64` in postcard.
    pub fn rebuild(&mut self, rebuild: Rebuild) -> Vec<u8> {
        self.latest = Some(rebuild);
        self.request(&[], Wish::Build)
    }

    fn request(&self, point: &[f64], wish: Wish) -> Vec<u8> {
        let name =
            |build: &Rebuild| [build.slope_floor.unwrap_or(f64::NAN).as_bytes(), build.point.as_bytes()].concat();
        Request::encode(point, &[wish.as_bytes(), &self.latest.as_ref().map(name).unwrap_or_default()].concat())
    }
}

/// A request, as a rank sees it. Its points last until the next requests are taken.
struct Asked {
    point: Point<'static>,
    wish: Wish,
    /// Its slope floor and its point.
    build: Option<(f64, Point<'static>)>,
}

impl Asked {
    fn read(shared: &SharedRequests, place: &Range<u64>, parameters: usize) -> Result<Self> {
        let (point, rest) = requests::decode(shared, place)?;
        let (malformed, mut wish, mut floor) = (|| Error::Malformed("a request does not decode".into()), [0], 0.0);
        shared.file.read_exact_at(&mut wish, rest.start)?;
        let (wish, start) = (Wish::try_read_from_bytes(&wish).map_err(|_| malformed())?, rest.start + 1);
        if rest.end == start {
            return Ok(Self { point, wish, build: None });
        }
        if rest.end != start + 8 * (1 + parameters as u64) {
            return Err(malformed());
        }
        shared.file.read_exact_at(floor.as_mut_bytes(), start)?;
        Ok(Self { point, wish, build: Some((floor, Point::in_file(shared.file.clone(), start + 8, parameters)?)) })
    }
}

/// Whether the last commit may hold another build than the job's own. Its notes are then the summary of that one,
/// the P and the need at which it was admitted.
fn has_moved(header: &Header, propagator: &Propagator<Strings>) -> bool {
    header.method != Method::Afresh && propagator.notes_bytes() > 0
}

/// The need in those notes, if it is for this P. A count of the job's own build would drop the latest one.
pub fn noted_need(world: &mut World, header: &Header, propagator: &Propagator<Strings>) -> Result<Option<u64>> {
    if !(header.mode.serve && has_moved(header, propagator)) {
        return Ok(None);
    }
    // Earlier releases noted only the summary.
    let notes = postcard::from_bytes::<(Summary, u32, u64)>(&propagator.read_notes(world, 0, usize::MAX)?).ok();
    Ok(notes.and_then(|(_, processes, need_bytes)| (processes == world.size()).then_some(need_bytes)))
}

/// Answers requests until there are no more. The answer has the counts of the job's own build.
pub fn serve(
    world: &mut World,
    header: &Header,
    reader: &Reader,
    mut propagator: Propagator<Strings>,
) -> Result<Answer> {
    let own = own_summary(world, header, &mut propagator)?;
    propagator.begin_serving();
    propagator.commit(world)?;
    let answer = publish(world, own, Findings::default())?;
    let is_checked = header.method == Method::Checked;
    let most = if is_checked { 1 } else { MOST_POINTS };
    while let Some(shared) = world.share_requests_or_commit(most, |world| propagator.commit(world))? {
        let waiting = shared.places.iter().map(|place| Asked::read(&shared, place, header.parameters));
        let (waiting, id) = (waiting.collect::<Result<Vec<_>>>()?, shared.first_id);
        if let Some((floor, point)) = &waiting[0].build {
            leave_own_build(world, header, &mut propagator, own)?;
            propagator.move_to(point.clone())?;
            let floor = Some(*floor).filter(|floor| !floor.is_nan());
            propagator.set_slope_floor(floor.or(header.slope_floor))?;
        }
        let wish = waiting[0].wish;
        propagator.set_errors(header.error_mode(wish != Wish::EvaluationWithoutErrors));
        // Those up to the next wish for a build are for one build.
        let alike = waiting.into_iter().take_while(|one| one.wish == wish && wish != Wish::Build);
        let points: Vec<_> = alike.map(|one| one.point).collect();
        match &points[..] {
            [] => answer_build(world, id, &mut propagator)?,
            [point] if is_checked => answer_checked(world, id, reader, &mut propagator, point)?,
            points => answer_replays(world, id, &mut propagator, points)?,
        }
        propagator.prepare_to_wait(world)?;
    }
    // An only copy may have lost a file since the last look, and a commit looks again.
    if hashferry::engine::commits(world).has_one_copy() {
        propagator.commit(world)?;
    }
    Ok(answer)
}

fn own_summary(world: &mut World, header: &Header, propagator: &mut Propagator<Strings>) -> Result<Summary> {
    if !has_moved(header, propagator) {
        return propagator.build(world);
    }
    // No other build has been counted.
    world.admit_for_now(0)?;
    postcard::from_bytes(&propagator.read_notes(world, 0, usize::MAX)?)
        .map_err(|error| Error::Malformed(format!("the job's counts do not decode: {error}")))
}

fn leave_own_build(
    world: &mut World,
    header: &Header,
    propagator: &mut Propagator<Strings>,
    own: Summary,
) -> Result<()> {
    if has_moved(header, propagator) {
        return Ok(());
    }
    let need_bytes = world.broadcast_value(&hashferry::engine::admission(world).need_bytes())?;
    world.admit_for_now(0)?;
    propagator.write_notes(
        world,
        0,
        &postcard::to_stdvec(&(own, world.size(), need_bytes)).expect("plain numbers serialise"),
    )
}

fn answer_build(world: &mut World, id: u64, propagator: &mut Propagator<Strings>) -> Result<()> {
    let Summary { terms, pairs, .. } = propagator.build(world)?;
    propagator.commit(world)?;
    world.answer(id, &postcard::to_stdvec(&(terms, pairs)).expect("plain numbers serialise"))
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
    requests::answer(world, id, reader.complete(found)?, propagator.latest_pass())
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
        requests::answer_all(world, first_id + done as u64, pass)?;
        done += pass.len();
    }
    Ok(())
}
