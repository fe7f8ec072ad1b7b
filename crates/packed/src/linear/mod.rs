//! Maps from words to words that are linear over GF(2), such as that from a word of a key to the gates that act on it.
//!
//! Such a map is exact, so each kind of processor keeps it in the form that suits it.

#[cfg(target_arch = "x86_64")]
mod gfni;
#[cfg(target_arch = "x86_64")]
mod shuffles;

#[cfg(target_arch = "x86_64")]
use self::shuffles::Shuffles;
#[cfg(target_arch = "x86_64")]
use crate::batch::Gfni;
use crate::tables::{Tables, Xor};

#[derive(Clone, Copy)]
enum Form {
    #[cfg(target_arch = "x86_64")]
    Matrices(Gfni),
    #[cfg(target_arch = "x86_64")]
    Shuffles(Shuffles),
    Tables,
}

impl Form {
    /// Those that this processor has, the fastest first.
    fn all() -> impl Iterator<Item = Self> {
        #[cfg(target_arch = "x86_64")]
        let vectors = [Gfni::detect().map(Self::Matrices), Shuffles::detect().map(Self::Shuffles)];
        #[cfg(not(target_arch = "x86_64"))]
        let vectors = [None];
        vectors.into_iter().flatten().chain([Self::Tables])
    }
}

/// One such map.
pub struct WordMap {
    form: Form,
    /// The other forms only borrow their room.
    tables: Tables<Xor>,
}

impl WordMap {
    /// A map that is yet to be [set](Self::set).
    #[inline]
    pub fn empty() -> Self {
        Self { form: Form::all().next().unwrap_or(Form::Tables), tables: Tables::empty() }
    }

    /// Takes the image of each bit.
    pub fn set(&mut self, images: &[u64; 64]) {
        match &mut self.form {
            #[cfg(target_arch = "x86_64")]
            Form::Matrices(proof) => gfni::set(*proof, self.tables.lend(images), images),
            #[cfg(target_arch = "x86_64")]
            Form::Shuffles(shuffles) => shuffles.set(self.tables.lend(images), images),
            Form::Tables => self.tables.set(images),
        }
    }

    /// Adds the image of each word to its place in `sums`.
    pub fn add(&self, words: &[u64], sums: &mut [u64]) {
        assert_eq!(words.len(), sums.len());
        match self.form {
            #[cfg(target_arch = "x86_64")]
            Form::Matrices(proof) => gfni::add(proof, self.tables.lent(), words, sums),
            #[cfg(target_arch = "x86_64")]
            Form::Shuffles(shuffles) => shuffles.add(self.tables.lent(), words, sums),
            Form::Tables => self.tables.join(words, sums),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::bits::set_bits;

    /// Stretches of words that are all 0, or all drawn.
    fn stretches(lengths: std::ops::Range<usize>) -> impl Strategy<Value = Vec<u64>> {
        prop_oneof![vec(Just(0), lengths.clone()), vec(any::<u64>(), lengths)]
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn every_form_adds_the_images_of_the_bits(words in vec(stretches(0..90), 0..6), images in vec(stretches(8..9), 16)) {
            // Every other byte of a word changes only some quarters of an image.
            let banded = |(image, bit): (u64, u32)| if bit / 8 % 2 == 0 { image } else { image & 0xFFFFF << (bit % 59 / 8 * 7) };
            let (words, images) = (words.concat(), Vec::from_iter(images.concat().into_iter().zip(0..).map(banded)));
            for form in Form::all() {
                let mut map = WordMap { form, ..WordMap::empty() };
                for images in images.as_chunks().0 {
                    let mut sums = Vec::from_iter(0..words.len() as u64);
                    map.set(images);
                    map.add(&words, &mut sums);
                    let image = |(&word, start)| set_bits(word).fold(start, |sum, bit| sum ^ images[bit]);
                    prop_assert_eq!(sums, Vec::from_iter(words.iter().zip(0u64..).map(image)));
                }
            }
        }
    }
}
