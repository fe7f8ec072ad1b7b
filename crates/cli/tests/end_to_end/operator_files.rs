//! The operator's files belong to one answer.
