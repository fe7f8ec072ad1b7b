//! The images of a batch of packed keys, in the quickest way that the processor has. All ways give the same bits.
//!
//! Every processor is charged for the largest way's tables, since a job's need and a ladder's cut-offs follow from the charges.

use hashferry_core::{Budget, Buffer, Prediction, Reservation, Result};
pub use hashferry_packed::batch::Columns;
use hashferry_packed::batch::{ByteMatrices, Gfni, Planes};
use hashferry_packed::folded::Keys;
use hashferry_packed::key::{Images, KeyMaps, MAPS};
use hashferry_packed::ways::Fork;

use super::terms::Terms;
use crate::limits::{BATCH, LEAST_MATRIX_ROWS, LEAST_PLANED_ROWS, MOST_MATRIX_WORDS, MOST_PLANED_WORDS};

#[derive(Clone, Copy)]
enum Way {
    Singly,
    Planes,
    Matrices(Gfni),
}

pub struct Mapper {
    way: Way,
    planes: Option<Planes>,
    matrices: Buffer<ByteMatrices>,
    /// For each eight words, the bytes that each map depends on.
    inputs: Vec<Images>,
    gfni: Option<Gfni>,
    charge: Reservation,
    /// The charge covers the planes of the latest maps.
    has_paid_for_planes: bool,
}

impl Mapper {
    pub fn new(budget: &Budget, words: usize) -> Self {
        let unlimited = Budget::unlimited();
        Self {
            way: Way::Singly,
            planes: Planes::new(&unlimited, words).filter(|_| words <= MOST_PLANED_WORDS),
            matrices: Buffer::new(&unlimited),
            inputs: Vec::new(),
            gfni: Gfni::detect(),
            charge: budget.empty("the tables that map keys"),
            has_paid_for_planes: false,
        }
    }

    /// The maps have changed.
    pub fn forget(&mut self) {
        (self.way, self.has_paid_for_planes) = (Way::Singly, false);
    }

    /// Makes the tables of a quicker way, unless it has them or there are too few terms to pay for them.
    pub fn prepare(&mut self, maps: &KeyMaps, terms: &Terms) -> Result<()> {
        let (is_narrow, has_rows) =
            (Fork::Matrices.take(terms.words <= MOST_MATRIX_WORDS), |least| Fork::ManyRows.take(terms.len() >= least));
        self.pay(maps, terms)?;
        match (self.way, self.gfni.filter(|_| is_narrow)) {
            (Way::Singly, Some(gfni)) if has_rows(LEAST_MATRIX_ROWS) => self.use_matrices(gfni, maps, terms.words),
            (Way::Singly, None) if has_rows(LEAST_PLANED_ROWS) => self.use_planes(maps),
            _ => Ok(()),
        }
    }

    fn pay(&mut self, maps: &KeyMaps, terms: &Terms) -> Result<()> {
        let (words, rows, mut bytes) = (terms.words, terms.len(), self.charge.bytes());
        if words <= MOST_MATRIX_WORDS && rows >= LEAST_MATRIX_ROWS {
            bytes = bytes.max((8 * words * size_of::<ByteMatrices>()) as u64 + Prediction::page_ends_bytes(1));
        }
        if words <= MOST_PLANED_WORDS && rows >= LEAST_PLANED_ROWS && !self.has_paid_for_planes {
            (bytes, self.has_paid_for_planes) = (bytes.max(Planes::bytes(maps, words)), true);
        }
        if bytes > self.charge.bytes() { self.charge.resize(bytes) } else { Ok(()) }
    }

    fn use_planes(&mut self, maps: &KeyMaps) -> Result<()> {
        self.way = Way::Planes;
        self.planes.iter_mut().try_for_each(|planes| planes.move_to(maps))
    }

    fn use_matrices(&mut self, gfni: Gfni, maps: &KeyMaps, words: usize) -> Result<()> {
        self.matrices.set_len(8 * words)?;
        self.inputs = vec![[0; MAPS]; words.div_ceil(8)];
        for (byte, matrices) in self.matrices.iter_mut().enumerate() {
            let of_bits: [Images; 8] = std::array::from_fn(|bit| maps.of_nibble(2 * byte + bit / 4, 1 << (bit % 4)));
            for (map, matrices) in matrices.iter_mut().enumerate() {
                *matrices = gfni.matrices(of_bits.map(|images| images[map]));
                self.inputs[byte / 64][map] |= u64::from(*matrices != [0; 8]) << (byte % 64);
            }
        }
        self.way = Way::Matrices(gfni);
        Ok(())
    }

    /// Sets the images of the rows at up to a batch of places. Those past them may change too.
    #[inline(always)]
    pub fn map(&mut self, maps: &KeyMaps, terms: &Terms, places: &[usize], images: &mut Columns) {
        let bytes = &terms.sheets.bytes[..];
        // About the instructions that one key's lookups take, by its bytes that are not 0.
        let cost = |place: usize| 80 + 14 * (terms.keys.length(&bytes[place..]) - terms.words);
        match (self.way, &mut self.planes, places) {
            (Way::Matrices(gfni), ..) => gfni.map(terms.keys, (&self.matrices, &self.inputs), bytes, places, images),
            (Way::Planes, Some(planes), &[first, ..]) if planes.cost(places.len()) < cost(first) * places.len() => {
                planes.map(bytes, places, images);
            }
            _ => map_singly(maps, terms.keys, bytes, places, images),
        }
    }
}

#[multiversion::multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn map_singly(maps: &KeyMaps, keys: Keys, bytes: &[u8], places: &[usize], images: &mut Columns) {
    let images_of = maps.of_packed(keys);
    for (entry, &place) in (0..BATCH).zip(places) {
        images.0.iter_mut().zip(images_of(&bytes[place..])).for_each(|(column, image)| column[entry] = image);
    }
}

#[cfg(test)]
mod tests {
    use hashferry_packed::bits::mix;

    use super::super::row::Form;
    use super::*;

    #[test]
    fn every_processor_is_charged_alike() {
        for (words, rows) in
            [(1, LEAST_MATRIX_ROWS), (4, LEAST_PLANED_ROWS), (MOST_PLANED_WORDS + 1, LEAST_PLANED_ROWS)]
        {
            let unlimited = Budget::unlimited();
            let (mut maps, mut terms) =
                (KeyMaps::new(&unlimited, words).unwrap(), Terms::new(&unlimited, words, Form::BARE));
            maps.add(0, (0..64 * words as u32).map(|bit| (bit, mix(bit.into())))).unwrap();
            (0..rows).for_each(|row| terms.push(&vec![row as u64; words], 1.0, 0).map(drop).unwrap());
            let charges = [(true, true), (false, true), (false, false)].map(|(has_gfni, has_avx2)| {
                let budget = Budget::unlimited();
                let mut mapper = Mapper::new(&budget, words);
                (mapper.gfni, mapper.planes) = (mapper.gfni.filter(|_| has_gfni), mapper.planes.filter(|_| has_avx2));
                mapper.prepare(&maps, &terms).unwrap();
                budget.used_bytes()
            });
            assert!(charges[0] > 0 && charges == [charges[0]; 3], "{charges:?}");
        }
    }

    #[test]
    fn every_way_gives_the_images_of_the_keys_bits() {
        let budget = Budget::unlimited();
        for (seed, words) in (1..=36).zip([1, 2, 3, 4, 5, 8, 9, 13, 32].into_iter().cycle()).chain([(37, 16), (38, 17)])
        {
            let bits = 64 * words as u32;
            // Each map is sparser than the one before.
            let image = |map: usize, bit: u32| {
                let drawn = mix(seed << 32 | u64::from(bit) << 2 | map as u64);
                if drawn.is_multiple_of(1 << (2 * map)) { drawn >> (9 * map) } else { 0 }
            };
            let mut maps = KeyMaps::new(&budget, words).unwrap();
            (0..MAPS).for_each(|map| maps.add(map, (0..bits).map(|bit| (bit, image(map, bit)))).unwrap());
            let (mut terms, mut expected) = (Terms::new(&budget, words, Form::BARE), Vec::new());
            for term in 0..700 + seed {
                let own = Vec::from_iter((0..term % (9 * seed)).map(|bit| mix(term << 16 | bit) as u32 % bits));
                let mut key = vec![0; words];
                hashferry_packed::key::flip(&mut key, &own);
                terms.push(&key, term as f64, 0).unwrap();
                expected.push([0, 1, 2, 3].map(|map| own.iter().fold(0, |sum, &bit| sum ^ image(map, bit))));
            }
            let mut mappers = [(); 3].map(|()| Mapper::new(&budget, words));
            mappers[1].use_planes(&maps).unwrap();
            Gfni::detect().inspect(|&gfni| mappers[2].use_matrices(gfni, &maps, words).unwrap());
            let mut images = Columns::EMPTY;
            let check = |_: &[u64], places: &[usize]| {
                for (way, mapper) in mappers.iter_mut().enumerate() {
                    mapper.map(&maps, &terms, places, &mut images);
                    for (entry, &place) in places.iter().enumerate() {
                        let term = super::super::row::value(&terms.sheets.bytes, place) as usize;
                        assert_eq!(images.of(entry), expected[term], "seed {seed}, way {way}");
                    }
                }
                Ok(())
            };
            terms.each_batch(BATCH, |_| true, check).unwrap();
        }
    }
}
