//! Serves `--metrics` over HTTP. Each page comes from asking the job, as `status` does, so this holds up nothing in it.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex, OnceLock, PoisonError, Weak};
use std::thread;
use std::time::Instant;

use hashferry_agent::Inquirer;

use crate::display::{Seen, open_metrics};
use crate::error::{Result, usage};
use crate::limits::{METRICS_CALLERS, METRICS_PAGE_LIFE, METRICS_PATIENCE, METRICS_REQUEST_BYTES, STATUS_PATIENCE};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

#[derive(Clone)]
struct Reply {
    status: &'static str,
    body: Arc<str>,
}

impl Reply {
    const OK: &str = "200 OK";

    fn refusal(status: &'static str, why: impl std::fmt::Display) -> Self {
        Self { status, body: format!("{why}\n").into() }
    }

    fn send(&self, mut stream: &TcpStream, has_body: bool) -> io::Result<()> {
        let (status, bytes) = (self.status, self.body.len());
        let kind = if status == Self::OK { OPEN_METRICS } else { "text/plain; charset=utf-8" };
        let head = format!(
            "HTTP/1.1 {status}\r\nContent-Type: {kind}\r\nContent-Length: {bytes}\r\nAllow: GET, HEAD\r\nConnection: close\r\n\r\n"
        );
        stream.write_all(head.as_bytes())?;
        stream.write_all(if has_body { self.body.as_bytes() } else { &[] })
    }
}

#[derive(Default)]
struct Server {
    inquirer: Arc<OnceLock<Inquirer>>,
    /// Callers share it, so that they cannot keep the leader busy.
    last_page: Mutex<Option<(Reply, Instant)>>,
}

/// Serves until this process ends. The launch is to fill in what this returns.
#[inline(never)]
pub fn serve(address: SocketAddr) -> Result<Arc<OnceLock<Inquirer>>> {
    let failure = |error| usage(format!("--metrics: cannot listen on {address}: {error}"));
    let (listener, server) = (TcpListener::bind(address).map_err(failure)?, Arc::new(Server::default()));
    let inquirer = server.inquirer.clone();
    thread::Builder::new().name("metrics".into()).spawn(move || server.accept(&listener)).map_err(failure)?;
    Ok(inquirer)
}

impl Server {
    fn accept(self: Arc<Self>, listener: &TcpListener) {
        let mut callers = VecDeque::<Weak<TcpStream>>::new();
        for stream in listener.incoming() {
            // As when the process is out of descriptors.
            let Ok(stream) = stream.map(Arc::new).inspect_err(|_| thread::sleep(METRICS_PAGE_LIFE)) else { continue };
            callers.retain(|caller| caller.strong_count() > 0);
            // The oldest makes way, so that idle callers cannot shut out a scrape.
            if let Some(oldest) = callers.front().and_then(Weak::upgrade).filter(|_| callers.len() >= METRICS_CALLERS) {
                let _ = oldest.shutdown(Shutdown::Both);
                drop(oldest);
                while callers[0].strong_count() > 0 {
                    thread::sleep(METRICS_PAGE_LIFE / 100);
                }
            }
            callers.push_back(Arc::downgrade(&stream));
            let server = self.clone();
            let _ = thread::Builder::new().name("metrics".into()).spawn(move || server.answer(&stream));
        }
    }

    fn answer(&self, mut stream: &TcpStream) -> io::Result<()> {
        stream.set_read_timeout(Some(METRICS_PATIENCE))?;
        stream.set_write_timeout(Some(METRICS_PATIENCE))?;
        let (mut bytes, mut count) = (vec![0; METRICS_REQUEST_BYTES], 0);
        let (reply, has_body) = loop {
            match stream.read(&mut bytes[count..])? {
                0 => return Ok(()),
                more => count += more,
            }
            let mut headers = [httparse::EMPTY_HEADER; 64];
            let mut request = httparse::Request::new(&mut headers);
            let path = |request: &httparse::Request<'_, '_>| request.path?.split('?').next().map(String::from);
            let reply = match request.parse(&bytes[..count]) {
                Err(error) => Reply::refusal("400 Bad Request", error),
                Ok(status) if status.is_partial() && count < bytes.len() => continue,
                Ok(status) if status.is_partial() => Reply::refusal("431 Request Too Large", "the request is too long"),
                _ if !matches!(request.method, Some("GET" | "HEAD")) => {
                    Reply::refusal("405 Method Not Allowed", "use GET")
                }
                _ if path(&request).as_deref() != Some("/metrics") => {
                    Reply::refusal("404 Not Found", "ask for /metrics")
                }
                _ => self.page(),
            };
            break (reply, request.method != Some("HEAD"));
        };
        reply.send(stream, has_body)?;
        // To close with bytes unread would reset the connection, and the reply could be lost.
        stream.shutdown(Shutdown::Write)?;
        io::copy(&mut stream.take(METRICS_REQUEST_BYTES as u64 * 128), &mut io::sink()).map(drop)
    }

    fn page(&self) -> Reply {
        let mut last = self.last_page.lock().unwrap_or_else(PoisonError::into_inner);
        last.take_if(|(_, made)| made.elapsed() >= METRICS_PAGE_LIFE);
        last.get_or_insert_with(|| (self.ask(), Instant::now())).0.clone()
    }

    fn ask(&self) -> Reply {
        const UNAVAILABLE: &str = "503 Service Unavailable";
        match self.inquirer.get().map(|inquirer| inquirer.ask(STATUS_PATIENCE)) {
            Some(Ok((status, overview))) => {
                Reply { status: Reply::OK, body: open_metrics(&Seen::new(status, Some(overview))).into() }
            }
            Some(Err(error)) => Reply::refusal(UNAVAILABLE, error),
            None => Reply::refusal(UNAVAILABLE, "the job has not started yet"),
        }
    }
}
