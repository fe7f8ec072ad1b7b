#!/bin/sh
# Installs the package with install.sh, unless the first argument is --installed, and tests it. Other arguments go to pytest.
set -eu
cd "$(dirname "$0")/.."

if [ "${1:-}" = --installed ]; then shift; else python/install.sh; fi
PATH=$PWD/target/python/venv/bin:$PATH
# Only the modules that the tests import are compiled, and each only once.
unset PYTHONDONTWRITEBYTECODE

# A test starts several ranks, so each worker gets three cores. It also waits, so even two cores can use two workers.
workers=$(($(nproc) / 3))
pytest --quiet --numprocesses $((workers < 2 ? 2 : workers)) --maxprocesses 10 --dist worksteal "$@"
