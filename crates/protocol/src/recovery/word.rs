//! The user's word, where the folders cannot show that no others have gone on without them.
//!
//! Without most of the votes, `--take-over` and `--accept-loss` count only with the *token* that a refusal has printed. It
//! names the folders that are here and their newest record. So it is of no use to the other folders, nor once an attempt has
//! gone on by it.

use hashferry_control::wire;

use crate::Config;
use crate::census::{Census, Folder, Worth};
use crate::message::Report;
use crate::mutation::Mutation;

/// In the simulation, it stands for a user who gives whichever token the job would ask for.
#[cfg(test)]
pub const TOKEN_AS_ASKED: &str = "as asked";

pub struct Token(String);

impl Token {
    pub fn of(config: &Config, census: &Census<'_>) -> Self {
        // A local folder keeps its host when the list is reordered, and a shared one its number.
        let name = |folder: &Folder<'_>| match config.shared_storage {
            true => ("", Some(folder.machine())),
            false => (config.host(folder.reader), folder.seat.inherited),
        };
        let kept = census.folders.iter().filter(|(_, worth)| *worth != Worth::Blank);
        let mut folders = Vec::from_iter(kept.map(|(folder, worth)| (name(folder), *worth == Worth::Copy)));
        folders.sort_unstable();
        let digest = blake3::hash(&wire::encode(&(census.record, folders)));
        Self(digest.to_hex()[..8].into())
    }

    pub fn is_given(&self, config: &Config) -> bool {
        config.token.as_ref() == Some(&self.0) || is_as_asked(config) || Mutation::SkipToken.is_active()
    }

    /// How to give it with `--take-over`. Ranks that another launcher has started have no command line of ours.
    pub fn to_take_over(&self, config: &Config) -> String {
        match config.placed {
            Some(_) => format!("set {}={} for every rank", hashferry_control::env::TAKE_OVER, self.0),
            None => format!("give --take-over={} on every host", self.0),
        }
    }

    /// The same as an option's name.
    pub fn to_accept_loss(&self, config: &Config) -> String {
        match config.placed {
            Some(_) => format!("the setting accept_loss and {}={}", hashferry_control::env::TAKE_OVER, self.0),
            None => format!("--accept-loss={}", self.0),
        }
    }
}

/// The launch without `--take-over` and `--accept-loss`, if their token is not for these folders and their record.
pub fn without_spent_word(config: &Config, reports: &[&Report]) -> Option<Config> {
    let is_for_these = || Census::take(config, reports).is_some_and(|it| Token::of(config, &it).is_given(config));
    let is_spent =
        (config.take_over || config.accept_loss) && config.token.is_some() && !is_as_asked(config) && !is_for_these();
    is_spent.then(|| Config { take_over: false, accept_loss: false, ..config.clone() })
}

#[cfg(test)]
fn is_as_asked(config: &Config) -> bool {
    config.token.as_deref() == Some(TOKEN_AS_ASKED)
}

#[cfg(not(test))]
const fn is_as_asked(_: &Config) -> bool {
    false
}
