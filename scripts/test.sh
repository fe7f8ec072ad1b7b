#!/bin/sh
# Tests the library, the agents, the command line, the C interface and the Python package.
# With --long, it runs instead the long tests that it otherwise passes over, which long-tests.txt lists.
#
# It needs Rust, a C compiler and Python 3, and no root. Tests that need more than this machine has are left out, and
# listed at the end. With CI=true they fail instead.
set -eu
cd "$(dirname "$0")/.."

case $* in
'' | --long) ;;
*) echo "usage: $0 [--long]" >&2 && exit 2 ;;
esac

# Line tables take a fifth of the build's time. A failure names its line without them.
export CARGO_PROFILE_DEV_DEBUG="${CARGO_PROFILE_DEV_DEBUG:-false}"
# Many tests wait for a timeout, so two at a time would leave two cores idle.
export RUST_TEST_THREADS="${RUST_TEST_THREADS:-$(($(nproc) < 4 ? 4 : $(nproc)))}"

# Runs `cargo test` with the other arguments, and then with each long test's name after the prefix that is the first.
with_long_tests() {
    prefix=$1
    shift
    # shellcheck disable=SC2046 # No name has a space.
    cargo test --workspace --locked "$@" -- --exact $(sed -n "s/^[a-z]/$prefix&/p" scripts/long-tests.txt)
}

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

if [ "$*" = --long ]; then
    with_long_tests '' --exclude hashferry-c --lib --test end_to_end
elif [ -z "$missing" ]; then
    with_long_tests --skip=
    python/check.sh
else
    echo "SKIPPED: $lack" >>"$HASHFERRY_LEFT_OUT"
    with_long_tests --skip= --exclude hashferry-c
    python/check.sh -k 'not mpirun'
fi

if [ -s "$HASHFERRY_LEFT_OUT" ]; then
    printf '\nThe tests passed, but these were left out. The Debian packages that they need are listed in .ci/run.\n'
    sort -u "$HASHFERRY_LEFT_OUT"
fi >&2
