//! Hosts `a` and `b` on a shared network, each with a private one too, as in containers or with a bridge for them.

use super::namespace::Namespace;
use super::scratch;
use crate::support::{Finished, Running, result_bits};

const SOLVE: &str = "solve shifts.json -n 4 --json --timeout 2s";
const SHARED: &str = "198.51.100.1 a\n198.51.100.2 b\n";

/// Both hosts have it, and it sorts before their shared addresses.
const PRIVATE: &str = "192.0.2.1";

/// Runs a job on both hosts, each with its own `/etc/hosts`.
fn run_with(names: [String; 2], options: &str) -> Option<[Finished; 2]> {
    let scratch = scratch();
    let network = Namespace::new(&scratch)?;
    scratch.write("nsswitch", "hosts: files\n");
    network.run("test ! -e /etc/nsswitch.conf || mount --bind nsswitch /etc/nsswitch.conf");
    network.run("mount -t tmpfs none /run && ip netns add a && ip netns add b");
    network.run("ip link add shared netns a type veth peer name shared netns b");
    let start = |machine: usize| {
        let host = ["a", "b"][machine];
        scratch.write(&format!("{host}.hosts"), &names[machine]);
        let (ip, last) = (format!("ip -n {host}"), machine + 1);
        network.run(&format!("{ip} link set lo up && {ip} address add {PRIVATE}/32 dev lo"));
        network.run(&format!("{ip} link set shared up && {ip} address add 198.51.100.{last}/24 dev shared"));
        let own_names = format!("mount --bind {host}.hosts /etc/hosts && exec \"$@\"");
        let inside = format!("set -- nsenter --net=/run/netns/{host} unshare --mount sh -c '{own_names}' sh \"$@\"");
        let shell = format!("export HASHFERRY_SECRET='a secret of the tests' RESOLV_MULTI=on; {inside}");
        network.start_after(&shell, &format!("{SOLVE} {options} --hosts a,b --dir disk-{host}"))
    };
    Some([0, 1].map(start).map(Running::finish))
}

fn assert_finishes(names: [String; 2]) {
    let bits = result_bits(&scratch().run(SOLVE).json());
    for finished in run_with(names, "--max-restarts 2").into_iter().flatten() {
        assert_eq!(result_bits(&finished.json()), bits);
    }
}

#[test]
fn a_hosts_own_name_may_also_have_an_address_that_no_other_reaches() {
    assert_finishes(["a", "b"].map(|host| format!("{SHARED}{PRIVATE} {host}\n")));
}

#[test]
fn every_name_may_have_the_same_private_address() {
    let both = format!("{SHARED}{PRIVATE} a\n{PRIVATE} b\n");
    assert_finishes([both.clone(), both.clone()]);
    assert_finishes([both, SHARED.into()]);
}

#[test]
fn a_name_that_puts_its_own_host_on_the_wrong_network_is_pointed_out() {
    let names = [format!("{PRIVATE} a\n198.51.100.2 b\n"), SHARED.into()];
    let Some([a, _]) = run_with(names, "--max-restarts 0") else { return };
    a.expect(75, &["its own name gives 192.0.2.1, though its route there is from 198.51.100.1"]);
}
