//! Which of a folder's steps the next line follows.
//!
//! Equal lines may be an earlier input again, or may go on where that stopped. So an input must say which, unless it is
//! a file that has made some of the steps itself.

use super::parts::Grown;
use crate::job::{PauliJob, Step};

/// Set in the name of every file. Where steps are stored with a name, 94b79f1 stored a count of lines.
const FILE_BIT: u64 = 1 << 63;

/// A step's mark differs from its file's name in so many low bits, which hold its [`Maker`].
const MAKER_BITS: u32 = 24;

/// What is known of an input before its first reply. The default is for a pipe, of which nothing is.
#[derive(Clone, Copy, Debug, Default)]
pub struct Input {
    /// It follows from a file's lines.
    name: Option<u64>,
    /// Other circuits aside, its first object is no `steps` line, so the points before that may be meant for fewer steps.
    grows_unannounced: bool,
}

impl Input {
    /// From all lines of a regular file.
    pub fn of_file(lines: impl Iterator<Item = impl AsRef<[u8]>>) -> Self {
        let (mut hasher, mut grows_unannounced) = (blake3::Hasher::new(), None);
        for line in lines {
            let line = without_mark(line.as_ref()).trim_ascii();
            hasher.update(line).update(b"\n");
            if grows_unannounced.is_none() && is_object(line) && !PauliJob::asks_for_other(line) {
                grows_unannounced = Some(!matches!(PauliJob::parse_step_count(line), Ok(Some(_))));
            }
        }
        let digest = u64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("it has 32 bytes"));
        Self { name: Some(digest | FILE_BIT), grows_unannounced: grows_unannounced.unwrap_or(false) }
    }

    pub(super) fn is_file(self) -> bool {
        self.name.is_some()
    }

    /// Which of these very lines has made a step with this mark, if one has.
    pub(super) fn maker(self, mark: u64) -> Option<Maker> {
        let code = Some(self.name? ^ mark).filter(|code| code >> MAKER_BITS == 0)?;
        Some(Maker { line: code >> 1, follows_lack: code & 1 == 1 })
    }

    /// What is stored with each step that it makes.
    pub(super) fn mark(self, Maker { line, follows_lack }: Maker) -> u64 {
        let code = Some(line << 1 | u64::from(follows_lack)).filter(|code| code >> MAKER_BITS == 0);
        self.name.map_or(0, |name| name ^ code.unwrap_or(0))
    }
}

/// The line that makes a step.
#[derive(Clone, Copy, Default)]
pub struct Maker {
    /// Among the input's `grow` lines, from 1. It is 0 if that is not known.
    pub line: u64,
    /// Since the step before, a line has not fitted in memory.
    pub follows_lack: bool,
}

fn without_mark(line: &[u8]) -> &[u8] {
    line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line)
}

/// Whether a line is one such as `grow` or `steps`, and not a point.
pub fn is_object(line: &[u8]) -> bool {
    without_mark(line).trim_ascii_start().starts_with(b"{")
}

#[derive(Clone)]
pub enum Place {
    /// The input has not said. A point follows all of so many steps, and a step is refused.
    Unsaid(usize),
    /// After so many steps.
    After(usize),
    /// The same, and the next step did not fit in memory. Later steps may be meant to follow that one.
    Before(usize),
    /// Every line is refused, and this is why.
    Unknown(String),
}

fn refusal(steps: usize, why: &str) -> String {
    format!(
        "the job has grown by {steps} steps already, and {why}; first send {{\"steps\": N}}, or call `continue_from(N)` in \
         Python, to go on from N steps: 0 to repeat all, and {steps} to add more. Another circuit needs another --dir"
    )
}

fn unsaid(steps: usize) -> String {
    refusal(steps, "this input does not say whether it repeats them or adds to them")
}

impl Place {
    /// `marks` has, for each step of the folder, that of the input which made it.
    pub fn at_start(input: Input, marks: &[u64]) -> Self {
        // A file that is run again starts as it did before it had made any.
        match marks.iter().position(|&mark| input.maker(mark).is_some()).unwrap_or(marks.len()) {
            0 => Self::After(0),
            steps if input.grows_unannounced => Self::Unknown(unsaid(steps)),
            steps => Self::Unsaid(steps),
        }
    }

    /// A bad line may have been meant to add a step, or to say where the input goes on from. Later lines would then be
    /// answered for another circuit than they mean.
    pub fn note_bad_line(&mut self) {
        *self = Self::Unknown(match *self {
            Self::Unsaid(steps) => refusal(steps, "a bad line may have said where to go on from"),
            Self::After(steps) => format!(
                "the line for step {} got an error; mend it, or send {{\"steps\": {steps}}} to go on without it",
                steps + 1
            ),
            Self::Before(_) | Self::Unknown(_) => return,
        });
    }

    /// The steps that a point follows.
    pub fn of_point(&self) -> Result<usize, String> {
        match self {
            Self::Unsaid(steps) | Self::After(steps) | Self::Before(steps) => Ok(*steps),
            Self::Unknown(why) => Err(why.clone()),
        }
    }

    /// Which step this is, counted from 1.
    pub fn of_step(&self, grown: &Grown, step: &Step) -> Result<usize, String> {
        let count = grown.count();
        match *self {
            Self::Unsaid(steps) => Err(unsaid(steps)),
            Self::After(steps) if steps < count && !step.repeats(grown.step(steps + 1)) => {
                Err(refusal(count, &format!("these are not the gates of step {}", steps + 1)))
            }
            Self::After(steps) => Ok(steps + 1),
            Self::Before(steps) => Err(format!(
                "step {} did not fit in memory; first send {{\"steps\": {steps}}} to grow on without it",
                steps + 1
            )),
            Self::Unknown(ref why) => Err(why.clone()),
        }
    }

    /// Why lines are being refused, if they are.
    pub fn doubt(&self) -> Option<String> {
        if let Self::Unknown(why) = self { Some(why.clone()) } else { None }
    }
}
