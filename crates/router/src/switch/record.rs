//! A record as routers hold it.

use crate::shared::Loan;
use crate::wire::{HEAD_BYTES, Head};

pub(crate) struct Record {
    /// Its head, and the bytes that the router holds itself.
    pub front: Vec<u8>,
    /// The rest, which lies in a rank's box.
    pub tail: Option<Loan>,
}

impl Record {
    pub fn lent(head: Head, tail: Loan) -> Self {
        Self { front: zerocopy::IntoBytes::as_bytes(&head).to_vec(), tail: Some(tail) }
    }

    pub fn copied(head: Head, bytes: &[u8]) -> Self {
        let mut front = head.record();
        front.extend_from_slice(bytes);
        front.into()
    }

    pub fn head(&self) -> Head {
        Head::of(&self.front)
    }

    /// All of it.
    pub fn slices(&self) -> [&[u8]; 2] {
        [&self.front, self.tail.as_ref().map_or(&[], |tail| &tail.bytes)]
    }

    /// What follows the head.
    pub fn body(&self) -> [&[u8]; 2] {
        let [front, tail] = self.slices();
        [&front[HEAD_BYTES..], tail]
    }

    pub fn bytes(&self) -> usize {
        self.slices().iter().map(|slice| slice.len()).sum()
    }

    /// Copies what is lent, so that its rank need not wait for whoever takes this record.
    pub fn return_loan(&mut self) {
        if let Some(tail) = self.tail.take_if(|tail| tail.receipt.is_some()) {
            self.front.reserve_exact(tail.bytes.len());
            self.front.extend_from_slice(&tail.bytes);
        }
    }

    /// Whether it waits in its receiver's [spare](super::spare) room, and has been credited for.
    pub fn is_parked(&self) -> bool {
        self.tail.as_ref().is_some_and(|tail| tail.receipt.is_none())
    }
}

impl From<Vec<u8>> for Record {
    fn from(front: Vec<u8>) -> Self {
        Self { front, tail: None }
    }
}

impl From<Head> for Record {
    fn from(head: Head) -> Self {
        head.record().into()
    }
}
