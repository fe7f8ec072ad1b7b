//! The parcels that wait to go to the machine which keeps their second copies.

use std::collections::VecDeque;

use crate::parcel::{Kind, Parcel};

/// They leave in order, so a cut follows the deposits that it needs.
#[derive(Default)]
pub struct Backlog {
    parcels: VecDeque<Parcel>,
    /// How many of them are to go at once: all up to the last that is no deposit.
    urgent: usize,
    /// The bytes of the others.
    early_bytes: u64,
}

impl Backlog {
    /// A deposit that only shortens its stream spares the ones that it undoes their journey.
    pub fn push(&mut self, parcel: Parcel) {
        if let (Kind::Deposit(_), [edit], []) = (parcel.kind, &parcel.cut.edits[..], &parcel.appended[..]) {
            let is_undone = |other: &Parcel| {
                matches!(other.kind, Kind::Deposit(_))
                    && other.rank == parcel.rank
                    && other.cut.edits.iter().all(|own| own.stream == edit.stream && own.keep.end >= edit.keep.end)
            };
            let early = self.parcels.split_off(self.urgent);
            self.parcels.extend(early.into_iter().filter(|other| !is_undone(other)));
            self.early_bytes = self.parcels.range(self.urgent..).map(Parcel::bytes).sum();
        }
        self.early_bytes += parcel.bytes();
        if !matches!(parcel.kind, Kind::Deposit(_)) {
            (self.urgent, self.early_bytes) = (self.parcels.len() + 1, 0);
        }
        self.parcels.push_back(parcel);
    }

    pub fn pop(&mut self) -> Option<Parcel> {
        let parcel = self.parcels.pop_front()?;
        match self.urgent {
            0 => self.early_bytes -= parcel.bytes(),
            _ => self.urgent -= 1,
        }
        Some(parcel)
    }

    /// Whether a commit waits for the next parcel.
    pub fn is_urgent(&self) -> bool {
        self.urgent > 0
    }

    /// The bytes that no commit waits for yet.
    pub fn early_bytes(&self) -> u64 {
        self.early_bytes
    }
}
