//! Every phase saves its progress.
