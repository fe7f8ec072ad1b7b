//! Products and sums by permutes. A nibble's table fills two registers, so one instruction looks up eight terms.

use std::arch::x86_64::*;

use zerocopy::transmute;

use super::factors::{Join, Masks, Nibbles, Span};
use super::{LANES, Lanes};

#[target_feature(enable = "avx512f")]
pub fn join_entries<J: Join>(tables: &[Nibbles], span: Span, masks: &Masks, into: &mut Lanes<f64>) {
    let join = |a, b| if J::MULTIPLIES { _mm512_mul_pd(a, b) } else { _mm512_add_pd(a, b) };
    let words: [__m512i; LANES / 8] = transmute!(**masks);
    let mut lanes: [__m512d; LANES / 8] = transmute!(*into);
    for (byte, place) in span.used_by(masks) {
        let [low, high]: [[__m512d; 2]; 2] = transmute!(tables[place]);
        let shift = _mm512_set1_epi64(8 * byte as i64);
        for (lanes, &words) in lanes.iter_mut().zip(&words) {
            let indices = _mm512_srlv_epi64(words, shift);
            let low = _mm512_permutex2var_pd(low[0], indices, low[1]);
            *lanes = join(*lanes, join(low, _mm512_permutex2var_pd(high[0], _mm512_srli_epi64::<4>(indices), high[1])));
        }
    }
    *into = transmute!(lanes);
}
