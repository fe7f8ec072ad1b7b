//! The status of a running job, from any machine that has its secret.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::channel;
use std::time::{Duration, Instant};

use hashferry_control::Secret;
use hashferry_protocol::{Account, Ident, Overview, ToClient};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::bounds::{INQUIRY_PAUSE, INQUIRY_SECOND_OPINION};
use crate::net::{ANY_MACHINE, Connection, Endpoint, FailedCalls, Purpose, resolve};
use crate::site::Site;
use crate::{Error, ErrorKind, Status, mailbox};

/// The address that was called, and what came of that.
type Called<T> = (io::Result<SocketAddr>, io::Result<T>);

/// Asks a running job how it is.
#[derive(Clone, Debug)]
pub struct Inquirer {
    /// Some of its hosts, with their ports.
    hosts: Vec<(String, u16)>,
    secret: Secret,
}

impl Inquirer {
    /// Any of the job's hosts will do.
    pub fn new(hosts: Vec<String>, port: u16, secret: Secret) -> Self {
        Self { hosts: hosts.into_iter().map(|host| (host, port)).collect(), secret }
    }

    pub(crate) fn at(addresses: impl Iterator<Item = SocketAddr>, secret: Secret) -> Self {
        Self { hosts: addresses.map(host_at).collect(), secret }
    }

    /// Asks its hosts in turn, and the leader once one has said where that is. Only the leader knows all hosts' figures.
    /// Failing that, the answer of a host that is in touch with most of the job will do, and then any.
    pub fn ask(&self, timeout: Duration) -> Result<(Status, Overview), Error> {
        let caller = Ident { machine: ANY_MACHINE, life: 0 };
        let endpoint = Arc::new(Endpoint::of_client(caller, Site::inquiry_terms(), self.secret.clone()));
        let ((sender, answers), mut hosts) = (channel(), VecDeque::from(self.hosts.clone()));
        let (mut deadline, mut open_calls) = (Instant::now() + timeout, 0);
        let (mut failed, mut best) = (FailedCalls::default(), None::<Box<Account>>);
        let mut leaders = BTreeSet::new();
        while Instant::now() < deadline && (open_calls > 0 || !hosts.is_empty()) {
            if let Some((host, port)) = hosts.pop_front() {
                let (endpoint, sender) = (endpoint.clone(), sender.clone());
                let call = move || ask_host(&endpoint, (&host, port), Purpose::Status, None::<&()>, timeout);
                let work = move || drop(sender.send(call()));
                open_calls += usize::from(mailbox::spawn("inquiry", work).is_ok());
            }
            let Ok((address, outcome)) = answers.recv_timeout(INQUIRY_PAUSE) else { continue };
            open_calls -= 1;
            match outcome {
                Ok(ToClient::Account(account)) if account.is_complete && account.is_in_touch => {
                    return Ok(contents(*account));
                }
                Ok(ToClient::Account(account)) => {
                    deadline = deadline.min(Instant::now() + INQUIRY_SECOND_OPINION);
                    if account.is_in_touch {
                        // No other host knows better.
                        hosts.clear();
                        hosts.extend(account.leader.filter(|leader| leaders.insert(*leader)).map(host_at));
                    }
                    if leads(&account) {
                        // It has only now asked the others to measure.
                        std::thread::sleep(INQUIRY_PAUSE);
                        hosts.extend(address.map(host_at));
                    }
                    let worth = |account: &Account| (account.is_in_touch, leads(account));
                    best = best.filter(|best| worth(best) > worth(&account)).or(Some(account));
                }
                Ok(ToClient::Refused(error)) => return Err(error),
                outcome => {
                    failed.note_call(&address);
                    address.iter().zip(outcome.err()).for_each(|(address, error)| failed.note_error(*address, &error));
                }
            }
        }
        let calls = if failed.count > 0 { format!(". It was called {failed}") } else { String::new() };
        best.map(|account| contents(*account)).ok_or_else(|| {
            Error::new(ErrorKind::Failed, format!("no host of a running job with this secret answers{calls}"))
        })
    }
}

fn leads(account: &Account) -> bool {
    account.is_in_touch && account.leader.is_none()
}

fn contents(Account { status, safe_point, overview, .. }: Account) -> (Status, Overview) {
    (Status { safe_point, ..status }, overview)
}

fn host_at(address: SocketAddr) -> (String, u16) {
    (address.ip().to_string(), address.port())
}

/// Calls each address of a host until one gives its one answer.
pub fn ask_host<T: DeserializeOwned>(
    endpoint: &Endpoint,
    (host, port): (&str, u16),
    purpose: Purpose,
    question: Option<&impl Serialize>,
    timeout: Duration,
) -> Called<T> {
    let ips = match resolve(host) {
        Ok(ips) => ips,
        Err(error) => return (Err(error), Err(io::ErrorKind::NotFound.into())),
    };
    let ask = |address| {
        let stream = endpoint.call_any(address, purpose, timeout)?;
        stream.set_read_timeout(Some(timeout))?;
        let mut connection = Connection::new(stream);
        question.into_iter().for_each(|question| connection.queue(question));
        connection.flush().and_then(|_| connection.await_message())
    };
    let mut calls = ips.into_iter().map(|ip| SocketAddr::new(ip, port)).map(|address| (Ok(address), ask(address)));
    let first = calls.next().expect("a name that resolves has an address");
    if first.1.is_ok() { first } else { calls.find(|(_, answer)| answer.is_ok()).unwrap_or(first) }
}
