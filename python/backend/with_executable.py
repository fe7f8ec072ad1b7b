"""Maturin's build backend, with the `hashferry` executable and the files of `python/startup` added to the wheel.

Maturin packs an extension module or a binary, never both. Ranks of the bundled workloads must be the plain
executable, since an interpreter would be most of their memory.
"""

import json
import shutil
import subprocess
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import maturin
from maturin import get_requires_for_build_wheel

__all__ = ["build_wheel", "get_requires_for_build_wheel"]

# Installers copy a wheel's scripts to the environment's bin folder.
SCRIPTS = Path("target/python/data/scripts")
# And these to the folder that holds the package.
STARTUP = SCRIPTS.with_name("platlib")


def build_executable() -> str:
    command = ["cargo", "build", "--release", "--package=hashferry-cli", "--message-format=json-render-diagnostics"]
    messages = subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout.splitlines()
    (executable,) = filter(None, (json.loads(message).get("executable") for message in messages))
    return str(executable)


def build_wheel(
    wheel_directory: str, config_settings: Mapping[str, Any] | None = None, metadata_directory: str | None = None
) -> str:
    """The setting `executable` names one that is already built."""
    executable = (config_settings or {}).get("executable") or build_executable()
    # Whatever an earlier build has left there would go into the wheel too.
    shutil.rmtree(SCRIPTS.parent, ignore_errors=True)
    SCRIPTS.mkdir(parents=True)
    shutil.copy(executable, SCRIPTS)
    shutil.copytree("python/startup", STARTUP, ignore=shutil.ignore_patterns("__pycache__"))
    return maturin.build_wheel(wheel_directory, config_settings, metadata_directory)
