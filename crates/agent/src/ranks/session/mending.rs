//! Asks a rank that still waits at its cut for the streams which the only copy has lost.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use hashferry_control::{Edit, ToRank};
use hashferry_store::{ANNEX, CutWriter, Kind, Shipment, Store};

use super::Session;
use crate::ranks::shared::News;

#[derive(Default)]
pub struct Mending {
    checks_next_cut: bool,
    /// The rank waits to hear that its cut is whole.
    is_checking: bool,
    /// The streams that it has been asked for.
    asked: Vec<String>,
}

impl Mending {
    pub fn check_next_cut(&mut self) {
        self.checks_next_cut = true;
    }

    /// Whether the rank's next message is a mend.
    pub fn is_due(&self) -> bool {
        !self.asked.is_empty()
    }

    /// Call before a shipment is added to the store.
    pub fn note(&mut self, store: &Store, shipment: &Shipment) -> io::Result<()> {
        if shipment.kind == Kind::Mend {
            self.asked.clear();
        } else if std::mem::take(&mut self.checks_next_cut) {
            self.is_checking = true;
            store.begin_check(shipment.cut.safe_point)?;
        }
        Ok(())
    }
}

impl Session {
    pub(super) fn ask_for_lost_streams(&mut self) {
        let (Some(local_rank), Some(terms), None) = (self.local_rank, &self.terms, &self.cut) else { return };
        let awaits_commit = self.uncommitted.back().is_some_and(|(_, is_awaited, _)| *is_awaited);
        if self.mending.is_due() || !(awaits_commit || self.mending.is_checking) {
            return;
        }
        self.mending.asked = terms.store.lost_streams(self.shared.ranks[local_rank]);
        if self.mending.is_due() {
            self.say(&ToRank::Lost(self.mending.asked.clone()));
        } else if std::mem::take(&mut self.mending.is_checking) {
            terms.store.end_check();
            if terms.store.held_votes() > 0 {
                self.shared.tell(0, News::CutsAreReady);
            }
            self.say(&ToRank::Lost(Vec::new()));
        }
    }

    pub(super) fn begin_mend(&mut self, rank: u32, mut edits: Vec<Edit>, store: Arc<Store>) -> io::Result<()> {
        let asked = &self.mending.asked;
        let annex = if asked.iter().any(|stream| stream == ANNEX) { &self.annex[..] } else { &[] };
        if !annex.is_empty() {
            edits.insert(0, Edit { stream: ANNEX.into(), keep: 0..0, append_bytes: annex.len() as u64 });
        }
        if asked.is_empty() || asked.iter().any(|stream| edits.iter().all(|edit| edit.stream != *stream)) {
            return Err(store.lasting_loss(rank));
        }
        let mut writer = CutWriter::of_mend(store, rank, edits);
        writer.write(annex).map(|()| self.cut = Some((writer, Instant::now())))
    }
}
