#!/usr/bin/env python3
"""Fails if an optimised build has a flag that the compiler could turn into 2. See journal/a-flag-that-was-2.md.

LLVM may load a flag that is unset, as in a `None`, and guard it by a `select`. If the two lie in different blocks, its
x86 backend trusts the flag's range and drops the mask. So each function with such a load is compiled with that range
and without it, and is reported if the range costs it a mask.
"""

import collections
import ctypes
import functools
import os
import platform
import re
import shutil
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
OUT = HERE.parents[1] / "target" / "flags"
TRIPLE = b"x86_64-unknown-linux-gnu"
VALUE = r'%(?:[\w.$-]+|"[^"]*")'
FUNCTION = re.compile(r"(^define .*?^}$)", re.M | re.S)


@functools.cache
def library() -> ctypes.CDLL:
    root = subprocess.check_output(["rustc", "--print", "sysroot"], text=True).strip()
    found = ctypes.CDLL(str(max(Path(root, "lib").glob("libLLVM*.so*"), key=lambda path: path.stat().st_size)))
    for part in ("TargetInfo", "Target", "TargetMC", "AsmPrinter", "AsmParser"):
        found[f"LLVMInitializeX86{part}"]()
    return found


def llvm(name: str, *arguments: object) -> ctypes.c_void_p:
    function = library()[f"LLVM{name}"]
    function.restype = ctypes.c_void_p
    return ctypes.c_void_p(function(*arguments))


def module_of(code: bytes) -> ctypes.c_void_p:
    module, error = ctypes.c_void_p(), ctypes.c_char_p()
    copy = llvm("CreateMemoryBufferWithMemoryRangeCopy", code, ctypes.c_size_t(len(code)), b"")
    llvm("ParseIRInContext", llvm("ContextCreate"), copy, ctypes.byref(module), ctypes.byref(error))
    if not module:
        raise ValueError(error.value)
    return module


def masks(text: str) -> collections.Counter[str]:
    """How often each function's machine code cuts a register down to its lowest bit."""
    target, error, output = ctypes.c_void_p(), ctypes.c_char_p(), ctypes.c_void_p()
    llvm("GetTargetFromTriple", TRIPLE, ctypes.byref(target), ctypes.byref(error))
    # Fully optimised, and independent of its position.
    machine = llvm("CreateTargetMachine", target, TRIPLE, b"x86-64", b"", 3, 2, 0)
    module = module_of(text.encode())
    llvm("TargetMachineEmitToMemoryBuffer", machine, module, 0, ctypes.byref(error), ctypes.byref(output))
    listing = ctypes.string_at(llvm("GetBufferStart", output), llvm("GetBufferSize", output).value or 0)
    parts = re.split(r"\.type\t(.*),@function", listing.decode(errors="replace"))
    counts = (len(re.findall(r"\tand[bwlq]\t\$1,", code)) for code in parts[2::2])
    return collections.Counter(dict(zip(parts[1::2], counts, strict=True)))


def doubtful_loads(function: str) -> set[str]:
    """The lines that load a ranged value which may be unset, and on which a `select` in another block depends."""
    origins: dict[str, set[tuple[int, str]]] = collections.defaultdict(set)
    doubtful = set()
    made = [
        (block, match)
        for block, text in enumerate(function.split("\n\n"))
        for match in re.finditer(rf"^  ({VALUE}) = (load|trunc|zext|icmp|xor|and|or|phi|select) (.*)", text, re.M)
    ]
    # A block may be printed before one that it depends on.
    for block, match in 2 * made:
        name, operation, rest = match.groups()
        if operation != "load":
            operands = rest.split(",", 1)[1] if operation == "select" else rest
            origins[name].update(*(origins[operand] for operand in re.findall(VALUE, operands)))
        elif "!range" in rest and "!noundef" not in rest:
            origins[name].add((block, match[0]))
        if operation == "select":
            doubtful |= {line for home, line in origins.pop(name) if home != block}
    return doubtful


def scan(path: Path) -> list[str]:
    module = module_of(path.read_bytes())
    llvm("StripModuleDebugInfo", module)
    trusting = FUNCTION.split(ctypes.string_at(llvm("PrintModuleToString", module)).decode())
    careful = trusting.copy()
    for place in range(1, len(trusting), 2):
        loads = doubtful_loads(trusting[place])
        for line in loads:
            careful[place] = careful[place].replace(line, re.sub(r", !range !\d+", "", line))
        if not loads:
            careful[place] = trusting[place] = trusting[place].partition("\n")[0] + "\n  unreachable\n}"
    return [] if careful == trusting else list(masks("".join(careful)) - masks("".join(trusting)))


def main() -> str | None:
    if platform.machine() != "x86_64":
        return None
    shutil.rmtree(OUT, ignore_errors=True)
    subprocess.run(["rustc", "-O", "-Csave-temps", "--out-dir", OUT, HERE / "sample.rs"], check=True)
    if subprocess.run([OUT / "sample"], check=False).returncode and not any(map(scan, OUT.glob("*.rcgu.bc"))):
        return "this compiler has the fault, and the scan misses it in sample.rs"
    # Cargo's default release profile, which a solver in Rust has, and then the project's own.
    builds = []
    for name, lto, units in (("default", "false", "16"), ("own", "fat", "1")):
        settings = {"CARGO_PROFILE_RELEASE_LTO": lto, "CARGO_PROFILE_RELEASE_CODEGEN_UNITS": units}
        settings |= {"RUSTFLAGS": "-Csave-temps", "CARGO_TARGET_DIR": str(OUT / name)}
        build = ["cargo", "build", "--quiet", "--release", "--locked", "-phashferry-cli", "-phashferry-c"]
        builds.append(subprocess.Popen(build, cwd=HERE, env=os.environ | settings))
    if {build.wait() for build in builds} != {0}:
        return "a build has failed"
    paths = list(OUT.glob("*/release/deps/hashferry*.rcgu.bc"))
    with ProcessPoolExecutor() as pool:
        found = sorted({name for names in pool.map(scan, paths) for name in names})
    print(f"{len(paths)} units were scanned", *found, sep="\n")
    if found or not paths:
        return "in those functions, test for `None` in a `match` of its own before you read the flags within"
    shutil.rmtree(OUT)
    return None


if __name__ == "__main__":
    sys.exit(main())
