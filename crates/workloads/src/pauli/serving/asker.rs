//! The client's side: it makes the requests, in the order of the lines, and knows which build they are for.

use zerocopy::{FromBytes, Immutable, IntoBytes, TryFromBytes};

use crate::job::{JobError, PauliJob, Query, Rebuild};
use crate::pauli::layout::Layout;
use crate::pauli::requests::Request;

/// What a request asks for. It is the byte after the point. The [`BuildName`] follows, and unless that is the job's
/// own, the build's slope floor and its point. A floor of NaN stands for the job's own. A build with other gates
/// goes on with a byte for `all_zeros_ask`, and its circuit.
#[derive(Clone, Copy, PartialEq, TryFromBytes, IntoBytes, Immutable)]
#[repr(u8)]
pub enum Wish {
    Evaluation,
    EvaluationWithoutErrors,
    /// It has no point to evaluate, and nor has the next.
    Build,
    Latest,
}

/// The default is the job's own, for a client that shares the job.
#[derive(Clone, Copy, Default, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct BuildName {
    /// One more than that of the build which its client meant to replace.
    pub generation: u64,
    /// Of its floor and its point.
    pub digest: u64,
}

impl BuildName {
    /// The generation of a job's only client, whose build is the one that counts.
    pub const UNRIVALLED: u64 = u64::MAX;

    /// Whether another build has been made since this one, even if a later one is at the same point again.
    pub fn is_replaced_by(self, latest: Self) -> bool {
        let is_rival = self.generation == latest.generation && self.digest != latest.digest;
        self.generation != Self::UNRIVALLED && (self.generation < latest.generation || is_rival)
    }
}

/// The build that clients have ordered last, as commits hold it. Its floor and its point follow, unless it is the job's own.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Latest {
    pub name: BuildName,
    pub counts: [u64; 2],
}

/// What the ranks say in place of an answer. No answer has these bytes.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Rejection {
    /// The request names a build that is no longer the job's.
    #[error(
        "another client has replaced the build that this point is for. Send a `build` line, or connect again to take \
         the job's latest build"
    )]
    Replaced,
    /// No client of this job makes such a request.
    #[error("the ranks cannot read its request")]
    Malformed,
}

impl Rejection {
    pub(in crate::pauli) fn bytes(self) -> &'static [u8] {
        if self == Self::Replaced { &[u8::MAX] } else { &[] }
    }

    /// The one that an answer stands for, if any.
    pub fn of(answer: &[u8]) -> Option<Self> {
        [Self::Replaced, Self::Malformed].into_iter().find(|rejection| rejection.bytes() == answer)
    }
}

/// Makes the requests for one build. The default is for the job's own, and for its only client.
pub struct Asker {
    name: BuildName,
    /// The floor, the point, and any other gates.
    build: Vec<u8>,
    /// The job with those.
    with_gates: Option<Box<PauliJob>>,
}

impl Default for Asker {
    fn default() -> Self {
        Self { name: BuildName { generation: BuildName::UNRIVALLED, digest: 0 }, build: Vec::new(), with_gates: None }
    }
}

impl Asker {
    /// The request whose answer is for [`sharing`](Self::sharing).
    pub fn which_is_latest() -> Vec<u8> {
        Self { name: BuildName::default(), ..Self::default() }.request(&[], Wish::Latest)
    }

    /// For one of several clients, and the job's latest build. Beside it come that one's terms and pairs.
    pub fn sharing(answer: &[u8]) -> Option<(Self, [u64; 2])> {
        let (Latest { name, counts }, build) = Latest::read_from_prefix(answer).ok()?;
        Some((Self { name, build: build.to_vec(), with_gates: None }, counts))
    }

    /// Whether both are for a build at one point. The job may have given it a later generation than its client did.
    pub fn has_point_of(&self, other: &Self) -> bool {
        self.name.digest == other.name.digest
    }

    /// Where its build was made, unless that is the job's own.
    pub fn parameters(&self) -> Option<Vec<f64>> {
        let numbers = self.build.get(size_of::<f64>()..)?.as_chunks().0;
        Some(numbers.iter().map(|&number| f64::from_ne_bytes(number)).collect())
    }

    /// It is answered by an [`Outcome`](crate::answer::Outcome), in postcard.
    pub fn point(&self, query: &Query) -> Vec<u8> {
        self.request(&query.point, if query.wants_errors { Wish::Evaluation } else { Wish::EvaluationWithoutErrors })
    }

    /// The asker for a build that replaces this one's, and the request for it. That is answered by the build's terms and
    /// pairs, as two `u64` in postcard.
    pub fn rebuild(&self, job: &PauliJob, rebuild: Rebuild) -> Result<(Self, Vec<u8>), JobError> {
        let Rebuild { point, slope_floor, with_gates } = rebuild;
        // Clients that mean the same build must give it the same name.
        let is_shared = self.name.generation != BuildName::UNRIVALLED;
        let slope_floor = slope_floor.filter(|floor| !is_shared || Some(*floor) != job.additions.slope_floor);
        let is_own = is_shared && slope_floor.is_none() && point.as_bytes() == job.parameters.as_bytes();
        let mut build = [slope_floor.unwrap_or(f64::NAN).as_bytes(), point.as_bytes()].concat();
        if let Some(other) = &with_gates {
            if is_shared {
                let cause = "the clients of a served job share its gates; only --points takes others".into();
                return Err(JobError { line: 1, column: 1, path: "gates".into(), cause });
            }
            build.push(other.has_loose_rotations_and_blocks().into());
            build.extend(Layout::new(other).circuit().0.into_bytes());
        }
        let digest = u64::from_le_bytes(*blake3::hash(&build).as_bytes().first_chunk().expect("it has 32 bytes")) | 1;
        let (digest, build) = if is_own { (0, Vec::new()) } else { (digest, build) };
        let name = BuildName { generation: self.name.generation.saturating_add(1), digest };
        let next = Self { name, build, with_gates };
        let request = next.request(&[], Wish::Build);
        Ok((next, request))
    }

    /// The job with its build's gates, unless those are the file's.
    pub fn with_gates(&self) -> Option<&PauliJob> {
        self.with_gates.as_deref()
    }

    fn request(&self, point: &[f64], wish: Wish) -> Vec<u8> {
        Request::encode(point, &[wish.as_bytes(), self.name.as_bytes(), &self.build].concat())
    }
}
