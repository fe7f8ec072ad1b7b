//! How agents show that they see one and the same shared storage.
//!
//! A mount point that lacks its mount is a folder like any other, and what is committed there has no second copy. So each agent
//! leaves a random *mark* in its folder. Whoever finds the mark of a living agent has that agent's storage, which no old copy of a
//! folder can pretend. An agent starts afresh when its folder is replaced, so what it has shown holds for its life.

use serde::{Deserialize, Serialize};

/// What an agent knows of its storage.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sight {
    /// The one in its own folder.
    pub mark: u32,
    /// Agents with the same label have the same storage. Each begins with its mark, and takes the label of any whose mark it finds.
    pub label: u32,
}

/// The agent whose mark is looked for by all that have another label.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Witness {
    pub machine: u16,
    pub sight: Sight,
}
