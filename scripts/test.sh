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
cores=$(nproc) MANY_CORES=16
# Many tests wait for a timeout, so two at a time would leave two cores idle.
export RUST_TEST_THREADS="${RUST_TEST_THREADS:-$((cores < 4 ? 4 : cores))}"

# Runs `cargo test` with the other arguments, and then with each long test's name after the prefix that is the first.
with_long_tests() {
    prefix=$1
    shift
    # shellcheck disable=SC2046 # No name has a space.
    cargo test --workspace --locked --no-fail-fast "$@" -- --exact $(sed -n "s/^[a-z]/$prefix&/p" scripts/long-tests.txt)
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

HASHFERRY_LEFT_OUT=$(mktemp) log=$(mktemp)
export HASHFERRY_LEFT_OUT
trap 'rm -f "$HASHFERRY_LEFT_OUT" "$log"' EXIT

rust_tests() {
    with_long_tests --skip= ${missing:+--exclude hashferry-c} "$@"
}

whole_jobs() {
    rust_tests --test '*'
}

unit_tests() {
    [ "$cores" -lt $MANY_CORES ] || RUST_TEST_THREADS=$(((RUST_TEST_THREADS + 3) / 4))
    rust_tests --lib --bins && rust_tests --doc
}

python_package() {
    nice python/install.sh
}

python_tests() {
    python/check.sh --installed ${missing:+-k 'not mpirun'}
}

# Runs two functions, at once if there are cores for that. The second's output follows the first's.
both() {
    status=0
    if [ "$cores" -lt $MANY_CORES ]; then
        "$1" || status=$?
        "$2" || status=$?
    else
        "$2" >"$log" 2>&1 &
        "$1" || status=$?
        wait $! || status=$?
        cat "$log"
    fi
    return $status
}

if [ "$*" = --long ]; then
    with_long_tests '' --exclude hashferry-c --lib --test end_to_end
else
    [ -z "$missing" ] || echo "SKIPPED: $lack" >>"$HASHFERRY_LEFT_OUT"
    rust_tests --no-run
    # Whole jobs have deadlines, in Rust and in Python, so those two never run at once.
    failed=0
    both whole_jobs python_package || failed=1
    both python_tests unit_tests || failed=1
    [ $failed = 0 ] || { echo 'Some tests failed: see above.' >&2 && exit 1; }
fi

if [ -s "$HASHFERRY_LEFT_OUT" ]; then
    printf '\nThe tests passed, but these were left out. The Debian packages that they need are listed in .ci/run.\n'
    sort -u "$HASHFERRY_LEFT_OUT"
fi >&2
