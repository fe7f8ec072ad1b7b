//! What makes two launches the very same command.

use std::env;
use std::ffi::OsString;
use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;

/// A shell or a starter gives variables that begin so another value at each launch.
const PASSING: [&str; 12] = [
    "OLDPWD=",
    "_=",
    "HASHFERRY_SECRET=",
    "SLURM",
    "SRUN_",
    "OMPI_",
    "PRTE_",
    "PMI",
    "HYDRA_",
    "HYDI_",
    "I_MPI_",
    "PALS_",
];

/// Of those, this one tells the jobs of a sweep apart.
const ARRAY_TASK: &str = "SLURM_ARRAY_TASK_ID=";

/// A digest of the arguments and the working folder. A solver of the user's may depend on its environment too.
pub fn digest(with_environment: bool, file_of_points: Option<&Metadata>) -> Option<[u8; 32]> {
    let setting = |(name, value): (OsString, OsString)| [name, value].join("=".as_ref());
    let mut settings: Vec<_> = env::vars_os().filter(|_| with_environment).map(setting).collect();
    settings.retain(|setting| {
        let starts_with = |start: &str| setting.as_encoded_bytes().starts_with(start.as_bytes());
        starts_with(ARRAY_TASK) || !PASSING.into_iter().any(starts_with)
    });
    settings.sort();
    let mut hasher = blake3::Hasher::new();
    for number in file_of_points.iter().flat_map(|file| [file.size() as i64, file.mtime(), file.mtime_nsec()]) {
        hasher.update(&number.to_le_bytes());
    }
    for word in env::args_os().skip(1).chain([env::current_dir().ok()?.into()]).chain(settings) {
        hasher.update(word.as_encoded_bytes()).update(&[0]);
    }
    Some(hasher.finalize().into())
}
