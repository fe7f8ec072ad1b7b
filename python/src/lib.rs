//! `hashferry._native`: the library over numpy arrays. `hashferry/_native.pyi` documents it.

mod algebra;
mod array;
mod borrows;
mod budget;
mod circuit;
mod collective;
mod collector;
mod compare;
mod digest;
mod error;
mod hash;
mod job;
mod join;
mod kept;
mod keys;
mod layer;
mod number;
mod parts;
mod pickle;
mod propagator;
mod replay;
mod resize;
mod round;
mod seat;
mod set_order;
mod shelf;
mod state;
mod steps;
mod swaps;
mod table;
mod tape;
mod variable;
mod world;

use pyo3::prelude::*;

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::{
        budget::{PyBudget, PyReservation},
        circuit::PyCircuit,
        digest::digest,
        error::{BudgetError, Error, InputError, PartnerLostError, UsageError},
        hash::{PyLinearHash, mixing_hash, owner},
        job::{check_job, pauli_strings},
        join::{join, join_gathered, local_worlds},
        keys::{PyColumn, PyKeys},
        layer::PyOpenLayer,
        propagator::{AccuracyWarning, PyEvaluation, PyPropagator},
        replay::PyReplay,
        round::PyRoute,
        set_order::{lay_out_set, layout_of_set},
        shelf::PyShelf,
        table::PyTable,
        tape::{PyAddTape, PyKernelPairing, PyPairTape, PyPairing},
        variable::PyVariable,
        world::PyWorld,
    };

    #[pymodule_init]
    fn init(module: &pyo3::Bound<'_, pyo3::types::PyModule>) -> pyo3::PyResult<()> {
        super::join::hear_of_failed_imports(module.py())
    }
}
