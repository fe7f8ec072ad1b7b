"""A relay between two hosts, in the trial's own network namespace, that flips bits. It knows nothing of the framing."""

import contextlib
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from record import address

PORT, RELAY_PORT, MARK = 7431, 29431, 1


@dataclass(eq=False)
class Link:
    carried: int = 0
    replies: int = 0  # reads from the callee
    is_lasting: bool = False  # whether it outlasts attempts


# Is shown what was read from a link, and gives the number of the bit to flip, if any.
Aim = Callable[[Link, bytes], int | None]


class Wire:
    def __init__(self, ends: list[int]) -> None:
        self.ends, self.links, self.delay_s, self._lock = ends, list[Link](), 0.0, threading.Lock()
        self.aim: Aim | None = None

    def _pump(self, link: Link, source: socket.socket, target: socket.socket, is_back: bool) -> None:
        with contextlib.suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := bytearray(source.recv(1 << 20)):
                with self._lock:
                    if (aim := self.aim) and (bit := aim(link, bytes(data))) is not None:
                        data[bit // 8] ^= 1 << bit % 8
                    link.carried += len(data)
                    link.replies += is_back
                if self.delay_s:
                    time.sleep(self.delay_s)
                target.sendall(data)
        with contextlib.suppress(ValueError):
            self.links.remove(link)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_WR)

    def _relay(self, caller: socket.socket) -> None:
        """The callee sees the caller's own address."""
        with contextlib.suppress(OSError), caller, socket.socket() as callee:
            callee.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, MARK)
            callee.bind((caller.getpeername()[0], 0))
            callee.connect((caller.getsockname()[0], PORT))
            self.links.append(link := Link())
            back = threading.Thread(target=self._pump, args=(link, callee, caller, True), daemon=True)
            back.start()
            self._pump(link, caller, callee, False)
            back.join()

    def serve(self, listener: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._relay, args=(listener.accept()[0],), daemon=True).start()


@contextlib.contextmanager
def tapped(ends: list[int]) -> Iterator[Wire]:
    """Meanwhile, every new connection between these two machines passes through the wire."""
    wire, rules = Wire(ends), ""
    with contextlib.ExitStack() as stack:
        for caller, callee in (map(address, ends), map(address, reversed(ends))):
            listener = stack.enter_context(socket.create_server((callee, RELAY_PORT)))
            stack.callback(listener.shutdown, socket.SHUT_RDWR)
            threading.Thread(target=wire.serve, args=(listener,), daemon=True).start()
            calls = f"ip saddr {caller} ip daddr {callee} tcp dport {PORT} meta mark != {MARK}"
            rules += f"{calls} dnat to {callee}:{RELAY_PORT}\n"
        table = f"table ip tap {{ chain output {{ type nat hook output priority -100\n{rules} }}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
        stack.callback(subprocess.run, ["nft", "delete", "table", "ip", "tap"], check=True)
        yield wire
