//! The status of a running job, from any machine that has its secret.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, Instant};

use hashferry_control::Secret;
use hashferry_protocol::{Account, Ident, ToClient};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::bounds::{INQUIRY_PAUSE, INQUIRY_SECOND_OPINION};
use crate::net::{ANY_MACHINE, Connection, Endpoint, FailedCalls, Purpose, resolve};
use crate::site::Site;
use crate::{Error, ErrorKind, Status, mailbox};

/// The address that was called, and what came of that.
type Called<T> = (io::Result<SocketAddr>, io::Result<T>);

/// Asks these hosts in turn, until one answers that is in touch with most of the job. Failing that, any answer will do.
pub fn status_from(hosts: Vec<String>, port: u16, secret: Secret, timeout: Duration) -> Result<Status, Error> {
    let endpoint =
        Arc::new(Endpoint::of_client(Ident { machine: ANY_MACHINE, life: 0 }, Site::inquiry_terms(), secret));
    let ((sender, answers), mut hosts) = (channel(), hosts.into_iter());
    let (mut sender, mut deadline) = (Some(sender), Instant::now() + timeout);
    let (mut failed, mut doubtful) = (FailedCalls::default(), None);
    while Instant::now() < deadline {
        match (hosts.next(), sender.clone()) {
            (Some(host), Some(sender)) => {
                let endpoint = endpoint.clone();
                let call = move || ask_host(&endpoint, (&host, port), Purpose::Status, None::<&()>, timeout);
                let _ = mailbox::spawn("inquiry", move || drop(sender.send(call())));
            }
            _ => sender = None,
        }
        match answers.recv_timeout(INQUIRY_PAUSE) {
            Ok((_, Ok(ToClient::Account(account)))) => {
                let Account { status, safe_point, is_in_touch } = *account;
                let status = Status { safe_point, ..status };
                if is_in_touch {
                    return Ok(status);
                }
                (doubtful, deadline) = (Some(status), deadline.min(Instant::now() + INQUIRY_SECOND_OPINION));
            }
            Ok((_, Ok(ToClient::Refused(error)))) => return Err(error),
            Ok((address, outcome)) => {
                failed.note_call(&address);
                address.iter().zip(outcome.err()).for_each(|(address, error)| failed.note_error(*address, &error));
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => break,
        }
    }
    let calls = if failed.count > 0 { format!(". It was called {failed}") } else { String::new() };
    doubtful.ok_or_else(|| {
        Error::new(ErrorKind::Failed, format!("no host of a running job with this secret answers{calls}"))
    })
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
