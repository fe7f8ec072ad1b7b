//! Memory on unusual shapes of circuit.
