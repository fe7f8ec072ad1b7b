"""Prints the CPU seconds for sending and receiving one GB over loopback, from a shared file, in each of three ways."""

import mmap
import os
import socket
import time

SO_ZEROCOPY, MSG_ZEROCOPY = 60, 0x4000000


def seconds(way: str, frame_bytes: int) -> float:
    file = os.memfd_create("box")
    os.write(file, b"x" * frame_bytes)
    box, inbox = mmap.mmap(file, frame_bytes), bytearray(frame_bytes)
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.create_connection(listener.getsockname()) as near:
        far, _ = listener.accept()
        near.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        near.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
        near.setsockopt(socket.SOL_SOCKET, SO_ZEROCOPY, 1)
        start = time.process_time()
        for count in range(10**9 // frame_bytes):
            if way == "sendfile":
                os.sendfile(near.fileno(), file, 0, frame_bytes)
            else:
                near.send(box, MSG_ZEROCOPY if way == "MSG_ZEROCOPY" else 0)
            far.recv_into(inbox, frame_bytes, socket.MSG_WAITALL)
            if way == "MSG_ZEROCOPY" and count % 64 == 63:
                near.recvmsg(0, 100, socket.MSG_ERRQUEUE)
        return time.process_time() - start


for kib in (16, 48, 128):
    for way in ("send", "MSG_ZEROCOPY", "sendfile"):
        print(f"{kib} KiB, {way}:", *sorted(f"{seconds(way, kib << 10):.3f}" for _ in range(3)))
