#!/bin/sh
# Installs the package, and all that its tests need, into a virtual environment under target/.
set -eu
cd "$(dirname "$0")/.."

# Whoever needs the environment can wait for this lock.
mkdir -p target/python
exec 9>target/python/install.lock
flock 9

python3 -m venv target/python/venv
PATH=$PWD/target/python/venv/bin:$PATH
# With the examples, each dependency has the features that it has in the Rust tests, so this is their build.
cargo build --quiet --locked --workspace --bin hashferry --examples
# Linking as one unit would take minutes on a single core.
CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 pip install --quiet --disable-pip-version-check --no-compile \
    --config-settings "executable=${CARGO_TARGET_DIR:-target}/debug/hashferry" '.[test]'
