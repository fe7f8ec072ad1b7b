#!/bin/sh
# Runs every test: the library, the agents, the command line, the C interface and the Python package.
#
# It needs Rust, a C compiler and Python 3, and no root. Tests that need more than this machine has are left out, and
# listed at the end. With CI=true they fail instead.
set -eu
cd "$(dirname "$0")/.."

missing=
for tool in c++ cmake pkg-config mpicc mpirun; do
    command -v $tool >/dev/null || missing="$missing $tool"
done
lack="the tests of the C interface and of MPI, which need$missing"
if [ -n "$missing" ] && [ "${CI:-}" = true ]; then
    echo "CI may not leave out $lack." >&2
    exit 1
fi

HASHFERRY_LEFT_OUT=$(mktemp)
export HASHFERRY_LEFT_OUT
trap 'rm -f "$HASHFERRY_LEFT_OUT"' EXIT

if [ -z "$missing" ]; then
    cargo test --workspace --locked
    python/check.sh
else
    echo "SKIPPED: $lack" >>"$HASHFERRY_LEFT_OUT"
    cargo test --workspace --locked --exclude hashferry-c
    python/check.sh -k 'not mpirun'
fi

if [ -s "$HASHFERRY_LEFT_OUT" ]; then
    printf '\nThe tests passed, but these were left out. The Debian packages that they need are listed in .ci/run.\n'
    sort -u "$HASHFERRY_LEFT_OUT"
fi >&2
