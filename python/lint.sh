#!/bin/sh
# Lints all Python, and the package's Rust. It needs the environment that install.sh makes.
set -eu
cd "$(dirname "$0")/.."
PATH=$PWD/target/python/venv/bin:$PATH

ruff check
ruff format --check
mypy
mypy benchmarks/*.py benchmarks/cluster
mypy benchmarks/own_solver
mypy checks/storms
(cd target/python && python -m mypy.stubtest hashferry._native)
cargo fmt --manifest-path python/Cargo.toml --check
cargo clippy --quiet --manifest-path python/Cargo.toml --all-targets -- -D warnings
