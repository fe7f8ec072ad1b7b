use std::io::Write;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::sync::Arc;

use hashferry_control::{PROTOCOL_VERSION, Secret, ToAgent, ToRank, memory_file, wire};
use hashferry_router::{Routers, Setting};

use super::*;

/// An agent does not wait for ranks that another launcher started, so it ends right after it has released them.
#[test]
fn a_rank_hears_its_release_though_the_crew_is_dismissed_at_once() {
    for _ in 0..200 {
        let rank_listener = RankListener::open(&Secret::random()).unwrap();
        let mut rank = UnixStream::connect_addr(&SocketAddr::from_abstract_name(&rank_listener.name).unwrap()).unwrap();
        let hello = ToAgent::Hello {
            version: PROTOCOL_VERSION,
            token: rank_listener.token.clone(),
            rank: 0,
            fingerprint: [0; 32],
        };
        let routers = Routers::new(
            &[0],
            Setting { processes: 1, cores: 1, may_poll: false, spare_files: 0, may_pair: true, is_tcp: false },
        )
        .unwrap();
        let mut crew = Crew::new(
            0,
            (vec![0], Arc::new(routers), None),
            1,
            rank_listener,
            Arc::new(memory_file("payload", 0).unwrap()),
            |_, _| {},
        )
        .unwrap();
        rank.write_all(&wire::encode(&hello)).unwrap();
        crew.accept_ranks().unwrap();
        wire::receive_files(&rank).unwrap();

        crew.say(&ToRank::Release);
        crew.dismiss("the attempt is over".into());
        assert_eq!(wire::receive::<ToRank>(&rank).unwrap(), ToRank::Release);
    }
}
