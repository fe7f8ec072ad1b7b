//! Framing for control messages: a little-endian `u32` length, then that many bytes of postcard.

use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut, Read};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::{Duration, Instant};

use rustix::io::{Errno, retry_on_intr};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags,
    recvmsg, sendmsg,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The longest message. The largest real ones are results and address lists. A job at all its limits has one of about 550 MiB.
pub const MAX_MESSAGE_BYTES: usize = 1 << 30;

const MAX_FILES: usize = 6;

/// How long, and how often, to try to send files while too many others are on their way.
const FILES_PATIENCE: Duration = Duration::from_secs(20);
const FILES_RETRY: Duration = Duration::from_millis(2);

/// A message with its length in front.
pub fn encode(message: &impl Serialize) -> Vec<u8> {
    let mut frame = postcard::to_extend(message, vec![0; 4]).expect("control messages always serialise");
    let length = u32::try_from(frame.len() - 4).unwrap_or(u32::MAX);
    frame[..4].copy_from_slice(&length.to_le_bytes());
    frame
}

/// Reads exactly one message, blocking until it is whole.
pub fn receive<T: DeserializeOwned>(mut from: impl Read) -> io::Result<T> {
    let mut length = [0; 4];
    from.read_exact(&mut length)?;
    let length = u32::from_le_bytes(length) as usize;
    if length > MAX_MESSAGE_BYTES {
        return Err(io::Error::new(io::ErrorKind::InvalidData, format!("a control message of {length} bytes")));
    }
    let mut body = Vec::with_capacity(length.min(1 << 16));
    if from.take(length as u64).read_to_end(&mut body)? < length {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    postcard::from_bytes(&body).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}

/// Sends one byte that carries up to six open files.
pub fn send_files(socket: impl AsFd, files: &[BorrowedFd<'_>]) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_FILES))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    assert!(files.is_empty() || control.push(SendAncillaryMessage::ScmRights(files)), "too many files");
    let began = Instant::now();
    loop {
        match retry_on_intr(|| sendmsg(&socket, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL)) {
            // All of a user's files that are on their way count against `ulimit -n`, until their readers get a core.
            Err(Errno::TOOMANYREFS) if began.elapsed() < FILES_PATIENCE => std::thread::sleep(FILES_RETRY),
            sent => return Ok(sent.map(drop)?),
        }
    }
}

/// Receives the byte that [`send_files`] sent, and its files.
pub fn receive_files(socket: impl AsFd) -> io::Result<Vec<File>> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_FILES))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let got =
        retry_on_intr(|| recvmsg(&socket, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::CMSG_CLOEXEC))?;
    if got.bytes == 0 {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    let mut files = Vec::new();
    for message in control.drain() {
        if let RecvAncillaryMessage::ScmRights(passed) = message {
            files.extend(passed.map(File::from));
        }
    }
    Ok(files)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::{ToAgent, ToRank};

    proptest! {
        #![proptest_config(ProptestConfig { cases: 4096, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn any_bytes_are_refused_or_read_back_the_same(body in prop::collection::vec(0u8..12, 0..48)) {
            let frame = [&(body.len() as u32).to_le_bytes()[..], &body].concat();
            if let Ok(message) = receive::<ToAgent>(&frame[..]) {
                prop_assert_eq!(receive::<ToAgent>(&encode(&message)[..]).unwrap(), message);
            }
            if let Ok(message) = receive::<ToRank>(&frame[..]) {
                prop_assert_eq!(receive::<ToRank>(&encode(&message)[..]).unwrap(), message);
            }
            prop_assert!(receive::<ToAgent>(&frame[..frame.len() - 1]).is_err());
        }
    }
}
