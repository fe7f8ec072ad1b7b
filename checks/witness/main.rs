//! A solver that logs every contribution that it sends or applies: `witness FOLDER STEPS [INPUT OUTPUT]`.
//!
//! Six steps make a cycle. Three build a layer (open, shift, open with hot keys combined), and three replay the layers
//! of the cycle before. `checks/promises/models.py` defines the same arithmetic, and `witness_log.py` reads the logs.

mod mix;

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant};

use hashferry::{Buffer, Combine, Direction, Ends, Layer, Records, Result, RoundKind, Save, World};
use mix::mix;

const KEYS: u64 = 1 << 15;
const SENDS: u64 = 64;
const HOT_KEYS: u64 = 5;
const HASTY_MS: u64 = 6000;
const EDITED_WORDS: u64 = 50_001;

/// Source key, amount, 1 and step. Combining adds each, so the 1 counts the contributions that were merged.
type Contribution = [u64; 4];

#[derive(Clone, Copy)]
enum Entry {
    /// Attempt, rank, time in ns, and the attempt, step, round and digest that were restored, and messages sent.
    Start,
    /// Step, then source and amount for each.
    Sent,
    /// Step, round, digest, time in ns and messages sent so far, then the target and the `Contribution` for each.
    Applied,
}

/// Linear over GF(2), as shift rounds need.
fn hash(key: u64) -> u32 {
    (key as u32).reverse_bits()
}

fn now_ns() -> u64 {
    std::time::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_nanos() as u64)
}

/// A large region that is saved as though it only grew, and is changed in place by a word or two a step.
struct Edited {
    words: Buffer<u64>,
    /// Computed from all words when they are restored, and kept up to date from then on.
    digest: u64,
}

impl Edited {
    fn new(words: Buffer<u64>) -> Self {
        let digest = (0..).zip(words.iter()).fold(0, |digest, (at, word)| digest ^ mix(mix(at) ^ word));
        Self { words, digest }
    }

    fn set(&mut self, at: u64, word: u64) {
        let old = std::mem::replace(&mut self.words[at as usize], word);
        self.digest ^= mix(mix(at) ^ old) ^ mix(mix(at) ^ word);
    }

    /// Flips a bit, flips it back, or swaps two neighbours, which a plain sum would miss.
    fn change(&mut self, step: u64) {
        let at = mix(step / 2) % (EDITED_WORDS - 1);
        match self.words.get(at as usize..at as usize + 2) {
            Some(&[first, second]) if step.is_multiple_of(5) => {
                self.set(at, second);
                self.set(at + 1, first);
            }
            Some(&[first, _]) => self.set(at, first ^ 1 << (step / 2 % 64)),
            _ => {}
        }
    }
}

struct Witness {
    log: File,
    keys: Vec<u64>,
    values: Buffer<u64>,
    /// One word a step, which depends on the order of all arrivals so far.
    trail: Buffer<u64>,
    edited: Edited,
}

impl Witness {
    /// One write an entry, so that a kill loses nothing that came before it.
    fn note(&self, entry: Entry, head: &[u64], rows: &[u64]) -> Result<()> {
        let frame = [entry as u64, (head.len() + rows.len()) as u64];
        let bytes: Vec<u8> = frame.iter().chain(head).chain(rows).flat_map(|word| word.to_le_bytes()).collect();
        Ok((&self.log).write_all(&bytes)?)
    }

    fn save<'a>(&'a self, save: &mut Save<'a>, position: (u64, u64)) {
        save.value("position", &position).rewrite("values", &self.values).append("trail", &self.trail);
        save.append("edited", &self.edited.words);
    }

    fn digest(&self) -> u64 {
        self.values.iter().chain(self.trail.iter()).fold(self.edited.digest, |digest, word| mix(digest ^ word))
    }

    /// A key that is not this rank's gets a slot out of range, and ends the job.
    fn slot(&self, key: u64) -> u32 {
        self.keys.binary_search(&key).unwrap_or(self.keys.len()) as u32
    }

    fn contribution(&self, slot: u32, step: u64) -> Contribution {
        [self.keys[slot as usize], mix(self.values[slot as usize] ^ step), 1, step]
    }

    fn note_sent(&self, step: u64, sent: &[Contribution]) -> Result<()> {
        self.note(Entry::Sent, &[step], &sent.iter().flat_map(|sent| [sent[0], sent[1]]).collect::<Vec<_>>())
    }

    fn build(&self, world: &mut World, step: u64) -> Result<Vec<(u32, Contribution)>> {
        let shift = mix(step) % KEYS;
        let kind = [RoundKind::Open(Combine::No), RoundKind::Shift(hash(shift)), RoundKind::Open(Combine::Equal)];
        let (mut sources, mut to) = (Vec::new(), Vec::new());
        for draw in (step * SENDS..(step + 1) * SENDS).map(mix) {
            let (source, other) = (draw % KEYS, draw >> 32);
            if world.owner(hash(source)) == world.rank() {
                sources.push(self.slot(source));
                to.push([other % KEYS, source ^ shift, other % HOT_KEYS][step as usize % 6]);
            }
        }
        let sent: Vec<_> = sources.iter().map(|&slot| self.contribution(slot, step)).collect();
        self.note_sent(step, &sent)?;

        let hashes: Vec<u32> = to.iter().map(|&key| hash(key)).collect();
        let (mut targets, mut arrived) = (Vec::new(), Buffer::new(world.budget()));
        let route = world.round(kind[step as usize % 6], Records::fixed(&hashes, &to, 1), |keys| {
            targets.extend(keys.elements::<u64>().iter().map(|&key| self.slot(key)));
            Ok(())
        })?;
        world.forward(&route, 1, &sent, &mut arrived)?;
        world.retain(&route, Ends::new(&sources), Ends::new(&targets))?;
        Ok(targets.into_iter().zip(arrived.iter().copied()).collect())
    }

    fn replay(&self, world: &mut World, step: u64) -> Result<Vec<(u32, Contribution)>> {
        let layer = Layer((step / 6).saturating_sub(1) * 3 + step % 6 - 2);
        world.drop_layers_before(Layer(layer.0 - (step % 6 - 3)));
        let direction = if step % 6 == 3 { Direction::Backward } else { Direction::Forward };
        let (mut sent, mut arrived) = (Vec::new(), Vec::new());
        let replay = world.begin(layer, direction, |entries, out: &mut [Contribution]| {
            out.iter_mut().zip(entries.slots).for_each(|(out, &slot)| *out = self.contribution(slot, step));
            sent.extend_from_slice(out);
        })?;
        self.note_sent(step, &sent)?;
        replay.finish(|entries, values| arrived.extend(entries.slots.iter().copied().zip(values.iter().copied())))?;
        Ok(arrived)
    }

    fn apply(&mut self, world: &World, step: u64, arrived: &[(u32, Contribution)]) -> Result<()> {
        let (mut rows, mut order) = (Vec::new(), self.trail.last().copied().unwrap_or(0));
        for &(slot, contribution) in arrived {
            self.values[slot as usize] = self.values[slot as usize].wrapping_add(contribution[1]);
            order = mix(order ^ contribution[1]);
            rows.push(self.keys[slot as usize]);
            rows.extend(contribution);
        }
        self.trail.push(order)?;
        self.edited.change(step);
        self.note(Entry::Applied, &[step, world.rounds(), self.digest(), now_ns(), world.stats()?.messages], &rows)
    }
}

fn is_set(world: &World, folder: &Path, name: &str) -> bool {
    folder.join(format!("{name}-{}", world.rank())).exists()
}

/// Files in the folder change the timing, and nothing that is sent: `hold` slows the job and keeps it from ending before
/// the faults do, `busy-R` keeps rank R computing, and `greedy-R` makes it ask for more than its budget.
fn dawdle(world: &World, folder: &Path, steps_left: u64) -> Result<()> {
    while is_set(world, folder, "busy") {}
    if is_set(world, folder, "greedy") {
        world.budget().reserve(world.budget().limit_bytes())?;
    }
    while folder.join("hold").exists() {
        // The slow tail leaves safe points for a recovery that runs late.
        std::thread::sleep(Duration::from_millis(if steps_left < 600 { 150 } else { 15 }));
        if steps_left > 1 {
            break;
        }
    }
    Ok(())
}

/// One more shift round after the last commit, so that ranks finish at different times. `late-R` keeps rank R computing
/// before it, and `deserter-R` makes it finish without it.
fn epilogue(world: &mut World, folder: &Path) -> Result<()> {
    File::create(folder.join(format!("ready-{}", world.rank())))?;
    while is_set(world, folder, "late") {
        std::thread::yield_now();
    }
    if !is_set(world, folder, "deserter") {
        world.shift_round(hash(1), Records::fixed::<u64>(&[], &[], 1), |_| Ok(()))?;
    }
    Ok(())
}

fn solve(world: &mut World, folder: &Path, steps: u64) -> Result<()> {
    let keys: Vec<u64> = (0..KEYS).filter(|&key| world.owner(hash(key)) == world.rank()).collect();
    let (mut values, trail) = (world.restore("values")?, world.restore("trail")?);
    let mut edited = world.restore("edited")?;
    let (parent, first): (u64, u64) = world.restore_value("position")?.unwrap_or_default();
    if !world.is_resumed() {
        keys.iter().try_for_each(|&key| values.push(mix(key)))?;
        if folder.join("edited").exists() {
            (0..EDITED_WORDS).try_for_each(|at| edited.push(mix(at)))?;
        }
    }
    let attempt = world.broadcast_value(&(RandomState::new().hash_one(0) >> 16))?;
    let rank = world.rank();
    let log = File::create_new(folder.join(format!("{attempt}-{rank}.witness")))?;
    let mut witness = Witness { log, keys, values, trail, edited: Edited::new(edited) };
    let start =
        [attempt, rank.into(), now_ns(), parent, first, world.rounds(), witness.digest(), world.stats()?.messages];
    witness.note(Entry::Start, &start, &[])?;

    // A hasty witness shows progress that would end it after `HASTY_MS`, and offers only cheap safe points.
    let (is_hasty, started) = (folder.join("hasty").exists(), Instant::now());
    for step in first..steps {
        dawdle(world, folder, steps - step)?;
        let arrived = if step % 6 < 3 { witness.build(world, step)? } else { witness.replay(world, step)? };
        witness.apply(world, step, &arrived)?;
        let position = (attempt, step + 1);
        if is_hasty {
            world.show_progress(0, (started.elapsed().as_millis() as u64).min(HASTY_MS - 1), HASTY_MS);
            world.cheap_safe_point(|save| witness.save(save, position))?;
        } else {
            world.safe_point(|save| witness.save(save, position))?;
        }
    }
    let weighted = witness.keys.iter().zip(witness.values.iter()).map(|(&key, value)| mix(key ^ value));
    let mut sum = [weighted.fold(0, u64::wrapping_add)];
    world.reduce(&mut sum, u64::wrapping_add)?;
    world.commit(|save| witness.save(save, (attempt, steps)))?;
    if rank == 0 {
        world.publish(format!("sum {} attempt {attempt}", sum[0]).as_bytes())?;
    }
    if folder.join("epilogue").exists() {
        epilogue(world, folder)?;
    }
    Ok(())
}

fn main() -> std::process::ExitCode {
    let arguments: Vec<String> = std::env::args().collect();
    let steps =
        arguments.get(2).and_then(|steps| steps.parse().ok()).expect("usage: witness FOLDER STEPS [INPUT OUTPUT]");
    // `absent-R` keeps rank R from joining.
    let rank = std::env::var("HASHFERRY_RANK").unwrap_or_default();
    while Path::new(&arguments[1]).join(format!("absent-{rank}")).exists() {
        std::thread::sleep(Duration::from_millis(15));
    }
    hashferry::run("witness", |world| {
        // The input is only read, and the output gets a line in each attempt.
        if let [input, output] = &arguments[3..] {
            std::fs::read(input)?;
            File::options().create(true).append(true).open(output)?.write_all(b"joined\n")?;
        }
        solve(world, Path::new(&arguments[1]), steps)
    })
}
