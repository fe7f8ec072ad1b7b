//! When a term asks for its partner.

use std::num::NonZero;

use hashferry_core::Result;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::first_order::FirstOrder;
use super::slopes::SlopeFloor;
use crate::limits::{DUST, LARGEST_UNIT_IN_BUILD, NEGLIGIBLE_IN_BUILD, TIE_MARGIN, keeps_faint_terms};
use crate::{Circuit, Point};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Threshold {
    min_coefficient: Option<f64>,
    pub(super) slope_floor: SlopeFloor,
    pub(super) is_afresh: bool,
    /// Whether [leaks](super::leaks) are added up, for the errors.
    pub(super) counts_leaks: bool,
    /// Whether [losses](super::losses) of squares are. A recorded build's last sum of squares shows them, unless it has noise.
    pub(super) counts_squares: bool,
    /// If they are, what takes the observable's largest coefficient to about 1.
    pub(super) per_unit: f64,
    /// Whether the observable has a term that *keep* refuses. No partner can ask for it, so it must ask even when a quarter
    /// turn has emptied it. Then no quarter turn empties any.
    pub(super) has_heavy_term: bool,
    /// The build's coefficients are the true ones times this power of two.
    shrink: f64,
    bar: f64,
    /// Smaller coefficients become 0.
    negligible: f64,
    /// None does, since negative rates may enlarge it again.
    keeps_faint_terms: bool,
    /// Afresh, the most terms that may be held, and the size that their [count](super::cap) takes for 0.
    cap: Option<(NonZero<u64>, f64)>,
}

impl Threshold {
    pub fn new(min_coefficient: Option<f64>) -> Self {
        Self {
            min_coefficient,
            slope_floor: SlopeFloor::default(),
            is_afresh: false,
            counts_leaks: false,
            counts_squares: false,
            per_unit: 1.0,
            has_heavy_term: false,
            shrink: 1.0,
            bar: 0.0,
            negligible: 0.0,
            keeps_faint_terms: false,
            cap: None,
        }
    }

    pub fn set_cut_off(&mut self, min_coefficient: f64) {
        self.min_coefficient = Some(min_coefficient);
    }

    pub fn find_slope_floor(&mut self, circuit: &Circuit, point: &Point<'_>) -> Result<()> {
        if self.has_cut_off() {
            self.slope_floor = self.slope_floor.at(circuit, point, self.least())?;
            self.keeps_faint_terms = keeps_faint_terms(circuit.gain(point)?);
        }
        Ok(())
    }

    pub fn has_given_floor(self) -> bool {
        self.slope_floor.is_given()
    }

    /// The cut-off of a recorded build, if a small gate's scale makes it [finer](SlopeFloor::divisor) than the job's.
    pub fn finer_for_slopes(self) -> Option<f64> {
        Some((self.least() / self.slope_floor.divisor()).max(f64::MIN_POSITIVE)).filter(|&finer| finer < self.least())
    }

    /// For a build that is recorded. Only its pairs count, so it can keep its coefficients from overflowing.
    pub fn recorded(mut self, circuit: &Circuit) -> Self {
        self.min_coefficient = self.finer_for_slopes().or(self.min_coefficient);
        let shrink = (LARGEST_UNIT_IN_BUILD / circuit.unit()).min(1.0);
        let least = shrink * self.least();
        let (bar, negligible) =
            (Self::with_margin(least), f64::from(!self.keeps_faint_terms) * NEGLIGIBLE_IN_BUILD * least);
        let counts_squares = circuit.has_noise() && !self.only_marks();
        let per_unit = if counts_squares { (shrink * circuit.unit()).recip() } else { 1.0 };
        Self { shrink, bar, negligible, counts_squares, per_unit, ..self }
    }

    /// For a build whose coefficients are the answer. It has no slopes, and its stages round nothing away. With no
    /// `min_coefficient`, every term that is not 0 asks, and so does a [heavy one](Self::lets_zeros_ask).
    pub fn afresh(self, circuit: &Circuit) -> Self {
        let per_unit = circuit.unit().recip();
        let plain = Self { is_afresh: true, counts_squares: true, per_unit, ..Self::new(self.min_coefficient) };
        Self { bar: Self::with_margin(plain.least()), ..plain }
    }

    /// Holds a build [afresh](Self::afresh) to so many terms.
    pub fn capped(mut self, circuit: &Circuit, max_terms: NonZero<u64>) -> Self {
        let dust = (DUST * circuit.largest_sum().unwrap_or(circuit.unit())).max(f64::MIN_POSITIVE);
        self.raise_to(self.least().max(dust));
        Self { cap: Some((max_terms, dust)), ..self }
    }

    /// Only afresh.
    pub(super) fn raise_to(&mut self, cut_off: f64) {
        (self.min_coefficient, self.bar) = (Some(cut_off), Self::with_margin(cut_off));
    }

    pub(super) fn max_terms(self) -> Option<u64> {
        self.cap.map(|(max_terms, _)| max_terms.get())
    }

    #[inline(always)]
    pub fn dust(self) -> Option<f64> {
        self.cap.map(|(_, dust)| dust)
    }

    pub fn with_margin(least: f64) -> f64 {
        least * (1.0 + TIE_MARGIN)
    }

    /// Differs between thresholds that make different builds.
    pub fn digest(self) -> u64 {
        self.digest_under(self.finer_for_slopes())
    }

    /// The same, if the build took this finer cut-off or none.
    pub fn digest_under(self, finer: Option<f64>) -> u64 {
        // Other rules of truncation would take other words.
        let divided = finer.map_or(0, f64::to_bits);
        xxh3_64_with_seed(b"rules for all scales", self.digest_with(self.slope_floor) ^ divided)
    }

    /// Without the rules, if the default floor were that for this largest coefficient, or 0.
    pub fn digest_of_cut_offs(self, largest: Option<f64>) -> u64 {
        self.digest_with(self.slope_floor.with_default_for(self.min_coefficient.zip(largest)))
    }

    fn digest_with(self, floor: SlopeFloor) -> u64 {
        let least = self.min_coefficient.map_or(u64::MAX, f64::to_bits);
        floor.name().map_or(least, |floor| xxh3_64_with_seed(&floor.to_le_bytes(), least))
    }

    /// `min_coefficient`, or 0.
    pub fn least(self) -> f64 {
        self.min_coefficient.unwrap_or(0.0)
    }

    /// What a sine times a coefficient must exceed, in a [recorded](Self::recorded) build or [afresh](Self::afresh).
    #[inline(always)]
    pub fn bar(self) -> f64 {
        self.bar
    }

    /// Whether the pairs of a recorded build depend on the point.
    pub fn has_cut_off(self) -> bool {
        self.min_coefficient.is_some()
    }

    /// With no cut-off the pairs do not depend on the coefficients. Nor do they with one of 0, or rounding would decide
    /// whether a sum cancels. The build then holds 1 for each term, or 0 for one that sines and cosines of 0 have left
    /// empty, and its sines and cosines are likewise 1 or 0.
    #[inline(always)]
    pub fn only_marks(self) -> bool {
        !self.is_afresh && self.min_coefficient.is_none_or(|least| least == 0.0)
    }

    /// Afresh, a [heavy term](Self::has_heavy_term) must stay and ask even when it is exactly 0. Rows do not say which terms are
    /// heavy, so *keep* is asked about each that is 0.
    pub fn lets_zeros_ask(self) -> bool {
        self.is_afresh && self.has_heavy_term
    }

    /// Whether the build starts without a term of the observable. Under a cut-off of 0, one that starts as 0 must not ask.
    pub fn leaves_out(self, coefficient: f64) -> bool {
        self.lets_zeros_ask() && self.has_cut_off() && coefficient == 0.0
    }

    /// Whether a term that a quarter turn has emptied would ask, were its cosine not taken as 0.
    pub fn depends_on_heavy_terms(self) -> bool {
        self.least() == 0.0
    }

    /// What the build holds for a term of the observable.
    pub fn seed(self, coefficient: f64) -> f64 {
        if self.only_marks() { f64::from(!self.has_cut_off() || coefficient != 0.0) } else { self.shrink * coefficient }
    }

    #[inline(always)]
    pub fn rounded(self, value: f64) -> f64 {
        if value.abs() < self.negligible { 0.0 } else { value }
    }

    #[inline(always)]
    pub fn rounded_first_order(self, first_order: FirstOrder) -> FirstOrder {
        if first_order.size() < self.negligible { FirstOrder::default() } else { first_order }
    }
}
