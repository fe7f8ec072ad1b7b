//! Arithmetic on four floats in one register, for loops whose values are too scattered for the compiler to find that form.

#[cfg(target_arch = "x86_64")]
use {std::arch::x86_64::*, zerocopy::transmute};

/// Proves that the processor has AVX2.
#[derive(Clone, Copy)]
pub struct Avx(#[cfg(target_arch = "x86_64")] (), #[cfg(not(target_arch = "x86_64"))] std::convert::Infallible);

macro_rules! operations {
    ($(#[$doc:meta] $name:ident($($input:ident),+) $body:block)+) => {$(
        #[$doc]
        #[inline(always)]
        #[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
        pub fn $name(self, $($input: [f64; 4]),+) -> [f64; 4] {
            #[cfg(target_arch = "x86_64")]
            {
                $(let $input: __m256d = transmute!($input);)+
                // SAFETY: the processor has the feature, or there would be no `self`.
                let result = unsafe { $body };
                transmute!(result)
            }
            #[cfg(not(target_arch = "x86_64"))]
            match self.0 {}
        }
    )+};
}

impl Avx {
    /// # Panics
    /// Unless the processor has it.
    #[inline(always)]
    pub fn expect() -> Self {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            return Self(());
        }
        panic!("the processor lacks AVX2")
    }

    operations! {
        /// The sums.
        add(a, b) { _mm256_add_pd(a, b) }
        /// The differences.
        sub(a, b) { _mm256_sub_pd(a, b) }
        /// The products.
        mul(a, b) { _mm256_mul_pd(a, b) }
        /// Swaps the first two, and the last two.
        swapped(a) { _mm256_permute_pd::<0b0101>(a) }
        /// Replaces those that are smaller in size than `least` by 0.
        rounded(a, least) {
            _mm256_and_pd(_mm256_cmp_pd::<_CMP_NLT_UQ>(_mm256_andnot_pd(_mm256_set1_pd(-0.0), a), least), a)
        }
    }
}
