//! TEMPORARY
use super::circuit::Header;
use super::strings::Paulis;
use crate::{Basis, job::PauliJob};
use hashferry::{Prediction, Propagator, Result, World};
use serde::{Deserialize, Serialize};
/// x
pub const COUNT_FORMAT: &str = "hashferry pauli count 2";
/// x
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Count(u64);
/// x
pub struct Sizer;
impl Sizer {
    /// x
    pub fn new(_: &PauliJob) -> Self {
        Self
    }
    /// x
    pub fn need(&self, basis: Basis<'_>, _: u32) -> Prediction {
        Prediction {
            parts: vec![("x".into(), if matches!(basis, Basis::UpperBound) { 1 << 60 } else { 1 })],
            ..Default::default()
        }
    }
}
pub fn try_out(world: &mut World, header: &Header, propagator: &mut Propagator<Paulis>) -> Result<bool> {
    if header.mode.serve || propagator.finished_ahead() < header.points {
        propagator.build(world)?;
    }
    world.admit(0)?;
    Ok(!header.mode.only_counts)
}
