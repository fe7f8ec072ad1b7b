//! What a caller makes of the hosts' words: whom it heeds, and which call leads to the desk.

use std::io;
use std::time::Instant;

use hashferry_control::wire::MAX_MESSAGE_BYTES;
use hashferry_protocol::{Pin, ToClient, Whereabouts};
use mio::Token;

use super::{BOTH_WAYS, Heard, Search};
use crate::bounds::{CLIENT_FIRST_PAUSE, CLIENT_LONGEST_PAUSE};
use crate::clients::trouble::{Cause, Trouble};
use crate::net::{ANY_MACHINE, Directory};

impl Search {
    pub(super) fn serve(&mut self, token: usize, now: Instant) {
        let Err(error) = self.try_serve(token, now) else { return };
        if let Some(call) = self.calls.get(&token)
            && let Some(handshake) = call.handshakes.last()
        {
            self.failures.note_failed_handshake(call.address, &error, handshake.has_nonce());
        }
        self.hang_up(token);
        self.hurry(now);
    }

    fn hang_up(&mut self, token: usize) {
        self.calls.remove(&token);
        if self.desk.take_if(|desk| *desk == token).is_some() {
            (self.hear)(Heard::Word(ToClient::Closed));
        }
    }

    fn try_serve(&mut self, token: usize, now: Instant) -> io::Result<()> {
        let Some(call) = self.calls.get_mut(&token) else { return Ok(()) };
        while let Some(handshake) = call.handshakes.last_mut() {
            let Some(greeting) = handshake.advance(&mut call.connection.stream, &self.endpoint)? else { return Ok(()) };
            (_, call.machine, call.heard) = (call.handshakes.pop(), greeting.from.machine, now);
        }
        let received = call.connection.receive(MAX_MESSAGE_BYTES);
        if received.has_life {
            call.heard = now;
        }
        if received.has_more {
            self.queue.registry().reregister(&mut call.connection.stream, Token(token), BOTH_WAYS)?;
        }
        let is_receiving = received.has_part && call.opening.is_some();
        call.is_receiving |= is_receiving;
        for word in received.messages {
            if let Err(why) = self.screen(token, &word, now) {
                self.failures.calls.note_refusal(self.calls[&token].address, why);
                return Err(io::ErrorKind::ConnectionRefused.into());
            }
            self.take(token, word, now);
        }
        if received.has_life && self.calls[&token].claim.is_some() {
            self.last_heard = Some(now);
            // One that has had no desk has yet to send its first request.
            if is_receiving || (self.has_had_desk && !self.is_waiting()) {
                self.note_progress(now);
            }
        }
        received.end.map_or(Ok(()), Err)
    }

    /// Says why a host is of no use, if this word shows that. Such a host must not end a client that others serve.
    fn screen(&mut self, token: usize, word: &ToClient, now: Instant) -> Result<(), String> {
        let call = &self.calls[&token];
        match *word {
            ToClient::Refused(ref error) => Err(self.failures.refusal.insert(error.clone()).to_string()),
            ToClient::Run(claim) => {
                let mut pin = self.pin;
                pin.hear(claim, call.may_rename);
                if !pin.admits(claim) {
                    let other = "it serves another run of this job, from other folders or from copies of these";
                    return Err(if claim.is_some() { other } else { "its folder is new" }.into());
                }
                let call = self.calls.get_mut(&token).expect("it has just been read");
                (call.claim, call.may_rename) = (Some(claim), self.endpoint.me.machine == ANY_MACHINE);
                self.repin(pin);
                Ok(())
            }
            ToClient::Full => {
                (self.failures.has_met_full_host, self.last_heard) = (true, Some(now));
                if self.desk == Some(token) && !self.has_had_desk {
                    let (cause, calls) = (Cause::Full, String::new());
                    (self.hear)(Heard::Trouble(Trouble { cause, since: now, until: now, is_final: true, calls }));
                }
                Err("it has too many clients".into())
            }
            _ => Ok(()),
        }
    }

    /// Hangs up on the hosts that are of another run now.
    pub(super) fn repin(&mut self, pin: Pin) {
        if !pin.admits(std::mem::replace(&mut self.pin, pin).0) {
            self.hint = None;
        }
        let strangers = self.calls.iter().filter(|(_, call)| call.claim.is_some_and(|claim| !pin.admits(claim)));
        Vec::from_iter(strangers.map(|(token, _)| *token)).into_iter().for_each(|token| self.hang_up(token));
    }

    fn take(&mut self, token: usize, word: ToClient, now: Instant) {
        let (call, is_desk) = (self.calls.get_mut(&token).expect("it has just been read"), self.desk == Some(token));
        match &word {
            ToClient::Hosts(roster) => {
                let names = roster.names.as_ref().filter(|(names, _)| names.len() == roster.addresses.len());
                self.rota.rename(Directory::new(&roster.addresses, names.cloned()));
                self.beat = roster.beat.clamp(CLIENT_FIRST_PAUSE / 2, CLIENT_LONGEST_PAUSE);
                self.next_beat = self.next_beat.min(now + self.beat);
                return;
            }
            &ToClient::DeskIs(desk) => {
                call.desk_of = desk.filter(|desk| desk.machine == call.machine).map(|desk| desk.attempt);
                if call.desk_of.is_some() {
                    self.consider(token, now);
                }
                return desk.into_iter().for_each(|desk| self.note_hint(desk, now));
            }
            ToClient::Run(_) => return,
            ToClient::Waits => return self.note_progress(now),
            ToClient::Open(opening) => {
                (call.opening, self.has_had_desk) = (Some(opening.clone()), self.has_had_desk || is_desk)
            }
            ToClient::Closed => call.opening = None,
            ToClient::Turn { is_own, .. } if is_desk => self.has_turn = *is_own,
            ToClient::Reply(id, _) if is_desk => {
                (self.ids.0, self.last_reply, self.successors) = (id.saturating_add(1), now, 0);
                self.note_progress(now);
                self.pin.settle();
            }
            _ => {}
        }
        if is_desk || matches!(word, ToClient::End(_)) {
            (self.hear)(Heard::Word(word));
        }
    }

    /// A host says that it runs rank 0.
    fn consider(&mut self, token: usize, now: Instant) {
        let (new, old) = (&self.calls[&token], self.desk.and_then(|desk| self.calls.get(&desk)));
        let is_better = old.is_none_or(|old| new.desk_of > old.desk_of || now - old.heard > self.desk_lull());
        if is_better && self.desk != Some(token) {
            let is_successor = old.is_some_and(|old| old.desk_of == new.desk_of) && self.is_waiting();
            self.successors = if is_successor { self.successors + 1 } else { 0 };
            let opening = new.opening.clone();
            self.has_had_desk |= opening.is_some();
            self.desk.replace(token).and_then(|old| self.calls.remove(&old));
            (self.hear)(Heard::Word(opening.map_or(ToClient::Closed, ToClient::Open)));
        }
    }

    pub(super) fn note_hint(&mut self, desk: Whereabouts, now: Instant) {
        // A host that has been cut off, or has lost its folder, may name an attempt that never ran.
        let is_current = |hint: Whereabouts| hint.attempt > desk.attempt && self.sound_desk(now).is_some();
        if !self.hint.is_some_and(is_current) && self.hint.replace(desk) != Some(desk) && self.sound_desk(now).is_none()
        {
            self.call_desk(now);
        }
    }
}
