//! Control messages from a socket that does not block.

use std::io;

use serde::de::DeserializeOwned;

/// The part of a message that has arrived.
#[derive(Default)]
pub struct MessageReader {
    partial: Vec<u8>,
}

impl MessageReader {
    /// How much of the next message has come.
    pub fn partial_bytes(&self) -> usize {
        self.partial.len()
    }

    /// Takes from the front of `bytes` up to the end of a message, and returns that message if it is now whole.
    pub fn take<T: DeserializeOwned>(&mut self, bytes: &mut &[u8], most_bytes: usize) -> io::Result<Option<T>> {
        loop {
            let body_bytes = self.partial.first_chunk().map(|length| u32::from_le_bytes(*length) as usize);
            if body_bytes > Some(most_bytes) {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "a message is too long"));
            }
            match 4 + body_bytes.unwrap_or(0) - self.partial.len() {
                0 => {
                    let message = postcard::from_bytes(&std::mem::take(&mut self.partial)[4..]);
                    return message.map(Some).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error));
                }
                _ if bytes.is_empty() => return Ok(None),
                missing => {
                    self.partial.extend_from_slice(bytes.split_off(..missing.min(bytes.len())).unwrap_or_default())
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use hashferry_control::wire;
    use hashferry_protocol::Gossip;

    use super::*;

    #[test]
    fn messages_survive_any_splitting() {
        let mut rng = fastrand::Rng::with_seed(1);
        let sent: Vec<Vec<u8>> = (0..200).map(|_| vec![rng.u8(..); rng.usize(..40)]).collect();
        let bytes: Vec<u8> = sent.iter().flat_map(wire::encode).collect();
        for size in 1..60 {
            let (mut frames, mut got) = (MessageReader::default(), Vec::<Vec<u8>>::new());
            for mut piece in bytes.chunks(size) {
                while !piece.is_empty() {
                    got.extend(frames.take(&mut piece, 100).unwrap());
                }
            }
            assert_eq!(got, sent);
        }
    }

    #[test]
    fn any_gossip_is_refused_or_read_back_the_same() {
        let mut rng = fastrand::Rng::with_seed(2);
        let read = |frame: &[u8]| MessageReader::default().take::<Gossip>(&mut &*frame, 100);
        for _ in 0..100_000 {
            let body: Vec<u8> = (0..rng.usize(..120)).map(|_| [0, 0, 0, 1, 2, rng.u8(..)][rng.usize(..6)]).collect();
            if let Ok(gossip) = read(&[&(body.len() as u32).to_le_bytes()[..], &body].concat()) {
                assert!(body.len() <= 100);
                assert_eq!(read(&wire::encode(&gossip.clone().unwrap())).unwrap(), gossip);
            }
        }
    }
}
