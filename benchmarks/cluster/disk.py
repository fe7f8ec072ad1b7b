"""A disk that can lose power: ext4 in an image file, which is shut down without writing its log or its cache."""

import fcntl
import os
import struct
import subprocess
from contextlib import suppress
from pathlib import Path

# The image is sparse, so this is only what the machine takes for its free space.
IMAGE_BYTES = 64 << 30
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2


def file_sizes(folder: Path) -> dict[Path, int]:
    sizes = {}
    for path in folder.glob("*/*"):
        # A file may be deleted while it is looked at.
        with suppress(FileNotFoundError):
            sizes[path] = path.stat().st_size
    return sizes


def file_bytes(folder: Path) -> int:
    return sum(file_sizes(folder).values())


def dropped_bytes(before: dict[Path, int], folder: Path) -> int:
    """File by file, since a power cut also brings back those that were deleted just before it."""
    after = file_sizes(folder)
    return sum(max(0, size - after.get(path, 0)) for path, size in before.items())


class VolatileDisk:
    """Its loop device is freed when the mount namespace ends."""

    def __init__(self, mount_point: Path) -> None:
        self.mount_point, self.image = mount_point, mount_point.with_suffix(".ext4")
        with self.image.open("wb") as image:
            image.truncate(IMAGE_BYTES)
        options = "lazy_itable_init,lazy_journal_init"
        subprocess.run(["mkfs.ext4", "-q", "-T", "largefile", "-E", options, self.image], check=True)
        self.mount()

    def mount(self) -> None:
        subprocess.run(["mount", "-o", "loop,noinit_itable", self.image, self.mount_point], check=True)

    def lose_power(self) -> None:
        """From now on, nothing reaches the image."""
        root = os.open(self.mount_point, os.O_RDONLY)
        fcntl.ioctl(root, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(root)

    def regain_power(self) -> None:
        """Forgets the cache, and recovers from the log. No process may still have a file open."""
        subprocess.run(["umount", self.mount_point], check=True)
        self.mount()
