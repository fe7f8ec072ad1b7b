#!/bin/sh
# Checks that the command and the bindings compile with the oldest Rust that they name. No lint of a newer one can tell.
#
# It needs micromamba, with which it installs that Rust from conda-forge under target/.
set -eu
cd "$(dirname "$0")/.."

version=$(sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)
prefix=$PWD/target/rust-$version
[ -x "$prefix/bin/rustc" ] || micromamba create --quiet --yes --prefix "$prefix" --channel conda-forge "rust=$version"

export RUSTC="$prefix/bin/rustc" CARGO_TARGET_DIR="$prefix/target"
"$prefix/bin/cargo" check --quiet --locked -p hashferry-cli -p hashferry-c
"$prefix/bin/cargo" check --quiet --locked --manifest-path python/Cargo.toml
