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
from maturin import get_requires_for_build_editable as get_requires_for_build_editable
from maturin import get_requires_for_build_wheel as get_requires_for_build_wheel

Settings = Mapping[str, Any] | None

# Installers copy a wheel's scripts to the environment's bin folder.
SCRIPTS = Path("target/python/data/scripts")
# And these to the folder that holds the package.
STARTUP = SCRIPTS.with_name("platlib")


def build_executable() -> str:
    command = ["cargo", "build", "--release", "--package=hashferry-cli", "--message-format=json-render-diagnostics"]
    messages = subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout.splitlines()
    (executable,) = filter(None, (json.loads(message).get("executable") for message in messages))
    return str(executable)


def stage_data(config_settings: Settings) -> None:
    """The setting `executable` names one that is already built."""
    executable = (config_settings or {}).get("executable") or build_executable()
    # Whatever an earlier build has left there would go into the wheel too.
    shutil.rmtree(SCRIPTS.parent, ignore_errors=True)
    SCRIPTS.mkdir(parents=True)
    shutil.copy(executable, SCRIPTS / "hashferry")
    shutil.copytree("python/startup", STARTUP, ignore=shutil.ignore_patterns("__pycache__"))


def build_wheel(wheel_directory: str, config_settings: Settings = None, metadata_directory: str | None = None) -> str:
    stage_data(config_settings)
    return maturin.build_wheel(wheel_directory, config_settings, metadata_directory)


def build_editable(
    wheel_directory: str, config_settings: Settings = None, metadata_directory: str | None = None
) -> str:
    stage_data(config_settings)
    # Maturin has a file of that name too, which points to the sources. The tracer knows ours by its end.
    (STARTUP / "hashferry.pth").rename(STARTUP / "start-hashferry.pth")
    return maturin.build_editable(wheel_directory, config_settings, metadata_directory)


def prepare_metadata_for_build_wheel(metadata_directory: str, config_settings: Settings = None) -> str:
    """Without this, pip compiles everything before it looks at the dependencies, and says only "Preparing metadata"."""
    SCRIPTS.mkdir(parents=True, exist_ok=True)
    return maturin.prepare_metadata_for_build_wheel(metadata_directory, config_settings)


prepare_metadata_for_build_editable = prepare_metadata_for_build_wheel
