//! The share of a core that a process gets.

use rustix::process::{Pid, getpriority_process, setpriority_process};

/// Makes a process at least so much nicer than the caller. That needs no privilege, but undoing it would.
pub fn make_nicer(pid: u32, steps: i32) {
    // No id at all would mean the caller.
    let Some(pid) = Pid::from_raw(pid as i32) else { return };
    if let (Ok(own), Ok(its)) = (getpriority_process(None), getpriority_process(Some(pid))) {
        let _ = setpriority_process(Some(pid), its.max(own + steps));
    }
}

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn only_that_process_becomes_nicer_and_only_once() {
        let own = getpriority_process(None).unwrap();
        let mut child = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        [child.id(), child.id(), 0].into_iter().for_each(|pid| make_nicer(pid, 3));
        assert_eq!(getpriority_process(Some(Pid::from_child(&child))), Ok((own + 3).min(19)));
        assert_eq!(getpriority_process(None), Ok(own));
        child.wait().unwrap();
    }
}
