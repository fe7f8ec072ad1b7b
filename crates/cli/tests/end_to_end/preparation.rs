//! Clifford gates that make the state.
