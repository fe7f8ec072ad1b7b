//! Links the command statically and at a fixed address, so that one file serves every host and a rank maps little code.
//!
//! The usual way, `-C target-feature=+crt-static`, cannot be asked of one binary. It would break the workspace's macros
//! and shared libraries, and `cargo install` would not see it.
//!
//! It also has the linker put together the functions that a rank runs in each phase. Scattered, most take a page each.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, io};

/// The shared libraries that rustc asks for. Linker scripts of the same names put archives in their place.
const SHARED: [&str; 7] = ["gcc_s", "util", "rt", "pthread", "m", "dl", "c"];

/// Before glibc 2.34, threads and the loader have archives of their own, which must come before the C library.
const ARCHIVES: [&str; 7] = ["libpthread.a", "libdl.a", "librt.a", "libm.a", "libc.a", "libgcc.a", "libgcc_eh.a"];

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-check-cfg=cfg(ordered_code)");
    if env::var("CARGO_CFG_TARGET_ENV").as_deref() != Ok("gnu") {
        return Ok(());
    }
    let folder = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets it"));
    // Ordering takes the linker over a minute there. Cargo shows a profile's name only in its folder.
    if !folder.ancestors().nth(3).is_some_and(|profile| profile.ends_with("quick")) {
        order_code(&folder)?;
    }
    // Red Hat's systems do not install the archives by default.
    if !ARCHIVES.into_iter().all(is_installed) {
        println!("cargo::warning=without a static C library (glibc-static), each rank takes about 1 MiB more");
        return Ok(());
    }
    let script = format!("GROUP({})", ARCHIVES.map(|archive| format!("-l:{archive}")).join(" "));
    SHARED.iter().try_for_each(|library| fs::write(folder.join(format!("lib{library}.so")), &script))?;
    [&format!("-L{}", folder.display()), "-static", "-no-pie"].into_iter().for_each(link_with);
    avoid_huge_pages(&folder)
}

/// A file that was written or read in large blocks can lie in huge pages. The kernel maps such a page whole, before the
/// program can object, if its address is aligned as its offset is. So the program starts 64 KiB past such an address.
fn avoid_huge_pages(folder: &Path) -> io::Result<()> {
    // LLD has the first name, and GNU ld the second.
    for argument in ["-Wl,--image-base=0x410000", "-Wl,-Ttext-segment=0x410000"] {
        if can_link_with(argument, folder)? {
            link_with(argument);
            break;
        }
    }
    Ok(())
}

/// `scripts/order-code.py` writes the list. A name that the program no longer has does no harm.
fn order_code(folder: &Path) -> io::Result<()> {
    let (mut code, mut tables) = (String::new(), String::new());
    for name in include_str!("code-order.txt").lines().filter(|line| !line.starts_with('#')) {
        if name.ends_with(".o") {
            code += &format!("*{name}(.text .text.*)\n");
            tables += &format!("*{name}(.rodata)\n");
        } else {
            code += &format!("*(.text.{name} .text.unlikely.{name})\n");
            tables += &format!("*(.rodata.{name} .rodata.unlikely.{name})\n");
        }
    }
    let section = |name, parts| format!("SECTIONS {{ {name}.ranks : {{\n{parts}}} }} INSERT BEFORE {name};\n");
    let script = folder.join("order.ld");
    fs::write(&script, section(".text", code) + &section(".rodata", tables))?;
    let argument = format!("-T{}", script.display());
    // LLD and GNU ld can add to their own layout. Gold and mold cannot.
    if can_link_with(&argument, folder)? {
        link_with(&argument);
        if is_built_as_traced(folder)? {
            println!("cargo::rustc-cfg=ordered_code");
        }
    } else {
        println!("cargo::warning=this linker cannot order code, so each rank takes about 0.5 MiB more");
    }
    Ok(())
}

/// Only then may `plan` count on the order. Other profiles inline otherwise, and another mangling matches no name.
fn is_built_as_traced(folder: &Path) -> io::Result<bool> {
    let settings = ["LTO", "CODEGEN_UNITS", "OPT_LEVEL"];
    let overrides = ["RELEASE", "DEV"].map(|profile| settings.map(|name| format!("CARGO_PROFILE_{profile}_{name}")));
    overrides.iter().flatten().for_each(|name| println!("cargo::rerun-if-env-changed={name}"));
    // A packaged crate has lost the workspace's profiles.
    let has_own_profile =
        overrides.iter().flatten().all(|name| env::var_os(name).is_none()) && !Path::new("Cargo.toml.orig").exists();
    let (sample, name) = (fs::read(folder.join("empty"))?, b"_ZN5empty4main17h");
    Ok(has_own_profile && sample.windows(name.len()).any(|bytes| bytes == name))
}

fn can_link_with(argument: &str, folder: &Path) -> io::Result<bool> {
    fs::write(folder.join("empty.rs"), "fn main() {}")?;
    let setting = |name| env::var(name).unwrap_or_default();
    let mut compiler = Command::new(setting("RUSTC"));
    compiler.current_dir(folder).args(["empty.rs", "--target", &setting("TARGET"), &format!("-Clink-arg={argument}")]);
    compiler.args(setting("CARGO_ENCODED_RUSTFLAGS").split_terminator('\x1f'));
    compiler.args(env::var("RUSTC_LINKER").map(|linker| format!("-Clinker={linker}")));
    Ok(compiler.output()?.status.success())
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
