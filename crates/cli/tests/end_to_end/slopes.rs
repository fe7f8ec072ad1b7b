//! Slopes at small angles.
