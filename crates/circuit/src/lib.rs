//! What hashferry's propagator is asked: an observable, the gates that rotate it, the rules of its terms, and points.

mod algebra;
mod angle;
mod circuit;
pub mod limits;
mod norms;
mod point;
pub mod window;
mod words;

pub use self::algebra::Algebra;
pub use self::angle::Angle;
pub use self::circuit::{Circuit, CircuitWriter, Gate};
pub use self::norms::{Norms, finite, is_constant};
pub use self::point::Point;
