//! The C interface. Doc comments here become `include/hashferry.h`.
//!
//! # Safety
//! Every function has the same contract: a pointer is null, or valid for its type and count until the call returns,
//! and a callback does not unwind. Null, misaligned and out-of-range arguments are refused.
#![allow(unsafe_code, unsafe_op_in_unsafe_fn, clippy::missing_safety_doc, reason = "one contract, stated above")]
#![allow(non_camel_case_types, reason = "these are the names that C sees")]

mod foreign;
mod kept;
mod limits;

// The header lists functions in this order.
mod status;

mod join;
mod world;

mod owner;
mod round;
mod types;
mod value;

mod layer;
mod replay;

mod collective;

mod keys;

mod array;
mod shelf;
mod steps;

mod circuit;
mod propagator;
mod propagator_errors;

mod pairing;
mod tape;

mod commit;
mod resize;

mod budget;
