//! Launches that go wrong name their cause.
