//! What a launch asks of a file server that all of its machines share.

use std::mem::MaybeUninit;

use rustix::fs::inotify;

use crate::support::{Port, Scratch};

/// How often anything in the machines' folders is opened, in a new job and then in the same again.
fn opens(machines: u32) -> [usize; 2] {
    let (scratch, port) = (Scratch::new(), Port::claim());
    scratch.write("secret", "a secret that is long enough");
    let watch = inotify::init(inotify::CreateFlags::NONBLOCK | inotify::CreateFlags::CLOEXEC).unwrap();
    for machine in 0..machines {
        let folder = scratch.path(&format!("state/machine-{machine}"));
        std::fs::create_dir_all(&folder).unwrap();
        // The kernel merges equal events in a row, and closes keep the opens apart.
        inotify::add_watch(&watch, folder, inotify::WatchFlags::OPEN | inotify::WatchFlags::CLOSE).unwrap();
    }
    let job = format!("solve three-qubits.json -n {machines} --dir state --shared-storage --secret-file secret");
    let hosts = format!("--hosts 127.0.0.[1-{machines}] --port {port}");
    [(); 2].map(|()| {
        let runs: Vec<_> = (0..machines).map(|own| scratch.start(&format!("{job} {hosts} --machine {own}"))).collect();
        runs.into_iter().for_each(|run| drop(run.finish().expect(0, &[])));
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut events = inotify::Reader::new(&watch, &mut buffer);
        let kinds: Vec<_> = std::iter::from_fn(|| events.next().ok().map(|event| event.events())).collect();
        assert!(!kinds.contains(&inotify::ReadFlags::QUEUE_OVERFLOW));
        kinds.iter().filter(|kind| kind.contains(inotify::ReadFlags::OPEN)).count()
    })
}

#[test]
fn the_calls_at_the_start_grow_as_the_machines_do() {
    let (few, many) = (opens(8), opens(32));
    eprintln!("8 machines: {few:?}; 32 machines: {many:?}");
    assert!(few.iter().zip(many).all(|(&few, many)| few > 0 && many < 6 * few));
}
