//! Tells a disk that hangs from one that is idle or slow: calls are under way, and none returns.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::disk::at;

/// Counts the calls on one agent's folders, from all of its threads.
#[derive(Default)]
pub struct Pulse {
    begun: AtomicU64,
    returned: AtomicU64,
}

impl Pulse {
    /// Makes a call, and puts the path into its error.
    pub(super) fn call<T>(&self, path: &Path, call: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        self.begun.fetch_add(1, Relaxed);
        let result = call();
        self.returned.fetch_add(1, Relaxed);
        result.map_err(at(path))
    }
}

pub struct PulseWatch {
    pulse: Arc<Pulse>,
    /// The calls that had returned at the last look, and since when another has been awaited.
    awaited: Option<(u64, Duration)>,
}

impl PulseWatch {
    pub fn new(pulse: Arc<Pulse>) -> Self {
        Self { pulse, awaited: None }
    }

    /// For how long every look has found the same calls under way.
    pub fn silence(&mut self, now: Duration) -> Duration {
        let returned = self.pulse.returned.load(Relaxed);
        let since = self.awaited.filter(|(before, _)| *before == returned).map_or(now, |(_, since)| since);
        self.awaited = (self.pulse.begun.load(Relaxed) > returned).then_some((returned, since));
        now - since
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_call_that_outlasts_all_others_is_a_silence() {
        let pulse = Arc::new(Pulse::default());
        let (mut watch, path) = (PulseWatch::new(pulse.clone()), Path::new("file"));
        let mut silence = |seconds| watch.silence(Duration::from_secs(seconds)).as_secs();
        assert_eq!([1, 50].map(&mut silence), [0, 0]);
        let long_call = || {
            assert_eq!([60, 70].map(&mut silence), [0, 10]);
            pulse.call(path, || Ok(()))?;
            assert_eq!([80, 85].map(&mut silence), [0, 5]);
            Ok(())
        };
        pulse.call(path, long_call).unwrap();
        assert_eq!([90, 99].map(&mut silence), [0, 0]);
    }
}
