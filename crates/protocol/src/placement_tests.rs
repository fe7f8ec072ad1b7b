//! What must hold of every layout, on clusters that are drawn from a seed.

use std::collections::BTreeMap;

use super::placement::{Means, Sharing, place};
use super::{Config, Layout};
use crate::Pace;
use crate::simulation::config;

type Members = BTreeMap<u16, Means>;

fn alike(machines: impl Iterator<Item = u16>) -> Members {
    machines.map(|machine| (machine, Means { cores: 4, room_bytes: 1000, ..Means::default() })).collect()
}

/// Racks of any size and order, spares, unequal machines, and any of them away.
fn for_drawn_clusters(check: impl Fn(&Config, &Members, Sharing, &Layout)) {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..2000 {
        let (machines, odds, racks) = (rng.u16(2..70), rng.u8(1..30), rng.u16(2..8));
        let mut config = config(machines, rng.u32(1..300), Pace::Timed);
        config.arrangement.spares = if rng.bool() { 0 } else { rng.u16(..machines.div_ceil(4)) };
        if rng.bool() {
            config.arrangement.racks = (0..machines).map(|_| rng.u16(..racks)).collect();
        }
        let mut members = alike((0..machines).filter(|machine| *machine < 2 || rng.u8(..=odds) > 0));
        members.values_mut().for_each(|means| {
            *means = Means { cores: rng.u64(1..9), room_bytes: rng.u64(500..2000), need_bytes: u64::MAX, ..*means }
        });
        for sharing in [Sharing::ByCores, Sharing::ByRoom] {
            check(&config, &members, sharing, &place(&config, &members, sharing));
        }
    }
}

#[test]
fn every_rank_is_kept_by_two_members_and_stays_home_if_it_can() {
    for_drawn_clusters(|config, members, sharing, layout| {
        let mut kept: Vec<_> = members.keys().flat_map(|&machine| layout.kept_by(machine)).collect();
        kept.sort_unstable();
        assert_eq!(kept, (0..config.processes).flat_map(|rank| [rank; 2]).collect::<Vec<_>>());
        let homes = Layout::home(config).machine_of;
        let stay = homes.iter().zip(&layout.machine_of).all(|(home, now)| home == now || !members.contains_key(home));
        assert!(stay || sharing == Sharing::ByRoom);
        assert!(homes.iter().all(|home| *home < config.machines() - config.arrangement.spares));
    });
}

fn assert_buddies_are_far(config: &Config, members: &Members, _: Sharing, layout: &Layout) {
    let (racks, machines) = (&config.arrangement.racks, config.machines());
    // Two of three are a majority, so the job cannot lose them in any case.
    for &machine in layout.machine_of.iter().filter(|_| machines > 3 || !racks.is_empty()) {
        let is_far = |other: u16| match racks.is_empty() {
            true => machine.abs_diff(other) > 1 && 4 * machine.abs_diff(other) >= machines,
            false => racks[usize::from(machine)] != racks[usize::from(other)],
        };
        assert_eq!(layout.buddy(machine).is_some_and(is_far), members.keys().copied().any(is_far), "{layout:?}");
    }
}

#[test]
fn a_buddy_is_in_another_rack_or_a_quarter_of_the_list_away_if_any_member_is() {
    for_drawn_clusters(assert_buddies_are_far);
}

#[test]
fn so_it_is_for_every_count_of_hosts_spares_and_racks_with_any_host_away() {
    let counts = (3..=16).flat_map(|machines| (0..machines).map(move |spares| (machines, spares)));
    for ((machines, spares), racks) in counts.flat_map(|counts| [0, 2, 3, 4].map(|racks| (counts, racks))) {
        let mut config = config(machines, 16, Pace::Timed);
        config.arrangement.spares = spares;
        config.arrangement.racks = (0..machines * racks.min(1)).map(|machine| machine * racks / machines).collect();
        for (away, sharing) in (0..=machines).flat_map(|away| [(away, Sharing::ByCores), (away, Sharing::ByRoom)]) {
            let members = alike((0..machines).filter(|machine| *machine != away));
            assert_buddies_are_far(&config, &members, sharing, &place(&config, &members, sharing));
        }
    }
}

#[test]
fn a_host_with_several_names_keeps_no_two_copies_and_a_lone_one_keeps_them_in_two_folders() {
    for_drawn_clusters(|config, members, sharing, _| {
        let (mut members, mut rng) = (members.clone(), fastrand::Rng::with_seed(config.processes.into()));
        let hosts = rng.u64(1..=members.len() as u64);
        members.values_mut().for_each(|means| (means.host, means.dir) = (rng.u64(..hosts), rng.u64(..2)));
        let layout = place(config, &members, sharing);
        for machine in layout.loads().keys() {
            let own = members[machine];
            let distance = |other: &Means| if own.host != other.host { 2 } else { u8::from(own.dir != other.dir) };
            let buddy = layout.buddy(*machine).map(|buddy| distance(&members[&buddy]));
            assert_eq!(buddy, members.values().map(distance).max(), "{layout:?}");
        }
    });
}

#[test]
fn each_heir_gets_one_run_of_a_zones_lost_ranks() {
    for_drawn_clusters(|config, _, _, layout| {
        let moves = Layout::home(config).machine_of.into_iter().zip(&layout.machine_of).enumerate();
        let mut runs: Vec<_> = moves.map(|(rank, homes)| (rank / 16, homes)).collect();
        runs.dedup();
        assert_eq!(runs.iter().collect::<std::collections::BTreeSet<_>>().len(), runs.len());
    });
}

#[test]
fn heirs_get_whole_zones_where_their_shares_allow() {
    // Each of 96 heirs takes 21 or 22 ranks, and each of 8 takes 20.
    for (processes, lost, split_zones) in [(8192, 32, 4 * 32 - 96), (20_480, 1, 10 - 8)] {
        let layout = place(&config(128, processes, Pace::Timed), &alike(lost..128), Sharing::ByCores);
        let is_split = |zone: &&[u16]| zone.iter().any(|machine| *machine != zone[0]);
        assert_eq!(layout.machine_of.chunks(16).filter(is_split).count(), split_zones);
    }
}

#[test]
fn after_a_lost_rack_no_folder_need_keep_three_shares() {
    for racks in [Vec::new(), (0..128).map(|machine| machine / 16).collect()] {
        let (mut config, members) = (config(128, 2048, Pace::Timed), alike((0..32).chain(48..128)));
        config.arrangement.racks = racks;
        let layout = place(&config, &members, Sharing::ByRoom);
        assert!(members.keys().all(|machine| layout.kept_by(*machine).len() <= 2 * 19));
    }
}

#[test]
fn sharing_by_room_fits_whenever_the_members_have_the_room_together() {
    for_drawn_clusters(|config, members, sharing, layout| {
        let tightest = |layout: &Layout| {
            let shares = members.iter().map(|(member, means)| (means.room_bytes, layout.ranks_of(*member).len()));
            shares.filter_map(|(bytes, ranks)| bytes.checked_div(ranks as u64)).min().unwrap_or(u64::MAX)
        };
        let need_bytes = tightest(layout) + 1;
        let places: u64 = members.values().map(|means| means.room_bytes / need_bytes).sum();
        let could_fit = places >= config.processes.into();
        assert!(sharing == Sharing::ByCores || !could_fit);
    });
}

#[test]
fn machines_that_differ_by_noise_keep_their_own_ranks() {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..500 {
        let config = config(rng.u16(2..40), rng.u32(1..2000), Pace::Timed);
        let mut members = alike(0..config.machines());
        members.values_mut().for_each(|means| means.room_bytes = rng.u64(97 << 20..100 << 20));
        assert_eq!(place(&config, &members, Sharing::ByRoom), Layout::home(&config));
    }
}

#[test]
fn plan_knows_the_fullest_folder() {
    for_drawn_clusters(|config, _, _, _| {
        let (Config { processes, arrangement, .. }, machines, home) = (config, config.machines(), Layout::home(config));
        let most = (0..machines).map(|machine| home.kept_by(machine).len() as u32).max().unwrap();
        assert_eq!(arrangement.shares(*processes, machines).kept, most);
        assert_eq!(arrangement.shares(*processes, machines).has_parity, !home.parity_sets().is_empty());
        let workers = u32::from(arrangement.workers(machines));
        assert!(!arrangement.racks.is_empty() || most <= processes.div_ceil(workers) * (2 + workers % 2));
    });
}

#[test]
fn plan_knows_the_fullest_folder_after_any_loss() {
    for (machines, processes) in (3..17).flat_map(|machines| [(machines, 64), (machines, 100), (machines, 1000)]) {
        let config = config(machines, processes, Pace::Timed);
        let fullest_without = |lost| {
            let layout = place(&config, &alike((0..machines).filter(|machine| *machine != lost)), Sharing::ByRoom);
            layout.members.iter().map(|machine| layout.kept_by(*machine).len() as u32).max().unwrap()
        };
        // The last of these loses none.
        let fullest = (0..=machines).map(fullest_without).max().unwrap();
        let planned = config.arrangement.shares_after_a_loss(processes, machines).unwrap().kept;
        assert!((fullest..=fullest + 3).contains(&planned), "{machines}, {processes}: {planned} for {fullest}");
    }
    assert_eq!(config(2, 8, Pace::Timed).arrangement.shares_after_a_loss(8, 2), None);
}

#[test]
fn a_take_over_copies_only_the_ranks_of_the_lost_machine_and_its_buddy() {
    let config = config(32, 512, Pace::Timed);
    let home = Layout::home(&config);
    for lost in 0..32 {
        let layout = place(&config, &alike((0..32).filter(|machine| *machine != lost)), Sharing::ByCores);
        for &machine in &layout.members {
            let (had, mut fetched) = (home.kept_by(machine), layout.kept_by(machine));
            fetched.retain(|rank| !had.contains(rank));
            assert!(
                fetched.iter().all(|rank| home.machine_of[*rank as usize] % 16 == lost % 16),
                "{lost}: {fetched:?}"
            );
        }
    }
}

#[test]
fn the_ranks_of_a_lost_quarter_are_spread_over_all_the_rest() {
    for (processes, lost, most) in [(4096, 32, 43), (2048, 16, 19)] {
        let layout = place(&config(128, processes, Pace::Timed), &alike(lost..128), Sharing::ByCores);
        assert_eq!((lost..128).map(|machine| layout.ranks_of(machine).len()).max(), Some(most));
    }
}

#[test]
fn an_heir_with_more_cores_takes_more() {
    let mut members = alike(1..4);
    members.entry(3).or_default().cores = 6;
    let layout = place(&config(4, 28, Pace::Timed), &members, Sharing::ByCores);
    assert_eq!([1, 2, 3].map(|machine| layout.ranks_of(machine).len()), [8, 8, 12]);
}
