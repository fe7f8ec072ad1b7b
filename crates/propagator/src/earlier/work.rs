//! Drops what an earlier release has built. Only its list of layers is read, since the program's own must stay.

use hashferry_core::{Result, World, engine};
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// In an outline, which has a byte for each stage. The other bits count its gates.
pub const FLAG: u8 = 0x80;

/// Commits know it by this name.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct PlannedStage {
    _first_gate: u32,
    end_gate: u32,
    _places: [u64; 4],
    /// Its layer, unless this is 0 or all ones.
    exit: u64,
}
hashferry_core::engine::versioned_elements!(PlannedStage);

#[derive(serde::Deserialize)]
struct Origin {
    all_gates: u32,
    first_layer: u64,
}

/// All ranks must call it.
pub fn drop_work(world: &mut World) -> Result<()> {
    let mut exits = exits(world)?;
    exits.retain(|exit| ![0, u64::MAX].contains(exit));
    exits.sort_unstable();
    engine::drop_layers(world, exits.chunk_by(|a, b| a + 1 == *b).map(|run| run[0]..run[0] + run.len() as u64));
    Ok(())
}

fn exits(world: &mut World) -> Result<Vec<u64>> {
    let mut saved = world.saved();
    let Some(Origin { all_gates: mut end_gate, first_layer: mut layer }) =
        saved.optional_value("origin of planned stages")?
    else {
        return Ok(saved.array_or_empty::<PlannedStage>("planned stages")?.iter().map(|stage| stage.exit).collect());
    };
    // The last stage comes first. One that is flagged has the next layer, unless it has a row that says otherwise.
    let (outline, rows) =
        (saved.array_or_empty::<u8>("planned stages")?, saved.array::<PlannedStage>("own planned stages")?);
    let mut exits = Vec::new();
    for &mark in outline.iter() {
        if mark & FLAG != 0 {
            exits.push(rows.binary_search_by(|row| end_gate.cmp(&row.end_gate)).map_or(layer, |row| rows[row].exit));
            layer += 1;
        }
        end_gate -= u32::from(mark & !FLAG);
    }
    Ok(exits)
}
