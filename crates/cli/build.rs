//! Links the command statically and at a fixed address, so that one file serves every host and a rank maps little code.
//!
//! The usual way, `-C target-feature=+crt-static`, cannot be asked of one binary. It would break the workspace's macros
//! and shared libraries, and `cargo install` would not see it.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, io};

/// The shared libraries that rustc asks for. Linker scripts of the same names put archives in their place.
const SHARED: [&str; 7] = ["gcc_s", "util", "rt", "pthread", "m", "dl", "c"];

/// Before glibc 2.34, threads and the loader have archives of their own, which must come before the C library.
const ARCHIVES: [&str; 7] = ["libpthread.a", "libdl.a", "librt.a", "libm.a", "libc.a", "libgcc.a", "libgcc_eh.a"];

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-changed=build.rs");
    if env::var("CARGO_CFG_TARGET_ENV").as_deref() != Ok("gnu") {
        return Ok(());
    }
    // Red Hat's systems do not install the archives by default.
    if !ARCHIVES.into_iter().all(is_installed) {
        println!("cargo::warning=without a static C library (glibc-static), each rank takes about 1 MiB more");
        return Ok(());
    }
    let folder = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets it"));
    let script = format!("GROUP({})", ARCHIVES.map(|archive| format!("-l:{archive}")).join(" "));
    SHARED.iter().try_for_each(|library| fs::write(folder.join(format!("lib{library}.so")), &script))?;
    [&format!("-L{}", folder.display()), "-static", "-no-pie"].into_iter().for_each(link_with);
    Ok(())
}

/// The compiler prints the bare name of a file that it cannot find.
fn is_installed(archive: &str) -> bool {
    let compiler = env::var_os("RUSTC_LINKER").unwrap_or("cc".into());
    let answer = Command::new(compiler).arg(format!("-print-file-name={archive}")).output();
    answer.is_ok_and(|answer| Path::new(&*String::from_utf8_lossy(&answer.stdout)).is_absolute())
}

fn link_with(argument: &str) {
    println!("cargo::rustc-link-arg-bins={argument}");
}
