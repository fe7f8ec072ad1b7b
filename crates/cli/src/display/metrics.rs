//! A running job in the text format of OpenMetrics. `docs/watching.md` lists the same families.

use std::fmt::{Display, Write};

use hashferry_agent::Answers;

use super::Seen;
use super::live::{HOST_STATES, Host, Live, PHASES};

/// Writes one family after another.
#[derive(Default)]
struct Text {
    text: String,
    /// That of the samples which follow.
    family: &'static str,
}

type Labels<'a> = &'a [(&'a str, &'a dyn Display)];

impl Text {
    fn family(&mut self, kind: &str, name: &'static str, help: &str) -> &mut Self {
        let _ = writeln!(self.text, "# TYPE hashferry_{name} {kind}\n# HELP hashferry_{name} {help}");
        self.family = name;
        self
    }

    fn sample(&mut self, suffix: &str, labels: Labels<'_>, value: impl Display) {
        let escaped = |text: String| text.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n");
        let pairs = labels.iter().map(|(name, value)| format!("{name}=\"{}\"", escaped(value.to_string())));
        let labels = if labels.is_empty() { String::new() } else { format!("{{{}}}", Vec::from_iter(pairs).join(",")) };
        let _ = writeln!(self.text, "hashferry_{}{suffix}{labels} {value}", self.family);
    }

    /// A figure that is not known has no sample.
    fn gauge(&mut self, name: &'static str, help: &str, value: Option<impl Display>) {
        self.family("gauge", name, help);
        value.into_iter().for_each(|value| self.sample("", &[], value));
    }

    fn of_host(&mut self, suffix: &str, host: &Host, more: Labels<'_>, value: impl Display) {
        let own: Labels<'_> = &[("machine", &host.machine), ("host", &host.host)];
        self.sample(suffix, &[own, more].concat(), value);
    }

    fn add_progress(&mut self, seen: &Seen, live: &Live) {
        self.family("gauge", "phase", "1 for what the job is doing.");
        PHASES.iter().for_each(|phase| self.sample("", &[("phase", phase)], u8::from(*phase == live.phase)));
        self.gauge("done_ratio", "The share of the work that is done.", live.share_done);
        self.family("gauge", "time_left_seconds", "The least and the most time that is expected to be left.");
        for (bound, seconds) in ["least", "most"].iter().zip(live.seconds_left.into_iter().flatten()) {
            self.sample("", &[("bound", bound)], seconds);
        }
        self.gauge("processes", "The number of ranks.", Some(seen.processes));
        self.gauge("terms", "The keys of all ranks.", Some(seen.terms));
        self.gauge("round", "The round that the rearmost rank is in.", Some(seen.round));
        self.gauge("committed_round", "The rounds that the last commit covers.", Some(seen.committed_round));
        self.gauge("commit_age_seconds", "Since the last commit, or the launch.", Some(live.commit_age_seconds));
        self.gauge("save_age_seconds", "The same for commits and local saves alike.", Some(live.save_age_seconds));
        self.gauge("largest_rank_bytes", "The largest resident size that a rank has shown.", Some(seen.rss_bytes));
    }

    fn add_troubles(&mut self, seen: &Seen, live: &Live) {
        self.family("counter", "restarts", "The attempts of this launch that failed.").sample(
            "_total",
            &[],
            seen.restarts,
        );
        let help = "The ranks of the last commit that fewer than two present hosts hold.";
        self.gauge("ranks_with_one_copy", help, live.ranks_with_one_copy);
        self.family("gauge", "held_up", "1 for the rank or the host that the job waits for, or is slowed by.");
        for culprit in seen.culprit.iter().filter(|culprit| seen.state == "waiting" || culprit.fault == "slow") {
            self.sample("", &[("rank", &culprit.rank), ("host", &culprit.host), ("fault", &culprit.fault)], 1);
        }
        let slowest = live.slowest_rank.as_ref();
        self.gauge("slowest_rank", "The rank that has lately waited least.", slowest.map(|it| it.rank));
        self.gauge("slowest_rank_busy_ratio", "The share of the time that it works.", slowest.map(|it| it.busy));
        self.gauge("typical_rank_busy_ratio", "The same for the median rank.", slowest.map(|it| it.typical_busy));
        self.family("gauge", "slow_rank", "1 for a rank that the others mostly wait for.");
        for slow in slowest.iter().filter(|it| it.is_slow) {
            self.sample("", &[("rank", &slow.rank), ("host", &slow.host)], 1);
        }
    }

    fn add_hosts(&mut self, hosts: &[Host]) {
        self.family("gauge", "host_state", "1 for the state that a host is in.");
        for (host, state) in hosts.iter().flat_map(|host| HOST_STATES.map(|state| (host, state))) {
            self.of_host("", host, &[("state", &state)], u8::from(state == host.state));
        }
        type Figure = fn(&Host) -> Option<u64>;
        let figures: [(_, _, Figure); 5] = [
            ("host_ranks", "The ranks that a host runs.", |host| Some(host.ranks.into())),
            ("host_memory_bytes", "What its ranks and its agent hold.", |host| host.memory_bytes),
            ("host_memory_limit_bytes", "That, and the memory that is free to them.", |host| host.memory_limit_bytes),
            ("host_disk_bytes", "What its state folder takes.", |host| host.disk_bytes),
            ("host_disk_limit_bytes", "That, and what is free on the same disk.", |host| host.disk_limit_bytes),
        ];
        for (name, help, figure) in figures {
            self.family("gauge", name, help);
            for host in hosts {
                figure(host).into_iter().for_each(|value| self.of_host("", host, &[], value));
            }
        }
        // By host, since a sum would fall when one is lost, which counts as a reset.
        self.family("histogram", "answer_seconds", "From a request's arrival at rank 0's host to its answer.");
        for (host, answers) in hosts.iter().filter_map(|host| Some((host, host.answers.as_ref()?))) {
            for (bound, count) in Answers::BOUNDS.iter().zip(answers.within) {
                self.of_host("_bucket", host, &[("le", &format_args!("{bound:?}"))], count);
            }
            self.of_host("_bucket", host, &[("le", &"+Inf")], answers.count);
            self.of_host("_count", host, &[], answers.count);
            self.of_host("_sum", host, &[], answers.time.as_secs_f64());
        }
    }
}

pub fn open_metrics(seen: &Seen) -> String {
    let mut text = Text::default();
    if let Some(live) = &seen.live {
        text.add_progress(seen, live);
        text.add_troubles(seen, live);
        text.add_hosts(&live.hosts);
    }
    text.text + "# EOF\n"
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_stays_text_in_a_label() {
        let mut text = Text { family: "up", ..Text::default() };
        text.sample("", &[("host", &"a\"} 1\n\\"), ("rank", &7)], 1);
        assert_eq!(text.text, "hashferry_up{host=\"a\\\"} 1\\n\\\\\",rank=\"7\"} 1\n");
    }
}
