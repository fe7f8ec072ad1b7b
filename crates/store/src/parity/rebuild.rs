//! How the ranks of a lost machine are made again from the covers of the others.
//!
//! Each of those has one chunk to give for each chunk that is lost: its parity, or a chunk of its own that went into another's.
//! They stand in a chain, and each passes on the XOR of its own with what it gets. So no link carries more than the ranks themselves.

use std::io::{self, Read, Write};
use std::sync::Arc;

use hashferry_control::{Edit, wire};
use serde::{Deserialize, Serialize};

use super::reader::{Reader, checksum};
use super::{Cover, Manifest, Set, Summary, column_name, extents, manifest_name, xor};
use crate::cut_writer::CutWriter;
use crate::data_file::read_all;
use crate::inventory::Inventory;
use crate::live::Store;
use crate::mutation::Mutation;
use crate::record::Commit;
use crate::save::number_beside;
use crate::shipment::{Kind, without_point};

/// Asks for some ranks of one machine, at the save that has been surveyed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rebuild {
    pub set: Set,
    pub ranks: Vec<u32>,
    /// The machines that have the other covers. The first is asked, and asks the next.
    pub helpers: Vec<u16>,
}

/// What goes down the chain before a rank's bytes: the save that its manifest is of, and its streams.
type Heading = (Option<Commit>, Vec<Summary>);

impl Cover {
    fn heading(&self, (place, position): (usize, usize)) -> io::Result<Heading> {
        let bytes = read_all(extents(Some(&self.parity), &manifest_name(position)))?;
        Ok(match wire::receive::<Manifest>(&bytes[..]) {
            Ok(Manifest { save, streams }) => (Some(save), streams.into_iter().nth(place).unwrap_or_default()),
            Err(_) => Heading::default(),
        })
    }
}

impl Inventory {
    /// This machine's link of the chain. `from` is the rest of it, unless this is the last helper.
    pub fn help(&self, rebuild: &Rebuild, mut from: Option<impl Read>, to: &mut impl Write) -> io::Result<()> {
        let (set, lacking) = (&rebuild.set, || io::Error::other("it has no parity of those ranks"));
        let is_asked = |cover: &&Cover| Some(cover.name.save.new) == self.save && cover.name.set == *set;
        let cover = self.covers.iter().rfind(is_asked).ok_or_else(lacking)?;
        let (place, mut chunk) = (cover.name.place, vec![0; set.chunk_bytes as usize]);
        let (mut own, mut parity) = (Reader::default(), Reader::default());
        for &rank in &rebuild.ranks {
            let (lost, position) = set.find(rank).filter(|(lost, _)| *lost != place).ok_or_else(lacking)?;
            let heading = from.as_mut().map_or_else(|| cover.heading((lost, position)), wire::receive)?;
            to.write_all(&wire::encode(&heading))?;
            for Summary { stream, bytes, .. } in heading.1 {
                own.open(extents(cover.own(position), &stream).to_vec());
                parity.open(extents(Some(&cover.parity), &column_name(position, &stream)).to_vec());
                for row in 0..bytes.div_ceil(set.row_bytes()) {
                    for keeper in set.keepers(lost) {
                        let chunk = &mut chunk[..set.chunk_length(set.chunk_start(row, [lost, keeper]), bytes)];
                        chunk.fill(0);
                        from.iter_mut().try_for_each(|from| from.read_exact(chunk))?;
                        let (reader, start) = match keeper == place {
                            true => (&mut parity, row * u64::from(set.chunk_bytes)),
                            false => (&mut own, set.chunk_start(row, [place, keeper])),
                        };
                        let mut rest = &mut *chunk;
                        reader.read(start, rest.len(), |piece| {
                            xor(rest.split_off_mut(..piece.len()).unwrap_or_default(), piece);
                            Ok(())
                        })?;
                        to.write_all(chunk)?;
                    }
                }
            }
        }
        to.flush()
    }
}

impl Store {
    /// Adds the ranks that come down the chain. Returns whether each stream has the checksum that its own machine gave it at this
    /// very save. No rank is taken that has not.
    pub fn rebuild(self: &Arc<Self>, rebuild: &Rebuild, from: &mut impl Read) -> io::Result<bool> {
        let Some((old, save)) = self.started_from.zip(self.save.as_ref()) else { return Ok(false) };
        let (mut buffer, mut are_whole) = (Vec::new(), true);
        for &rank in &rebuild.ranks {
            let (at, summaries): Heading = wire::receive(&mut *from)?;
            let edit = |it: &Summary| Edit { stream: it.stream.clone(), keep: 0..0, append_bytes: it.bytes };
            let (number, cut) = (number_beside(old, rank), without_point(summaries.iter().map(edit).collect()));
            let writer = CutWriter::of_kind(Kind::Whole, self.clone(), number, cut);
            let streams = writer.fill_from(from, &mut buffer)?.into_streams();
            are_whole &= at == Some(save.at);
            for it in &summaries {
                are_whole &= checksum(extents(Some(&streams), &it.stream), &mut buffer)? == it.checksum;
            }
            are_whole |= Mutation::TrustParity.is_active();
            // The rest is still read, so that no helper takes this for a broken link.
            if are_whole {
                self.state().origin.insert(number, streams);
            }
        }
        Ok(are_whole)
    }
}
