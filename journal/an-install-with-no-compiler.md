# An install with no compiler

`pip install .` took 17 minutes, and said only "Preparing metadata". The backend lacked that hook, so pip built the whole wheel to read its dependencies. It lacked the hooks for `-e` too.

## The wheel

The command is static, so it needs nothing of the host's glibc. Only the module does, and Zig links that against 2.28. A manylinux container would do the same, but needs Docker.
Maturin does not look at the command, so the script refuses one that is not static.

An editable wheel has a `hashferry.pth` of Maturin's, which collides with ours. Ours is then `start-hashferry.pth`, which the tracer still knows by its end.

## The README's first command

It built the whole workspace, in over 6 minutes. These build only the command, from nothing, on 32 cores that others kept busy:

| profile | wall | user | `ising-10m`, user seconds | a rank and an agent of `ising-200k` at P = 32, MiB |
| --- | --: | --: | --- | --- |
| release: fat LTO, one unit | 274 s | 504 s | 16.4, 15.7, 12.9 | 2.7 and 5.8 to 6.1 |
| thin LTO, one unit | 157 s | 500 s | 16.6, 17.0, 16.7 beside 16.3, 17.4, 16.4 | 2.9 and 7.0 |
| thin LTO, 16 units | 228 s, at thrice the load | 668 s | | |
| **the same, with no order of code** | **90 s** | 547 s | 14.8, 14.9, 15.2 | 3.4 and 7.7 |

**A wrong guess** was that the serial part is all LTO. With 16 units the linker alone took 74 s, to match the 9,000 patterns that order the code against every section.

Thin LTO costs no speed, but it costs resident code, and memory comes first. So a release stays as it is, and the README's first command takes a profile of its own, `quick`.
