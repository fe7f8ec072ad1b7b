//! Gates that were grown survive any restart.
