//! What would probably do for a job whose count has run out of memory.

use bytesize::ByteSize;
use hashferry::Prediction;
use hashferry_control::MAX_PROCESSES;

use super::Setting;

/// The terms go about as the cut-off to minus this. Six circuits gave 0.8 to 2.
const USUAL_POWER: f64 = 1.5;

/// The part of a process's memory that does not grow with the terms.
fn floor_bytes(setting: &Setting, outgrown_bytes: u64) -> u64 {
    Prediction::floor_bytes(setting.processes).min(outgrown_bytes / 2)
}

/// What a process will need, if its terms have filled `outgrown_bytes` and were growing to `factor` times as many.
pub fn expected_bytes(setting: &Setting, outgrown_bytes: u64, factor: f64) -> u64 {
    let floor_bytes = floor_bytes(setting, outgrown_bytes);
    floor_bytes.saturating_add((factor * (outgrown_bytes - floor_bytes) as f64) as u64)
}

/// The last lines of a refusal. The count had `outgrown_bytes` for each process, and was growing to `factor` times that, or to
/// `most`.
pub fn estimated(setting: &Setting, outgrown_bytes: u64, [factor, most]: [f64; 2]) -> String {
    let (floor_bytes, need_bytes) =
        (floor_bytes(setting, outgrown_bytes) as f64, expected_bytes(setting, outgrown_bytes, factor));
    let (terms_bytes, budget) = (need_bytes as f64 - floor_bytes, need_bytes.div_ceil(ByteSize::mib(1).0));
    let largest = expected_bytes(setting, outgrown_bytes, most).div_ceil(ByteSize::mib(1).0);
    let range = if largest > budget { format!(", or up to {largest}MiB") } else { String::new() };
    let excess = terms_bytes / (setting.budget_bytes() as f64 - floor_bytes).min(outgrown_bytes as f64 - floor_bytes);
    let [larger, more] =
        if setting.is_machine_bound() { [", on machines that have as much", ", on more machines"] } else { [""; 2] };
    let processes = match (excess * f64::from(setting.processes)).ceil() as u32 {
        processes @ ..=MAX_PROCESSES => format!("about {processes}{more}"),
        _ => "probably none at this budget".into(),
    };
    let cut_off = match setting.min_coefficient.filter(|&own| own > 0.0) {
        Some(own) => format!("about {:.1e}", own * excess.powf(USUAL_POWER.recip())),
        None => "not known".into(),
    };
    format!(
        "the smallest budget that would do: about --memory {budget}MiB{range}{larger}; `plan` with as much counts it\n  \
         the smallest P that would do: {processes}\n  \
         the finest min_coefficient that would do: {cut_off}; `solve --fit` finds it"
    )
}
