//! A solver that publishes, commits twice more, and does not publish when it resumes. If a file named `crash` exists,
//! rank 0 deletes it and dies before the end.

fn main() -> std::process::ExitCode {
    hashferry::run("publishing", |world| {
        if !world.is_resumed() && world.inherited_size().is_none() && world.rank() == 0 {
            world.publish_as("answer", format!("the answer of {} ranks", world.size()).as_bytes())?;
        }
        world.commit(|_| {})?;
        world.commit(|_| {})?;
        if world.rank() == 0 && std::fs::remove_file("crash").is_ok() {
            std::process::exit(9);
        }
        Ok(())
    })
}
