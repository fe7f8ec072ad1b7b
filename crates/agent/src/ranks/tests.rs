use std::io::Write;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::sync::Arc;
use std::sync::mpsc::sync_channel;
use std::time::Duration;

use hashferry_control::{Failure, PROTOCOL_VERSION, Secret, ToAgent, ToRank, memory_file, wire};
use hashferry_router::{Routers, Setting};

use super::output::{Output, Trace};
use super::*;
use crate::outbox::Outbox;

/// With the socket of its rank, which has said hello.
fn crew_of_one(take_news: impl Fn(usize, News) + Send + Sync + 'static) -> (Crew, UnixStream) {
    let rank_listener = RankListener::open(&Secret::random()).unwrap();
    let mut rank = UnixStream::connect_addr(&SocketAddr::from_abstract_name(&rank_listener.name).unwrap()).unwrap();
    let hello =
        ToAgent::Hello { version: PROTOCOL_VERSION, token: rank_listener.token.clone(), rank: 0, fingerprint: [0; 32] };
    let routers = Routers::new(
        &[0],
        Setting {
            processes: 1,
            cores: 1,
            may_poll: false,
            spare_files: 0,
            may_pair: true,
            is_tcp: false,
            least_room_bytes: u64::MAX,
        },
    )
    .unwrap();
    let mut crew = Crew::new(
        0,
        (vec![0], Arc::new(routers), None),
        super::IoThreads { most: 1, least_rank_bytes: 0 },
        rank_listener,
        Arc::new(memory_file("payload", 0).unwrap()),
        take_news,
    )
    .unwrap();
    rank.write_all(&wire::encode(&hello)).unwrap();
    crew.accept_ranks().unwrap();
    wire::receive_files(&rank).unwrap();
    (crew, rank)
}

/// An agent does not wait for ranks that another launcher started, so it ends right after it has released them.
#[test]
fn a_rank_hears_its_release_though_the_crew_is_dismissed_at_once() {
    for _ in 0..200 {
        let (crew, rank) = crew_of_one(|_, _| {});
        crew.say(&ToRank::Release);
        crew.dismiss("the attempt is over".into());
        assert_eq!(wire::receive::<ToRank>(&rank).unwrap(), ToRank::Release);
    }
}

/// The rank gives up and ends while the thread that serves it is busy, and that thread has yet to write to it.
#[test]
fn what_a_rank_has_said_is_heard_before_its_exit() {
    let (sender, news) = sync_channel(0);
    let (crew, mut rank) = crew_of_one(move |_, news| drop(sender.send(news)));
    rank.write_all(&wire::encode(&ToAgent::Failed(Failure::Fatal("misuse".into())))).unwrap();
    drop(rank);
    crew.say(&ToRank::Start);
    let (outbox, _courier) = Outbox::new();
    let output = Output::start(&crew.shared, outbox, crew.rank_io.clone()).unwrap();
    output.send(0, Trace::Ended(ExitStatus::from_raw(101 << 8)));
    // Time for the exit to be reported, were it not to wait.
    std::thread::sleep(Duration::from_millis(50));
    let first = news.iter().find(|news| !matches!(news, News::Joined(_)));
    assert!(matches!(first, Some(News::Failed(_))));
    assert!(news.iter().any(|news| matches!(news, News::Exited(..))));
}
