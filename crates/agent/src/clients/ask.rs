//! A client that is no launcher.

use std::net::SocketAddr;
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

use hashferry_control::Secret;
use hashferry_protocol::ToClient;

use super::{Caller, Client, Heard, Route};
use crate::net::{Directory, resolve_all};
use crate::site::Site;
use crate::{Error, ErrorKind, Event, RecapSource, system};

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
    /// How long to go on calling while no host answers, or nothing gets through to rank 0.
    pub timeout: Duration,
    /// Where a line takes several requests, this is [told](RecapSource::note_reply) of each reply.
    pub lines: RecapSource,
    /// Whether a request reads what other clients may have changed, and makes no commit.
    pub is_read: fn(&[u8]) -> bool,
}

enum Message {
    Request(Option<Vec<u8>>),
    Heard(Heard),
    Replied,
}

/// Has a running job answer `requests` until their sender is dropped. Each gets one [`Event::Answer`] or
/// [`Event::TooLarge`], in order, whatever befalls the job's hosts. It ends at once if `events` fails.
pub fn ask(
    service: Service,
    requests: Receiver<Vec<u8>>,
    mut events: impl FnMut(Event) -> Result<(), Error>,
) -> Result<(), Error> {
    let Service { hosts, port, secret, identity, timeout, lines, is_read } = service;
    let found = resolve_all(hosts.clone(), timeout);
    let addresses: Vec<_> = found.iter().map(|ips| Some(SocketAddr::new(ips.as_ref().ok()?[0], port))).collect();
    if addresses.iter().all(Option::is_none) {
        let why = found.into_iter().find_map(Result::err).map_or("no host is named".into(), |error| error.to_string());
        return Err(Error::new(ErrorKind::Usage, why));
    }
    let cannot_start = |error| system::blame("cannot call the job", &error, ErrorKind::Failed);
    // Neither source can get far ahead of this loop.
    let ((heard, messages), mut client) = (channel(), Client::new());
    client.backlog.is_read = is_read;
    let (offers, replies) = (heard.clone(), heard.clone());
    lines.on_reply(move || drop(replies.send(Message::Replied)));
    client.fill_from(requests, move |request| offers.send(Message::Request(request)).is_ok()).map_err(cannot_start)?;
    let (proof, directory) =
        ((secret, Site::client_terms(identity), None), Directory::new(&addresses, Some((hosts.into(), port))));
    let caller =
        Caller::start(proof, directory, move |news| drop(heard.send(Message::Heard(news)))).map_err(cannot_start)?;
    // Trouble that is older than the last reply that has been passed on may be this loop's own, since that can block.
    let (mut last_event, mut told_trouble) = (Instant::now(), None);
    for message in &messages {
        match message {
            Message::Request(Some(request)) => client.backlog.push(request),
            Message::Request(None) => client.backlog.close(None),
            Message::Replied => client.backlog.has_ended_line = true,
            Message::Heard(Heard::Word(ToClient::End(error))) => return Err(error),
            Message::Heard(Heard::Word(word)) => {
                let is_reply = matches!(word, ToClient::Reply(..));
                client.hear(Route::Caller, word).into_iter().try_for_each(&mut events)?;
                last_event = if is_reply { Instant::now() } else { last_event };
            }
            Message::Heard(Heard::Trouble(trouble)) => {
                let time = trouble.until.saturating_duration_since(trouble.since.max(last_event));
                if time >= trouble.patience(timeout) {
                    return Err(trouble.into_error(timeout));
                }
                if let Some(notice) = trouble.notice(time).filter(|_| told_trouble < Some(trouble.since)) {
                    told_trouble = Some(trouble.until);
                    events(Event::Notice(notice))?;
                }
            }
            Message::Heard(Heard::Ended) => {
                return Err(Error::new(ErrorKind::Failed, "the calls to the job have failed"));
            }
        }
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
