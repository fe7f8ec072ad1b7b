//! What became of the calls to one machine, for messages.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::{fmt, io};

use hashferry_control::seal::Damaged;

/// The calls since the last that was answered.
#[derive(Default)]
pub struct FailedCalls {
    pub count: usize,
    /// The last error at each address, or at none if the name gave none.
    errors: BTreeMap<Option<SocketAddr>, String>,
}

impl FailedCalls {
    /// A call has failed until it is answered.
    pub fn note_call(&mut self, address: &io::Result<SocketAddr>) {
        self.count += 1;
        self.errors.remove(&None);
        match address {
            Ok(address) => _ = self.errors.entry(Some(*address)).or_insert_with(|| "no answer".into()),
            Err(error) => _ = self.errors.insert(None, error.to_string()),
        }
    }

    pub fn note_error(&mut self, address: SocketAddr, error: &io::Error) {
        let error = match error.kind() {
            _ if Damaged::caused(error) => Damaged.to_string(),
            _ if error.raw_os_error() == Some(libc::EMSGSIZE) => "no large packets pass: check the MTU".into(),
            io::ErrorKind::TimedOut => "no answer".into(),
            io::ErrorKind::UnexpectedEof | io::ErrorKind::PermissionDenied => "not this job's agent".into(),
            kind => kind.to_string(),
        };
        self.note_refusal(address, error);
    }

    pub fn note_refusal(&mut self, address: SocketAddr, why: String) {
        self.errors.insert(Some(address), why);
    }
}

impl fmt::Display for FailedCalls {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let describe = |(address, error): (&Option<SocketAddr>, &String)| match address {
            Some(address) => format!("at {address} ({error})"),
            None => format!("({error})"),
        };
        f.write_str(&self.errors.iter().map(describe).collect::<Vec<_>>().join(" and "))
    }
}
