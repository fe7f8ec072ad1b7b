//! One pass over a block's active terms between two gates. It scales those that the first gate has left without a pair, and
//! lists those that ask at the second. Every version gives the same bits.
#![allow(unsafe_code)]

use super::losses::Losses;

/// Terms are taken so many at a time, and their losses are added up in as many sums.
pub const LANES: usize = 8;

/// The losses that are wanted. The others may be left at 0.
#[derive(Clone, Copy)]
pub enum Sums {
    None,
    Squares,
    Both,
}

#[derive(Clone, Copy)]
pub struct Scan {
    /// The bit of the first gate in a mask, or 0 if there is none, and its cosine.
    pub scaling: u64,
    pub cos: f64,
    pub sums: Sums,
    /// What takes a value to the unit of the losses.
    pub per_unit: f64,
    /// Likewise the bit of the second. A term asks if its size times the sine exceeds the bar.
    pub asking: u64,
    pub sine: f64,
    pub bar: f64,
}

/// The number of askers and, by lane, the squares and the sizes of the values that were scaled, as they were before.
type Found = (usize, [[f64; LANES]; 2]);

impl Scan {
    /// Returns the number of askers, and the losses if the first gate had left nothing. All slices have whole lanes.
    #[inline(always)]
    pub fn run(&self, values: &mut [f64], masks: &[u64], askers: &mut [u32]) -> (usize, Losses) {
        let (values, masks) = (values.as_chunks_mut().0, masks.as_chunks().0);
        let (count, [squares, leaks]) = match self.sums {
            Sums::None => return (self.run_at_best::<0>(values, masks, askers).0, Losses::default()),
            Sums::Squares => self.run_at_best::<1>(values, masks, askers),
            Sums::Both => self.run_at_best::<2>(values, masks, askers),
        };
        let sum = |[a, b, c, d, e, f, g, h]: [f64; LANES]| ((a + e) + (c + g)) + ((b + f) + (d + h));
        (count, Losses { squares: sum(squares), leaks: sum(leaks) })
    }

    #[inline(always)]
    fn run_at_best<const SUMS: usize>(
        &self,
        values: &mut [[f64; LANES]],
        masks: &[[u64; LANES]],
        askers: &mut [u32],
    ) -> Found {
        #[cfg(target_arch = "x86_64")]
        if let Some(found) = x86::by_eights::<SUMS>(self, values, masks, askers)
            .or_else(|| x86::by_fours::<SUMS>(self, values, masks, askers))
        {
            return found;
        }
        self.run_portably::<SUMS>(values, masks, askers)
    }

    #[inline(never)]
    fn run_portably<const SUMS: usize>(
        &self,
        values: &mut [[f64; LANES]],
        masks: &[[u64; LANES]],
        askers: &mut [u32],
    ) -> Found {
        let (mut count, [mut squares, mut sizes]) = (0, [[0.0; LANES]; 2]);
        for (term, (value, &mask)) in values.as_flattened_mut().iter_mut().zip(masks.as_flattened()).enumerate() {
            let [per_unit, factor] = [[0.0, 1.0], [self.per_unit, self.cos]][usize::from(mask & self.scaling != 0)];
            let size = value.abs() * per_unit;
            squares[term % LANES] += size * size;
            sizes[term % LANES] += size;
            *value *= factor;
            askers[count] = term as u32;
            count += usize::from((mask & self.asking != 0) & (value.abs() * self.sine > self.bar));
        }
        (count, [squares, sizes])
    }
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use hashferry_packed::unaligned::write;
    use zerocopy::{IntoBytes, transmute};

    use super::super::listed::SET_BITS;
    use super::{Found, LANES, Scan};

    #[inline(always)]
    pub fn by_eights<const SUMS: usize>(
        scan: &Scan,
        values: &mut [[f64; LANES]],
        masks: &[[u64; LANES]],
        askers: &mut [u32],
    ) -> Option<Found> {
        let is_able = is_x86_feature_detected!("avx512vl") && is_x86_feature_detected!("popcnt");
        // SAFETY: the processor has the features.
        is_able.then(|| unsafe { avx512::<SUMS>(*scan, values, masks, askers) })
    }

    #[inline(always)]
    pub fn by_fours<const SUMS: usize>(
        scan: &Scan,
        values: &mut [[f64; LANES]],
        masks: &[[u64; LANES]],
        askers: &mut [u32],
    ) -> Option<Found> {
        let is_able = is_x86_feature_detected!("avx2") && is_x86_feature_detected!("popcnt");
        // SAFETY: the processor has the features.
        is_able.then(|| unsafe { avx2::<SUMS>(*scan, values, masks, askers) })
    }

    #[target_feature(enable = "avx512vl,popcnt")]
    fn avx512<const SUMS: usize>(
        scan: Scan,
        values: &mut [[f64; LANES]],
        masks: &[[u64; LANES]],
        askers: &mut [u32],
    ) -> Found {
        let (scaling, asking) = (_mm512_set1_epi64(scan.scaling as i64), _mm512_set1_epi64(scan.asking as i64));
        let (mut squares, mut sizes, mut count) = (_mm512_setzero_pd(), _mm512_setzero_pd(), 0);
        let mut terms = _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7);
        for (values, &masks) in values.iter_mut().zip(masks) {
            let (old, masks) = (transmute!(*values), transmute!(masks));
            let are_scaled = _mm512_test_epi64_mask(masks, scaling);
            let size = _mm512_maskz_mul_pd(are_scaled, old, _mm512_set1_pd(scan.per_unit));
            if SUMS > 0 {
                squares = _mm512_add_pd(squares, _mm512_mul_pd(size, size));
            }
            if SUMS > 1 {
                sizes = _mm512_add_pd(sizes, _mm512_abs_pd(size));
            }
            let new = _mm512_mask_mul_pd(old, are_scaled, old, _mm512_set1_pd(scan.cos));
            *values = transmute!(new);
            let (handed, bar) =
                (_mm512_mul_pd(_mm512_abs_pd(new), _mm512_set1_pd(scan.sine)), _mm512_set1_pd(scan.bar));
            let ask = _mm512_mask_cmp_pd_mask::<_CMP_GT_OQ>(_mm512_test_epi64_mask(masks, asking), handed, bar);
            let listed: [u8; 32] = transmute!(_mm256_maskz_compress_epi32(ask, terms));
            write(askers.as_mut_bytes(), 4 * count, listed);
            (count, terms) = (count + ask.count_ones() as usize, _mm256_add_epi32(terms, _mm256_set1_epi32(8)));
        }
        (count, transmute!([squares, sizes]))
    }

    #[target_feature(enable = "avx2,popcnt")]
    fn avx2<const SUMS: usize>(
        scan: Scan,
        values: &mut [[f64; LANES]],
        masks: &[[u64; LANES]],
        askers: &mut [u32],
    ) -> Found {
        // Each mask's bit of a gate, as the sign of a float. With no gate, the shift leaves none.
        let [scaling, asking] = [scan.scaling, scan.asking].map(|bit| _mm256_set1_epi64x(bit.leading_zeros().into()));
        let as_sign = |masks: __m256i, shift| _mm256_castsi256_pd(_mm256_sllv_epi64(masks, shift));
        // Were this known to be 1, the compiler would store only the scaled values, which is very slow on AMD's processors.
        let one = _mm256_set1_pd(std::hint::black_box(1.0));
        let size_times =
            |values, factor| _mm256_mul_pd(_mm256_andnot_pd(_mm256_set1_pd(-0.0), values), _mm256_set1_pd(factor));
        let ([mut squares, mut sizes], mut count) = ([[_mm256_setzero_pd(); 2]; 2], 0);
        for (number, (values, &masks)) in values.iter_mut().zip(masks).enumerate() {
            let (mut halves, masks, mut ask): ([__m256d; 2], [__m256i; 2], _) =
                (transmute!(*values), transmute!(masks), 0);
            for half in 0..2 {
                let (old, are_scaled) = (halves[half], as_sign(masks[half], scaling));
                let size = _mm256_blendv_pd(_mm256_setzero_pd(), size_times(old, scan.per_unit), are_scaled);
                if SUMS > 0 {
                    squares[half] = _mm256_add_pd(squares[half], _mm256_mul_pd(size, size));
                }
                if SUMS > 1 {
                    sizes[half] = _mm256_add_pd(sizes[half], size);
                }
                halves[half] = _mm256_mul_pd(old, _mm256_blendv_pd(one, _mm256_set1_pd(scan.cos), are_scaled));
                let are_large =
                    _mm256_cmp_pd::<_CMP_GT_OQ>(size_times(halves[half], scan.sine), _mm256_set1_pd(scan.bar));
                ask |= _mm256_movemask_pd(_mm256_and_pd(as_sign(masks[half], asking), are_large)) << (4 * half);
            }
            *values = transmute!(halves);
            let lanes = _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(SET_BITS[usize::from(ask as u8)] as i64));
            let listed: [u8; 32] = transmute!(_mm256_add_epi32(lanes, _mm256_set1_epi32((LANES * number) as i32)));
            write(askers.as_mut_bytes(), 4 * count, listed);
            count += ask.count_ones() as usize;
        }
        (count, transmute!([squares, sizes]))
    }

    #[test]
    fn every_version_gives_the_same_bits() {
        use hashferry_packed::bits::mix;
        for seed in 0..50u64 {
            let drawn =
                |salt: u64| Vec::from_iter((0..seed * LANES as u64).map(|term| mix(seed << 32 | term << 1 | salt)));
            let (values, masks) = (Vec::from_iter(drawn(0).iter().map(|&bits| bits as i64 as f64 / 1e19)), drawn(1));
            let scan = Scan {
                scaling: 1 << seed,
                cos: -0.7,
                sums: super::Sums::Both,
                per_unit: 0.3,
                asking: 1 << (seed + 14),
                sine: 0.4,
                bar: 0.1,
            };
            let run = |version: u8| {
                let (mut values, mut askers) = (values.clone(), vec![0; values.len()]);
                let (own, masks) = (values.as_chunks_mut().0, masks.as_chunks().0);
                let (count, sums) = match version {
                    0 => scan.run_portably::<2>(own, masks, &mut askers),
                    1 => by_fours::<2>(&scan, own, masks, &mut askers)?,
                    _ => by_eights::<2>(&scan, own, masks, &mut askers)?,
                };
                Some((values, askers[..count].to_vec(), sums))
            };
            [1, 2].into_iter().filter_map(run).for_each(|found| assert_eq!(Some(found), run(0), "seed {seed}"));
        }
    }
}
