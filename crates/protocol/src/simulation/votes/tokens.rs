//! A user who has once been asked for `--take-over` or `--accept-loss`, and leaves it in a script.

use fastrand::Rng;

use crate::mutation::{Mutation, plant};
use crate::simulation::rules::stopped;
use crate::simulation::schedules::assert_pass;
use crate::simulation::world::{Checked, TIMEOUT, World, folder_of};
use crate::{ErrorKind, Pace};

fn token_in(message: &str) -> Option<String> {
    let (_, rest) = message.split_once("--take-over=").or(message.split_once("--accept-loss="))?;
    Some(rest[..8].into())
}

impl World {
    /// Launches the job while these hosts have not mounted their disks. Returns the refusal, unless it commits.
    fn launch_without(&mut self, unmounted: &[u16]) -> Checked<Option<String>> {
        let disks = Vec::from_iter(unmounted.iter().map(|machine| (*machine, self.take_out(*machine))));
        let goal = self.reported_safe_point() + 2;
        self.boot_all();
        self.run_until(20 * TIMEOUT, |world| world.reported_safe_point() >= goal || !world.endings.is_empty())?;
        let refusal = if self.endings.is_empty() { None } else { self.verdict()?.err().map(|error| error.message) };
        self.black_out();
        disks.iter().for_each(|(machine, disk)| self.put_in(*machine, disk));
        Ok(refusal)
    }
}

/// The user vouches once, and rightly, for some folders that are no majority. Then other disks fail to be mounted.
fn run_script(seed: u64) -> Checked {
    let mut rng = Rng::with_seed(seed);
    let machines = rng.u16(2..8);
    let mut world = World::new(rng.u64(..), machines, 2 * u32::from(machines), Pace::EveryRounds(1));
    (world.config.token, world.config.max_restarts, world.work_time) = (None, 3, TIMEOUT / 10);
    world.launch_without(&[])?;
    let all = Vec::from_iter(world.all());
    let (kept, lost) = all.split_at(usize::from(machines / 2));
    let refusal = world.launch_without(lost)?.ok_or("too few folders have gone on unasked")?;
    world.config.accept_loss = machines % 2 == 1 || rng.bool();
    world.config.take_over = !world.config.accept_loss;
    if world.launch_without(lost)?.is_none() {
        return Err("too few folders have gone on without the token".into());
    }
    world.config.token = Some(token_in(&refusal).ok_or(refusal)?);
    if machines % 2 == 1 {
        // These may lack a rank, which the user gives up.
        world.oracle.forget();
    }
    world.launch_without(lost)?.map_or(Ok(()), Err)?;
    if rng.bool() {
        world.config.token = None;
    }
    // On an odd list, all the others would be a majority that has never heard of this.
    let unmounted = [kept, &lost[..usize::from(machines % 2)]].concat();
    world.launch_without(&unmounted)?.map(drop).ok_or("the other folders have gone on too".into())
}

#[test]
fn random_scripts_that_keep_the_users_word_undo_no_commit() {
    assert_pass(0..60, run_script);
}

#[test]
fn a_word_that_holds_for_any_folders_is_caught() {
    let (mut world, second) = super::first_half_goes_on(2);
    world.take_out(0);
    world.put_in(1, &second[0]);
    (world.config.take_over, world.config.token) = (true, None);
    world.refuse(&[0, 1], ErrorKind::Failed, &["only half", "--take-over="]);
    world.assert_loses_without(Mutation::SkipToken, &[0, 1]);
}

#[test]
fn a_token_gives_up_only_the_commit_that_it_was_printed_for() {
    let mut world = stopped(5, |world| world.config.token = None);
    let mut tokens = Vec::new();
    for _ in 0..2 {
        [1, 3].into_iter().for_each(|machine| world.destroy(machine));
        world.boot_all();
        tokens.push(token_in(&world.fail(ErrorKind::Failed, &["cannot be recovered"]).message));
        (world.config.accept_loss, world.config.token) = (true, tokens.last().cloned().flatten());
        world.oracle.forget();
        assert_eq!(world.launch_without(&[]), Ok(None));
    }
    assert_ne!(tokens[0], tokens[1]);
}

#[test]
fn a_spent_token_is_no_bare_option() {
    let with_spent_token = |machines| {
        stopped(machines, |world| {
            (world.config.token, world.config.max_restarts) = (Some("0badc0de".into()), 3);
            (world.config.take_over, world.config.accept_loss) = (true, true);
        })
    };
    with_spent_token(3).refuse(&[1, 2], ErrorKind::Resumable, &["give --take-over"]);
    let mut world = with_spent_token(1);
    world.files.lock().unwrap().ruin(&folder_of(0).join("ledger").to_string_lossy());
    world.refuse(&[0], ErrorKind::Failed, &["cannot be recovered"]);
}

/// The folder that was vouched for has no part in any later commit, so it still has the one that the token was for.
#[test]
fn a_token_is_spent_before_the_next_commit() {
    let mut world = World::new(1, 3, 1, Pace::EveryRounds(1));
    (world.config.token, world.work_time) = (None, TIMEOUT);
    world.launch_without(&[]).unwrap();
    let refusal = world.launch_without(&[1, 2]).unwrap().unwrap();
    (world.config.accept_loss, world.config.token) = (true, token_in(&refusal));
    [1, 2].into_iter().for_each(|machine| world.destroy(machine));
    world.start(&[0, 1, 2]);
    world.lose_power(0);
    world.commit_more(2);
    assert!(world.launch_without(&[1, 2]).unwrap().is_some());
}

#[test]
fn the_invariant_of_scripts_fails_without_tokens() {
    plant(Some(Mutation::SkipToken));
    let failures = (0..10).filter(|seed| run_script(*seed).is_err()).count();
    plant(None);
    assert_eq!(failures, 10);
}
