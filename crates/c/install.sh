#!/bin/sh
# Builds and installs the C library, its C and C++ headers, its pkg-config and CMake files, and the hashferry command.
# usage: install.sh PREFIX [CARGO_PROFILE [CARGO_BUILD_OPTION...]]
set -eu

case ${1-} in
'' | -*) echo "usage: $0 PREFIX [CARGO_PROFILE]    for example: $0 ~/.local" >&2 && exit 2 ;;
esac
prefix=$1 profile=${2-release}
shift $(($# < 2 ? 1 : 2))
here=$(cd "$(dirname "$0")" && pwd)
cargo=${CARGO-cargo}

"$cargo" build --manifest-path "$here/Cargo.toml" --profile "$profile" -p hashferry-c -p hashferry-cli "$@"
target=$("$cargo" metadata --manifest-path "$here/Cargo.toml" --format-version 1 --no-deps |
    sed 's/.*"target_directory":"\([^"]*\)".*/\1/')
built=$target/$([ "$profile" = dev ] && echo debug || echo "$profile")
version=$("$cargo" pkgid --manifest-path "$here/Cargo.toml" | sed 's/.*[#@]//')
abi=${version%.*}

install -D -m 755 "$built/hashferry" "$prefix/bin/hashferry"
install -D -m 644 -t "$prefix/include" "$here/include/hashferry.h" "$here/include/hashferry.hpp"
install -D -m 644 -t "$prefix/include/hashferry" "$here"/include/hashferry/*.hpp
install -D -m 644 "$built/libhashferry_c.a" "$prefix/lib/libhashferry.a"
install -D -m 755 "$built/libhashferry_c.so" "$prefix/lib/libhashferry.so.$abi"
ln -sf "libhashferry.so.$abi" "$prefix/lib/libhashferry.so"

# These find the prefix from their own place, so the whole tree can be moved.
fill() {
    sed "s/@VERSION@/$version/g; s/@ABI@/$abi/g" "$here/packaging/$1.in" | install -D -m 644 /dev/stdin "$prefix/lib/$2/$1"
}
fill hashferry.pc pkgconfig
fill hashferry-config.cmake cmake/hashferry
fill hashferry-config-version.cmake cmake/hashferry
echo "installed hashferry $version in $prefix"
