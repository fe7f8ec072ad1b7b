#!/bin/sh
# Installs the last commit in each way that users do, away from the checkout, and runs the main job at a small size.
set -eu
root=$(cd "$(dirname "$0")/.." && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
trap 'exit 1' INT TERM
cd "$work"
git clone --quiet "$root" source
export CARGO_TARGET_DIR="$work/build"

echo "installing from a git URL"
cargo install --quiet --locked --git "file://$root" hashferry-cli --root from-git

echo "installing from the packaged crates"
cargo package --quiet --locked --workspace --no-verify --manifest-path source/Cargo.toml
mkdir crates .cargo
echo '[patch.crates-io]' >.cargo/config.toml
for archive in build/package/*.crate; do
    tar -xzf "$archive" -C crates
    crate=$(basename "$archive" .crate)
    # The packages name each other by version, as they would on a registry.
    echo "${crate%-*}.path = 'crates/$crate'" >>.cargo/config.toml
done
cargo install --quiet --path crates/hashferry-cli-* --root from-crates
rm -r .cargo

echo "installing from the wheel"
python3 -m venv from-wheel
from-wheel/bin/pip --quiet --disable-pip-version-check wheel --no-deps ./source
from-wheel/bin/pip --quiet --disable-pip-version-check install hashferry-*.whl

# Nothing that was installed may lean on the files that it was built from.
rm -rf source crates build
from-wheel/bin/python - "$root/crates/cli/tests/end_to_end/known_answers.json" <<'PYTHON'
import json, subprocess, sys
import hashferry, numpy

known = json.load(open(sys.argv[1]))["ising-200k"]

def check(name, terms, value, gradient, **_errors):
    first = known["evaluations"][0]
    assert terms == known["terms"] and abs(value - first["value"]) < 1e-12, (name, terms, value)
    assert numpy.allclose(gradient, first["gradient"], rtol=0, atol=1e-10), (name, gradient)
    print(f"{name}: ising-200k has {terms} terms and the value {value}, as it should")

for way in "from-git", "from-crates", "from-wheel":
    job = subprocess.check_output([f"{way}/bin/hashferry", "example", "ising-200k"])
    result = json.loads(subprocess.check_output([f"{way}/bin/hashferry", "solve", "-", "-n", "4", "--json"], input=job))
    check(way, result["terms"], **result["evaluations"][0])
with hashferry.PauliJob(json.loads(job), 4) as driver:
    check("from-wheel, in Python", driver.terms, *driver(driver.parameters))
PYTHON
