//! A client that is no launcher.

use std::net::SocketAddr;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use hashferry_control::Secret;
use hashferry_protocol::ToClient;

use super::{Caller, Client, Heard, Route};
use crate::net::{Directory, resolve_all};
use crate::site::Site;
use crate::{Error, ErrorKind, Event, system};

/// A job that was launched with an [`Entrance`](crate::Entrance), as its clients know it.
pub struct Service {
    /// Some of its hosts. The first that answers names the rest.
    pub hosts: Vec<String>,
    /// Their port.
    pub port: u16,
    /// The job's secret.
    pub secret: Secret,
    /// Its [`Launch::identity`](crate::Launch::identity).
    pub identity: [u8; 32],
    /// How long to go on calling while no host answers.
    pub timeout: Duration,
}

enum Message {
    Request(Option<Vec<u8>>),
    Heard(Heard),
}

/// Has a running job answer `requests` until their sender is dropped. Each gets one [`Event::Answer`] or
/// [`Event::TooLarge`], in order, whatever befalls the job's hosts. It ends at once if `events` fails.
pub fn ask(
    service: Service,
    requests: Receiver<Vec<u8>>,
    mut events: impl FnMut(Event) -> Result<(), Error>,
) -> Result<(), Error> {
    let Service { hosts, port, secret, identity, timeout } = service;
    let found = resolve_all(hosts.clone(), timeout);
    let addresses: Vec<_> = found.iter().map(|ips| Some(SocketAddr::new(ips.as_ref().ok()?[0], port))).collect();
    if addresses.iter().all(Option::is_none) {
        let why = found.into_iter().find_map(Result::err).map_or("no host is named".into(), |error| error.to_string());
        return Err(Error::new(ErrorKind::Usage, why));
    }
    let cannot_start = |error| system::blame("cannot call the job", &error, ErrorKind::Failed);
    // Neither source can get far ahead of this loop.
    let ((heard, messages), mut client) = (channel(), Client::new());
    let offers = heard.clone();
    client.fill_from(requests, move |request| offers.send(Message::Request(request)).is_ok()).map_err(cannot_start)?;
    let (proof, directory) =
        ((secret, Site::client_terms(identity), None), Directory::new(&addresses, Some((hosts.into(), port))));
    let caller =
        Caller::start(proof, directory, move |news| drop(heard.send(Message::Heard(news)))).map_err(cannot_start)?;
    let mut has_told_of_silence = false;
    for message in &messages {
        match message {
            Message::Request(Some(request)) => client.backlog.push(request),
            Message::Request(None) => client.backlog.close(None),
            Message::Heard(Heard::Word(ToClient::Refused(error) | ToClient::End(error))) => return Err(error),
            Message::Heard(Heard::Word(word)) => {
                has_told_of_silence = false;
                client.hear(Route::Caller, word).into_iter().try_for_each(&mut events)?;
            }
            Message::Heard(Heard::Nobody { calls, is_denied: true, .. }) => {
                let why =
                    format!("no host accepts the secret. Give the job's own, and its --port. It was called {calls}");
                return Err(Error::new(ErrorKind::Usage, why));
            }
            Message::Heard(Heard::Nobody { silence, calls, .. }) if silence >= timeout => {
                let why = format!("no host of the job has answered for {timeout:?}. It was called {calls}");
                return Err(Error::new(ErrorKind::Resumable, why));
            }
            Message::Heard(Heard::Nobody { calls, .. }) if !std::mem::replace(&mut has_told_of_silence, true) => {
                events(Event::Notice(format!("no host of the job answers; calling again. It was called {calls}")))?;
            }
            Message::Heard(Heard::Nobody { .. }) => {}
            Message::Heard(Heard::Ended) => {
                return Err(Error::new(ErrorKind::Failed, "the calls to the job have failed"));
            }
        }
        std::iter::from_fn(|| client.refuse_oversized()).try_for_each(&mut events)?;
        client.speak(|_, asks| caller.send(asks));
        if client.backlog.is_done() {
            break;
        }
    }
    // The next client of a job that grows would otherwise wait for this one to call again.
    drop(caller);
    messages.iter().find(|message| matches!(message, Message::Heard(Heard::Ended)));
    Ok(())
}
