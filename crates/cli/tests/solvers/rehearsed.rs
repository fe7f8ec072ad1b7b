//! A solver that adds up the number on its standard input, and publishes bytes that are no text. With an argument, it
//! forgets to declare the sum.

use hashferry::Variable;

fn main() -> std::process::ExitCode {
    hashferry::run("rehearsed", |world| {
        let number = std::io::read_to_string(std::io::stdin())?.trim().parse().unwrap_or(1_u8);
        let (declared, mut forgotten) = (Variable::own(world, "sum", 0_u8)?, 0);
        world.steps(3, |_, _| {
            forgotten += number;
            declared.try_write().map(|mut sum| *sum += number)
        })?;
        let sum = world.once(|_| Ok(*declared.try_read()?))?;
        world.publish(&[0xff, if std::env::args().len() > 1 { forgotten } else { sum }])
    })
}
