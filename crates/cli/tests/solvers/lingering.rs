//! A solver that never exits after its job. With the argument `busy`, rank 1 never even reaches a safe point.

use std::time::Duration;

fn main() {
    let is_busy = std::env::args().nth(1).is_some_and(|argument| argument == "busy");
    hashferry::run("lingering", |world| {
        for step in (0u64..).take_while(|_| is_busy) {
            std::thread::sleep(Duration::from_millis(10));
            if world.rank() == 0 {
                world.safe_point(|save| _ = save.value("step", &step))?;
            }
        }
        Ok(())
    });
    eprintln!("the job is over");
    std::thread::sleep(Duration::MAX);
}
