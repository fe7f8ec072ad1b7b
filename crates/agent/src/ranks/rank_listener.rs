//! The socket at which ranks find their agent.

use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};

use hashferry_control::{Secret, ToAgent, ToRank, wire};
use rustix::net::sockopt::socket_peercred;

use crate::bounds::FAREWELL;

/// The calls that can wait at the socket. Further ones wait for room.
const MAX_WAITING_CALLS: i32 = 4096;

/// Answers a hello with the reason why the rank cannot join.
pub fn refuse(mut socket: impl AsFd + Write, reason: &str) -> io::Result<()> {
    wire::send_files(&socket, &[])?;
    socket.write_all(&wire::encode(&ToRank::Abort(reason.into())))
}

/// A listener in the abstract namespace, and what a rank must show there.
pub struct RankListener {
    pub socket: UnixListener,
    pub name: String,
    pub token: String,
}

impl RankListener {
    /// The name and the token that a key stands for.
    pub fn name_and_token(key: &Secret) -> (String, String) {
        let word = |purpose: &[u8]| blake3::Hash::from(key.prove(&[purpose])).to_hex()[..32].to_owned();
        (format!("hashferry-{}", word(b"door")), word(b"token"))
    }

    pub fn open(key: &Secret) -> io::Result<Self> {
        let address = SocketAddr::from_abstract_name(Self::name_and_token(key).0)?;
        Self::around(UnixListener::bind_addr(&address)?, key)
    }

    /// One whose socket another process has opened.
    pub fn around(listener: UnixListener, key: &Secret) -> io::Result<Self> {
        listener.set_nonblocking(true)?;
        socket2::SockRef::from(&listener).listen(MAX_WAITING_CALLS)?;
        let (name, token) = Self::name_and_token(key);
        Ok(Self { socket: listener, name, token })
    }

    /// Tells up to so many ranks why there will be no attempt. It waits a moment for those that have yet to call.
    pub fn turn_away(&self, ranks: usize, reason: &str) -> io::Result<()> {
        self.socket.set_nonblocking(false)?;
        socket2::SockRef::from(&self.socket).set_read_timeout(Some(FAREWELL))?;
        for _ in 0..ranks {
            let Some((socket, _)) = self.accept()? else { break };
            let socket = UnixStream::from(socket);
            socket.set_nonblocking(false)?;
            socket.set_read_timeout(Some(FAREWELL))?;
            // A rank that finds the socket closed before it has said hello would not read on.
            wire::receive::<ToAgent>(&socket).and_then(|_| refuse(&socket, reason))?;
        }
        Ok(())
    }

    /// The next caller of this user's, and its process id. Any user can reach an abstract socket.
    pub fn accept(&self) -> io::Result<Option<(mio::net::UnixStream, u32)>> {
        // Other users' calls must not keep the agent here. One that comes after these wakes it again.
        for _ in 0..=MAX_WAITING_CALLS {
            let socket = match self.socket.accept() {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(None),
                accepted => accepted?.0,
            };
            if let Ok(caller) = socket_peercred(&socket)
                && caller.uid == rustix::process::geteuid()
            {
                socket.set_nonblocking(true)?;
                return Ok(Some((mio::net::UnixStream::from_std(socket), caller.pid.as_raw_pid() as u32)));
            }
        }
        Ok(None)
    }
}
