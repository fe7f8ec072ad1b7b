//! Sends a number for each rank as runs of equal ones, so that its bytes follow the machines and not the ranks.

use std::borrow::Borrow;
use std::iter::repeat_n;

use hashferry_control::MAX_PROCESSES;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub fn serialize<S: Serializer>(numbers: &impl Borrow<Vec<u16>>, out: S) -> Result<S::Ok, S::Error> {
    let runs: Vec<_> = numbers.borrow().chunk_by(u16::eq).map(|run| (run[0], run.len() as u32)).collect();
    runs.serialize(out)
}

pub fn deserialize<'de, T: From<Vec<u16>>, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
    let runs = Vec::<(u16, u32)>::deserialize(from)?;
    // A resize has the ranks of two commits.
    if runs.iter().map(|(_, count)| u64::from(*count)).sum::<u64>() > 2 * u64::from(MAX_PROCESSES) {
        return Err(D::Error::custom("more ranks than any job has"));
    }
    Ok(Vec::from_iter(runs.into_iter().flat_map(|(number, count)| repeat_n(number, count as usize))).into())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use hashferry_control::wire;

    use crate::message::Phase;

    #[test]
    fn runs_are_short_and_come_back_whole_and_damaged_ones_stay_bounded() {
        for seed in 0..200 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let numbers = (0..rng.u8(..20)).flat_map(|_| vec![rng.u16(..300); rng.usize(..500)]);
            let phase = Phase::Prepare(Arc::new(numbers.collect()));
            let mut bytes = wire::encode(&phase);
            assert!(bytes.len() < 100);
            assert_eq!(wire::receive::<Phase>(&bytes[..]).unwrap(), phase);
            bytes.iter_mut().skip(6).filter(|_| rng.u8(..4) == 0).for_each(|byte| *byte = 0xff);
            if let Ok(Phase::Prepare(numbers)) = wire::receive(&bytes[..]) {
                assert!(numbers.len() <= 2 * super::MAX_PROCESSES as usize);
            }
        }
    }
}
