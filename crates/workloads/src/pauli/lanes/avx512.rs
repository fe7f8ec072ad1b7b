//! Products and sums by permutes. A nibble's table fills two registers, so one instruction looks up eight terms.

use std::arch::x86_64::*;

use zerocopy::transmute;

use super::factors::{Byte, Join};
use super::{LANES, Lanes};

#[target_feature(enable = "avx512f")]
pub fn join_entries<J: Join>(bytes: &[Byte], used: u64, masks: &Lanes<u64>, into: &mut Lanes<f64>) {
    let join = |a, b| if J::MULTIPLIES { _mm512_mul_pd(a, b) } else { _mm512_add_pd(a, b) };
    let masks: [__m512i; LANES / 8] = transmute!(*masks);
    let mut lanes: [__m512d; LANES / 8] = transmute!(*into);
    for byte in bytes.iter().filter(|byte| byte.reads(used)) {
        let [low, high]: [[__m512d; 2]; 2] = transmute!(byte.nibbles);
        let shift = _mm512_set1_epi64(8 * i64::from(byte.at));
        for (lanes, &masks) in lanes.iter_mut().zip(&masks) {
            let indices = _mm512_srlv_epi64(masks, shift);
            let low = _mm512_permutex2var_pd(low[0], indices, low[1]);
            *lanes = join(*lanes, join(low, _mm512_permutex2var_pd(high[0], _mm512_srli_epi64::<4>(indices), high[1])));
        }
    }
    *into = transmute!(lanes);
}
