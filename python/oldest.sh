#!/bin/sh
# Tests the wheel that scripts/wheel.sh has left in dist/, beside the oldest Python and packages that it allows.
#
# It needs micromamba, with which it installs that Python from conda-forge under target/.
set -eu
cd "$(dirname "$0")/.."

version=$(sed -n 's/^requires-python = ">=\(.*\)"/\1/p' pyproject.toml)
prefix=$PWD/target/python/oldest
[ -x "$prefix/bin/python" ] || micromamba create --quiet --yes --prefix "$prefix" --channel conda-forge "python=$version" pip
# Each lower bound of the package and of its extras, as an exact version.
oldest=$(grep -E '^(dependencies|openfermion|qiskit) = ' pyproject.toml | grep -oE '[a-z0-9-]+[>~]=[0-9.]+' | sed 's/[>~]=/==/')

PATH=$prefix/bin:$PATH
pip uninstall --quiet --yes hashferry 2>/dev/null
# shellcheck disable=SC2086 # No requirement has a space.
pip install --quiet --disable-pip-version-check --no-compile --only-binary :all: dist/hashferry-*.whl $oldest \
    mpi4py pytest pytest-timeout pytest-xdist qiskit-aer
cd python/tests
pytest --quiet --numprocesses 6 -k 'not monoprop' test_ranks.py test_resuming.py test_rounds.py test_readme.py \
    test_estimator.py test_fermions.py test_noise.py test_openqasm.py test_qiskit.py test_qiskit_input.py
