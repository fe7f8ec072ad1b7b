//! Parity over streams of many blocks, and over links that bring any bytes.

use super::*;

/// One machine of a set. Its ranks are 0 to `RANKS`, and it runs the one of its place.
struct Machine {
    dir: tempfile::TempDir,
    attempt: Attempt,
    contents: Vec<Content>,
}

fn set() -> Set {
    Set { ranks: (0..RANKS).map(|rank| vec![rank]).collect(), chunk_bytes: 32 << 10 }
}

impl Machine {
    fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let mut attempt = Attempt::begin(&folder_in(dir.path()));
        attempt.write_all(&[]);
        attempt.commit_cuts();
        Self { dir, attempt, contents: vec![Content::new(); RANKS as usize] }
    }

    fn at(&self, safe_point: u64) -> Commit {
        Commit { epoch: self.attempt.record.epoch, safe_point, round: 0, processes: RANKS }
    }

    fn run(&mut self, job: Job) -> Done {
        self.attempt.runner.execute(self.attempt.record.epoch, job).unwrap()
    }

    fn save(&mut self, rng: &mut Rng) -> Commit {
        let Attempt { store, safe_point, .. } = &mut self.attempt;
        *safe_point += 1;
        for (rank, content) in (0..).zip(&mut self.contents) {
            let most_bytes = [100, 3 * BLOCK_BYTES][rng.usize(..2)];
            let (edits, bytes) = edit(content, rng, most_bytes);
            let cut = Cut { safe_point: *safe_point, round: 0, edits, awaited: false, obeyed: 0 };
            let mut writer = CutWriter::of_local_save(store.clone(), rank, cut);
            store.add_cut(store.epoch, writer.write(&bytes).map(|()| writer.finish()).unwrap()).unwrap();
        }
        self.attempt.settle_local_save();
        self.at(self.attempt.safe_point)
    }
}

fn cover(machines: &mut [Machine], number: u64, save: Commit, base: Option<Commit>) {
    let begin = |(place, machine): (usize, &mut Machine)| match machine.run(Job::BeginCover {
        number,
        save,
        base,
        set: set(),
        place,
    }) {
        Done::CoverBegun(_, Some(exchange)) => exchange,
        _ => unreachable!(),
    };
    let exchanges: Vec<_> = machines.iter_mut().enumerate().map(begin).collect();
    let empty = || vec![vec![VecDeque::<u8>::new(); exchanges.len()]; exchanges.len()];
    let inward = |sent: &[Vec<VecDeque<u8>>], to: usize| Vec::from_iter(sent.iter().map(|links| links[to].clone()));
    let (mut announced, mut dealt) = (empty(), empty());
    let own: Vec<_> = exchanges.iter().zip(&mut announced).map(|(it, links)| it.announce(0, links).unwrap()).collect();
    let hear = |place: usize| exchanges[place].hear(0, &mut inward(&announced, place), || Ok(own[place].clone()));
    let changes: Vec<_> = (0..exchanges.len()).map(|place| hear(place).unwrap()).collect();
    (0..exchanges.len()).for_each(|place| _ = exchanges[place].deal(&changes[place], &mut dealt[place]).unwrap());
    for (place, machine) in machines.iter_mut().enumerate() {
        exchanges[place].keep(&changes[place], &mut inward(&dealt, place)).unwrap();
        machine.run(Job::SealCover(number));
        machine.run(Job::EndCover { number, is_whole: true });
    }
}

/// What comes down the chain of the other machines, from their folders.
fn chain(machines: &[Machine], rebuild: &Rebuild, save: Commit) -> Vec<u8> {
    let help = |from: Option<Vec<u8>>, helper: &u16| {
        let (machine, mut to) = (&machines[usize::from(*helper)], Vec::new());
        let inventory = Inventory::to_lend(&folder_in(machine.dir.path()), (machine.at(1), Some(save)));
        inventory.help(rebuild, from.as_deref(), &mut to).map(|()| to).ok()
    };
    rebuild.helpers.iter().fold(None, help).unwrap()
}

fn rebuilt(rebuild: &Rebuild, [old, save]: [Commit; 2], bytes: &[u8]) -> Option<Content> {
    let dir = tempfile::tempdir().unwrap();
    let starts = (
        Some(old),
        Some(Resumed {
            at: save,
            ranks: rebuild.ranks.clone(),
            uncommitted: Vec::new(),
            note: Default::default(),
            whole_cover: None,
            must_make_way: false,
        }),
    );
    let store =
        Arc::new(Store::new(folder_in(dir.path()), save.epoch, RANKS, starts, Default::default(), Arc::default()));
    let is_whole = store.rebuild(rebuild, &mut &bytes[..]).unwrap_or(false);
    store.admit(&rebuild.ranks);
    is_whole.then(|| restore(&store, rebuild.ranks[0]).unwrap())
}

#[test]
fn any_machine_is_rebuilt_to_the_byte_and_garbled_help_is_never_taken() {
    let (mut machines, mut rng, mut base) = ([(); RANKS as usize].map(|()| Machine::new()), Rng::with_seed(1), None);
    for number in 1..=12 {
        let save = machines.each_mut().map(|machine| machine.save(&mut rng))[0];
        cover(&mut machines, number, save, base.replace(save));
        let lost = rng.u32(..RANKS);
        let content = machines[lost as usize].contents[lost as usize].clone();
        // The cover must outlast later saves, and whatever those free.
        machines.iter_mut().for_each(|machine| _ = machine.save(&mut rng));
        machines.iter_mut().for_each(|machine| machine.attempt.runner.tidy().unwrap());
        let helpers = (0..RANKS as u16).filter(|place| u32::from(*place) != lost).collect();
        let rebuild = Rebuild { set: set(), ranks: vec![lost], helpers };
        let (bytes, commits) = (chain(&machines, &rebuild, save), [machines[0].at(1), save]);
        assert!(rebuilt(&rebuild, commits, &bytes) == Some(content.clone()), "cover {number}");
        for most in [100, 100, 100, bytes.len()] {
            let mut garbled = bytes.clone();
            garbled[rng.usize(..most.min(bytes.len()))] ^= 1 << rng.u8(..8);
            let streams = rebuilt(&rebuild, commits, &garbled);
            // A stream's name has no checksum but that of the link.
            assert!(streams.is_none_or(|streams| streams.values().all(|it| content.values().any(|own| own == it))));
        }
    }
}
