//! A record as routers hold it.

use std::io;

use zerocopy::IntoBytes;

use crate::shared::LentBytes;
use crate::wire::{HEAD_BYTES, Head};

pub(crate) struct Record {
    /// Its head, and the bytes that the router holds itself.
    pub front: Vec<u8>,
    /// The rest, which lies in a rank's box.
    pub tail: Option<LentBytes>,
    /// It has waited in its receiver's [parking](super::parking) room, and has been credited for.
    pub is_parked: bool,
}

impl Record {
    pub fn lent(head: Head, tail: LentBytes) -> Self {
        Self { front: head.as_bytes().to_vec(), is_parked: tail.receipt.is_none(), tail: Some(tail) }
    }

    pub fn copied(head: Head, bytes: &[u8]) -> Self {
        let mut front = head.record();
        front.extend_from_slice(bytes);
        front.into()
    }

    pub fn head(&self) -> Head {
        Head::of(&self.front)
    }

    /// What follows the head, as far as the router holds it.
    pub fn body(&self) -> &[u8] {
        &self.front[HEAD_BYTES..]
    }

    pub fn bytes(&self) -> usize {
        self.front.len() + self.tail.as_ref().map_or(0, |tail| tail.bytes.len())
    }

    /// Fetches the tail, which returns that part of its loan.
    #[inline]
    pub fn load(&mut self) -> io::Result<()> {
        self.tail.take().map_or(Ok(()), |tail| tail.bytes.append_to(&mut self.front))
    }

    /// Copies what is lent, so that its rank need not wait for whoever takes this record.
    pub fn return_loan(&mut self) -> io::Result<()> {
        if self.is_parked { Ok(()) } else { self.load() }
    }
}

impl From<Vec<u8>> for Record {
    fn from(front: Vec<u8>) -> Self {
        Self { front, tail: None, is_parked: false }
    }
}

impl From<Head> for Record {
    fn from(head: Head) -> Self {
        head.record().into()
    }
}
