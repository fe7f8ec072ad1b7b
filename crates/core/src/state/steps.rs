//! The sections that a solver can run, and the forms of their results.

use std::cell::Cell;
use std::ops::ControlFlow;

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use super::SEE_PORTING;
use super::place::Section;
use super::resume::{allow_for_new_step, use_state};
use super::section::SectionRun;
use crate::commit::{Fields, types_within};
use crate::{Error, Result, World};

/// What a step of a loop returns: `()`, or a [`ControlFlow`] that may stop the loop with a value.
pub trait Outcome: Sized {
    /// The encoded value, if the loop is to stop.
    fn into_stop(self) -> Result<Option<Vec<u8>>>;

    /// What the loop returns.
    fn from_end(end: LoopEnd) -> Result<Self>;

    /// Those of an encoded value.
    #[doc(hidden)]
    fn fields(_value: &[u8]) -> Fields {
        Fields::UNKNOWN
    }
}

impl Outcome for () {
    fn into_stop(self) -> Result<Option<Vec<u8>>> {
        Ok(None)
    }

    fn from_end(_: LoopEnd) -> Result<Self> {
        Ok(())
    }
}

impl<T: Serialize + DeserializeOwned> Outcome for ControlFlow<T> {
    fn into_stop(self) -> Result<Option<Vec<u8>>> {
        self.break_value().map(encode).transpose()
    }

    fn from_end(end: LoopEnd) -> Result<Self> {
        end.value()?.map_or(Ok(Self::Continue(())), |bytes| decode(&bytes).map(Self::Break))
    }

    fn fields(value: &[u8]) -> Fields {
        Fields::of::<T>(value)
    }
}

/// How [`World::encoded_steps`] has ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LoopEnd {
    /// It ran all its steps.
    RanOut,
    /// A step stopped it, with this value.
    Stopped(Vec<u8>),
    /// It was finished by an earlier release, which did not save how.
    Unrecorded,
}

impl LoopEnd {
    /// The value that a step stopped it with, if one did.
    pub fn value(self) -> Result<Option<Vec<u8>>> {
        match self {
            Self::RanOut => Ok(None),
            Self::Stopped(bytes) => Ok(Some(bytes)),
            Self::Unrecorded => Err(lacks_result("a loop")),
        }
    }

    pub(super) fn encode(self) -> Vec<u8> {
        match self {
            Self::RanOut => vec![0],
            Self::Stopped(bytes) => [&[1], &bytes[..]].concat(),
            Self::Unrecorded => Vec::new(),
        }
    }

    fn decode(bytes: &[u8]) -> Self {
        match bytes {
            [] => Self::Unrecorded,
            [0] => Self::RanOut,
            // Earlier releases saved the bare text of a tape's refusal.
            [1, value @ ..] | value => Self::Stopped(value.to_vec()),
        }
    }
}

pub(super) fn lacks_result(of: &str) -> Error {
    Error::Input(format!(
        "the commit was made by an earlier release, and lacks the result of {of} that comes before it; the folder is \
         unchanged. Finish the job with the program that began it, or do without that result, and {SEE_PORTING}"
    ))
}

/// The kinds of single step, for [`World::encoded_once`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Single {
    /// See [`World::once`].
    Once,
    /// The same, where the caller wants no result. So it does not matter if a saved one differs between the ranks.
    OnceWithoutResult,
    /// See [`World::build`].
    Build,
    /// See [`World::new_once`].
    New {
        /// The caller needs what it returns.
        has_result: bool,
    },
}

/// How encoded results are compared between ranks. Equal values must have equal digests, even if their bytes differ.
/// It is never given an empty result.
pub type Digest = fn(&[u8]) -> u64;

/// The [`Digest`] for an encoding in which equal values have equal bytes.
pub fn digest_of_bytes(bytes: &[u8]) -> u64 {
    xxh3_64(bytes)
}

impl World {
    /// Runs `step` for each number below `count`, with a safe point after each. All ranks must call it.
    ///
    /// A safe point saves all [declared](crate::Declared) state, the layers and the solver's place. A resumed program
    /// runs from its top and skips the steps that are done, so it needs no logic for that.
    ///
    /// A step either works on the state or starts further sections. Code *between* sections runs again on resuming, so it
    /// may open no state and run no round. It learns of the state only through results, such as a [`once`](Self::once)'s.
    ///
    /// A step returns `()`, or a [`ControlFlow`]. A `Break`, which must be the same on all ranks, ends the loop and is
    /// saved as its result.
    pub fn steps<S: Outcome>(&mut self, count: u64, mut step: impl FnMut(&mut Self, u64) -> Result<S>) -> Result<S> {
        self.state.next_type = types_within::<S>();
        self.state.next_fields = Some(|end| end.strip_prefix(&[1]).map_or(Fields::UNKNOWN, S::fields));
        S::from_end(self.encoded_steps(count, digest_of_bytes, move |world, number| step(world, number)?.into_stop())?)
    }

    /// Like [`steps`](Self::steps), until `step` returns false, which it must do on all ranks at once.
    pub fn steps_while(&mut self, mut step: impl FnMut(&mut Self, u64) -> Result<bool>) -> Result<()> {
        let step = move |world: &mut Self, number| Ok((!step(world, number)?).then(Vec::new));
        self.encoded_steps(u64::MAX, digest_of_bytes, step).map(drop)
    }

    /// A single [step](Self::steps). A resumed run that skips it gets its saved result, which must be the same on all
    /// ranks. All ranks must call it.
    pub fn once<T: Serialize + DeserializeOwned>(&mut self, step: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        single(self, if size_of::<T>() > 0 { Single::Once } else { Single::OnceWithoutResult }, step)
    }

    /// A [`once`](Self::once) around code that stood between steps while an earlier release ran the job.
    ///
    /// If that release's commit lies beyond it, the commit holds its work, so it is skipped. Its result is then unknown,
    /// and the folder is refused unless that is `()`. It may start no section.
    pub fn new_once<T: Serialize + DeserializeOwned>(
        &mut self,
        step: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        single(self, Single::New { has_result: size_of::<T>() > 0 }, step)
    }

    /// A [`once`](Self::once) that retains layers. Those belong to one P, so after a resize it runs again, and its result
    /// may differ between ranks.
    ///
    /// It may only read the state that was declared before it. If any that it reads changes later, a resize is refused.
    pub fn build<T: Serialize + DeserializeOwned>(&mut self, step: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        single(self, Single::Build, step)
    }

    /// Commits the declared state, and returns once that is durable everywhere. All ranks must call it, between steps.
    pub fn checkpoint(&mut self) -> Result<()> {
        SectionRun { world: self, section: Section::Commit, digest: &|_| 0 }.run(|_, _| Ok(Some(Vec::new()))).map(drop)
    }

    /// [`steps`](Self::steps) for a binding, which encodes values in its own way. A step that returns one stops the loop.
    pub fn encoded_steps(
        &mut self,
        count: u64,
        digest: Digest,
        mut step: impl FnMut(&mut Self, u64) -> Result<Option<Vec<u8>>>,
    ) -> Result<LoopEnd> {
        let digest = |bytes: &[u8]| match bytes {
            [1, value @ ..] | value if bytes.len() > 1 => digest(value),
            _ => digest_of_bytes(bytes),
        };
        let step =
            move |world: &mut Self, number| Ok(step(world, number)?.map(|value| LoopEnd::Stopped(value).encode()));
        SectionRun { world: self, section: Section::Steps(count), digest: &digest }
            .run(step)
            .map(|bytes| LoopEnd::decode(&bytes))
    }

    /// [`once`](Self::once) and its kin for a binding, which encodes results in its own way.
    pub fn encoded_once(
        &mut self,
        single: Single,
        digest: Digest,
        step: impl FnOnce(&mut Self) -> Result<Vec<u8>>,
    ) -> Result<Vec<u8>> {
        use_state(self)?;
        match single {
            Single::New { has_result } => allow_for_new_step(self, has_result)?,
            Single::Once | Single::OnceWithoutResult => {
                self.all_or_fail("a step", |world| world.state.place.check_needs_no_mark())?
            }
            Single::Build => {}
        }
        let (section, mut step) = (if single == Single::Build { Section::Build } else { Section::Once }, Some(step));
        let has_run = &Cell::new(false);
        let counts = || single != Single::OnceWithoutResult || has_run.get();
        let digest = |bytes: &[u8]| if bytes.is_empty() || !counts() { 0 } else { digest(bytes) };
        SectionRun { world: self, section, digest: &digest }.run(move |world, _| {
            has_run.set(true);
            world.state.gate.is_new_step.set(matches!(single, Single::New { .. }));
            step.take().expect("it has one step")(world).map(Some)
        })
    }
}

/// Like [`steps_while`](World::steps_while). The first step gets what `check` returns, and if that is a refusal,
/// nothing changes. A resumed run that skips the call gets the same refusal, and so goes the same way.
pub fn steps_after_check<T>(
    world: &mut World,
    check: impl Fn() -> Result<T>,
    mut step: impl FnMut(&mut World, Option<T>) -> Result<bool>,
) -> Result<()> {
    let step = |world: &mut World, number| match (number == 0).then(&check).transpose() {
        Err(Error::Usage(refusal)) => Ok(Some(refusal.into_bytes())),
        checked => Ok((!step(world, checked?)?).then(Vec::new)),
    };
    // Each rank's refusal has its own numbers.
    match world.encoded_steps(u64::MAX, |_| 1, step)? {
        LoopEnd::Stopped(text) if !text.is_empty() => Err(Error::Usage(String::from_utf8_lossy(&text).into_owned())),
        _ => Ok(()),
    }
}

fn single<T: Serialize + DeserializeOwned>(
    world: &mut World,
    single: Single,
    step: impl FnOnce(&mut World) -> Result<T>,
) -> Result<T> {
    world.state.next_type = if size_of::<T>() > 0 { types_within::<T>() } else { String::new() };
    world.state.next_fields = (size_of::<T>() > 0).then_some(Fields::of::<T>);
    // A result takes the same way in every run, so a type that cannot be read back fails in the first.
    decode(&world.encoded_once(single, digest_of_bytes, |world| encode(step(world)?))?)
}

fn encode(value: impl Serialize) -> Result<Vec<u8>> {
    postcard::to_stdvec(&value).map_err(unfit)
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(unfit)
}

fn unfit(error: postcard::Error) -> Error {
    Error::Usage(format!("a step's result cannot be saved and read back: {error}"))
}
