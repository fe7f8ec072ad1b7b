//! Records that wait to be written.

use std::collections::VecDeque;
use std::io;

use super::Record;
use crate::limits::IDLE_QUEUE_RECORDS;

#[derive(Default)]
pub(crate) struct Queue {
    records: VecDeque<Record>,
    /// Of the first record.
    written: usize,
    bytes: usize,
}

impl Queue {
    pub fn push(&mut self, record: impl Into<Record>) {
        let record = record.into();
        self.bytes += record.bytes();
        self.records.push_back(record);
    }

    /// What is yet to be written.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// What is yet to be written of the first record.
    pub fn front(&mut self) -> io::Result<Option<&[u8]>> {
        self.records.front_mut().map(|first| first.load().map(|()| &first.front[self.written..])).transpose()
    }

    /// The same for all, which must have been loaded.
    pub fn slices(&self) -> impl Iterator<Item = &[u8]> {
        let mut written = self.written;
        self.records.iter().map(move |record| &record.front[std::mem::take(&mut written)..])
    }

    /// Notes that part of the first record has been written, and returns the record if that ends it.
    pub fn advance_front(&mut self, count: usize) -> Option<Record> {
        (self.written, self.bytes) = (self.written + count, self.bytes - count);
        (self.written == self.records[0].bytes()).then(|| self.pop())?
    }

    pub fn advance(&mut self, mut count: usize) {
        while let Some(part) =
            self.records.front().map(|first| count.min(first.bytes() - self.written)).filter(|&part| part > 0)
        {
            self.advance_front(part);
            count -= part;
        }
    }

    /// Takes out the first record, whatever has been written of it.
    pub fn pop(&mut self) -> Option<Record> {
        let record = self.records.pop_front()?;
        self.bytes -= record.bytes() - std::mem::take(&mut self.written);
        if self.records.is_empty() {
            self.records.shrink_to(IDLE_QUEUE_RECORDS);
        }
        Some(record)
    }
}
