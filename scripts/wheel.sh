#!/bin/sh
# Builds a wheel into dist/, with the hashferry command inside. It installs with no compiler wherever glibc is 2.28 or later.
# An argument names a command that is already built. It needs Rust, Python 3 and a static C library.
set -eu
executable=${1:+$(realpath "$1")}
cd "$(dirname "$0")/.."

python3 -m venv target/python/wheel
PATH=$PWD/target/python/wheel/bin:$PATH
# Zig links the module against an older glibc than this machine's.
pip install --quiet --disable-pip-version-check 'maturin[zig]>=1.9,<2'

if [ -z "$executable" ]; then
    cargo build --release --locked --package hashferry-cli
    executable=${CARGO_TARGET_DIR:-target}/release/hashferry
fi
# Maturin checks only the module.
if readelf --program-headers "$executable" | grep -q INTERP; then
    echo "$executable needs this machine's glibc. Install the static one (libc6-dev or glibc-static), and build again." >&2
    exit 1
fi
pip wheel --disable-pip-version-check --no-deps --no-build-isolation --wheel-dir dist \
    --config-settings "executable=$executable" \
    --config-settings 'build-args=--locked --zig --compatibility manylinux_2_28' .
