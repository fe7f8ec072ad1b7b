//! One module for each command.

mod ask;
mod drain;
mod estimate;
mod example;
mod init;
mod plan;
mod points;
mod reference;
mod run;
mod solve;
mod status;
mod test_resume;

pub use ask::ask;
pub use drain::drain;
pub use example::example;
pub use init::init;
pub use plan::plan;
pub use reference::reference;
pub use run::run;
pub use solve::solve;
pub use status::status;
pub use test_resume::test_resume;
