#!/bin/sh
# Installs the package into a virtual environment under target/, and tests it. Arguments go to pytest.
set -eu
cd "$(dirname "$0")/.."

python3 -m venv target/python/venv
PATH=$PWD/target/python/venv/bin:$PATH
# With the examples, each dependency has the features that it has in the Rust tests, so this is their build.
cargo build --quiet --locked --workspace --bin hashferry --examples
# Only the modules that the tests import are compiled, and each only once.
unset PYTHONDONTWRITEBYTECODE
# Linking as one unit would take minutes on a single core.
CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 pip install --quiet --disable-pip-version-check --no-compile \
    --config-settings "executable=${CARGO_TARGET_DIR:-target}/debug/hashferry" '.[test]'

# A test starts several ranks, so each worker gets four cores. It also waits, so even two cores can use two workers.
workers=$(($(nproc) / 4))
pytest --quiet --numprocesses $((workers < 2 ? 2 : workers)) --maxprocesses 6 "$@"
