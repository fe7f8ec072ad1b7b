//! A network and a mount table of a test's own, in which it may cut links and fill disks without being root.

use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use crate::support::{BINARY, Running, Scratch};

/// It lasts as long as its first process, which waits for its input to end.
pub struct Namespace<'a> {
    scratch: &'a Scratch,
    holder: Child,
    /// The options by which `nsenter` gets in.
    entrance: &'static str,
}

/// `ip` and `nft` are not on an ordinary user's path.
const PATH: &str = "PATH=$PATH:/usr/sbin:/sbin";

impl<'a> Namespace<'a> {
    /// Returns `None`, and says so, where namespaces cannot be had.
    pub fn new(scratch: &'a Scratch) -> Option<Self> {
        let options = ["--map-root-user --net --mount", "--user --preserve-credentials --net --mount"];
        let (namespace, reply) = Self::hold(scratch, options, "ip link set lo up && nft add table ip cuts");
        if reply != "ready\n" {
            hashferry_testing::skip(&format!("what needs user namespaces, ip and nft ({})", reply.trim()));
        }
        (reply == "ready\n").then_some(namespace)
    }

    /// Only a mount table, which a line of shell sets up. `None` if that takes rights which the test lacks.
    pub fn as_root(scratch: &'a Scratch, set_up: &str) -> Option<Self> {
        let (namespace, reply) = Self::hold(scratch, ["--mount"; 2], set_up);
        (reply == "ready\n").then_some(namespace)
    }

    fn hold(scratch: &'a Scratch, [options, entrance]: [&'static str; 2], set_up: &str) -> (Self, String) {
        let script = format!("{PATH}; {set_up} && echo ready && exec cat");
        let mut command = scratch.program("sh");
        command.args(["-c", &format!("exec unshare {options} sh -c \"$0\" 2>&1"), &script]);
        let mut holder = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut reply = String::new();
        BufReader::new(holder.stdout.take().unwrap()).read_line(&mut reply).unwrap();
        (Self { scratch, holder, entrance }, reply)
    }

    /// A line of shell inside. The command's further arguments are its own.
    pub fn shell(&self, script: &str) -> Command {
        let mut command = self.scratch.program("nsenter");
        command.args(self.entrance.split(' ')).args(["--wd", "--target"]);
        command.arg(self.holder.id().to_string()).args(["sh", "-c", &format!("{PATH}; {script}"), "sh"]);
        command
    }

    /// Runs a line of shell inside.
    #[track_caller]
    pub fn run(&self, script: &str) {
        let output = self.shell(script).output().unwrap();
        assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    }

    /// Starts the binary inside, after a line of shell.
    pub fn start_after(&self, shell: &str, arguments: &str) -> Running {
        Running::start(self.shell(&format!("{shell}; exec \"$@\"")).arg(BINARY).args(arguments.split_whitespace()))
    }

    pub fn start(&self, arguments: &str) -> Running {
        self.start_after(":", arguments)
    }

    pub fn start_on_leash(&self, arguments: &str) -> Running {
        Running::start_on_leash(self.shell("exec \"$@\"").arg(BINARY).args(arguments.split_whitespace()))
    }

    /// A path in the scratch folder, as it is seen inside.
    pub fn path(&self, name: &str) -> PathBuf {
        format!("/proc/{}/cwd/{name}", self.holder.id()).into()
    }

    /// Loses, without a word to the sender, all that the first machine of each pair sends to the second.
    pub fn cut(&self, pairs: &[(u16, u16)]) {
        let rule = |(from, to): &(u16, u16)| format!("ip saddr 127.0.0.{} ip daddr 127.0.0.{} drop;", from + 1, to + 1);
        let rules: String = pairs.iter().map(rule).collect();
        let chain = format!("chain input {{ type filter hook input priority 0; {rules} }};");
        self.run(&format!("nft 'delete table ip cuts; table ip cuts {{ {chain} }}'"));
    }

    pub fn heal(&self) {
        self.cut(&[]);
    }
}

impl Drop for Namespace<'_> {
    fn drop(&mut self) {
        // Waiting closes its input first.
        let _ = self.holder.wait();
    }
}

/// The pairs that silence one of so many machines.
pub fn from(machine: u16, machines: u16) -> Vec<(u16, u16)> {
    (0..machines).filter(|other| *other != machine).map(|other| (machine, other)).collect()
}

pub fn reversed(pairs: &[(u16, u16)]) -> Vec<(u16, u16)> {
    pairs.iter().map(|&(from, to)| (to, from)).collect()
}

pub fn both_ways(pairs: &[(u16, u16)]) -> Vec<(u16, u16)> {
    [pairs, &reversed(pairs)].concat()
}
