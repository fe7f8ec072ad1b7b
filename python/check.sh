#!/bin/sh
# Installs the package into a virtual environment under target/, then tests and lints it.
# Arguments go to pytest.
set -eu
cd "$(dirname "$0")/.."

python3 -m venv target/python/venv
PATH=$PWD/target/python/venv/bin:$PATH
# Linking as one unit would take minutes on a single core.
CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 pip install --quiet --disable-pip-version-check '.[test]'

# A test starts several ranks, so each worker gets four cores. With fewer, pytest needs no workers.
pytest --quiet --numprocesses $(($(nproc) / 4)) --maxprocesses 6 "$@"
ruff check
ruff format --check
mypy
mypy benchmarks/*.py benchmarks/cluster
(cd target/python && python -m mypy.stubtest hashferry._native)
cargo fmt --manifest-path python/Cargo.toml --check
cargo clippy --quiet --manifest-path python/Cargo.toml --all-targets -- -D warnings
