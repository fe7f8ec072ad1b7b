"""Changes one element of an appended array between commits, crashes, and restores it, and a name it never saved."""

import os

import numpy as np

import hashferry

with hashferry.join("restoring") as world:
    values = world.restore("values", np.zeros(1 << 18))
    if not world.is_resumed:
        world.commit(append={"values": values})
        values[len(values) // 2 + 70] = 1.5
        world.commit(append={"values": values})
        os._exit(9)
    print(values.sum(), world.restore("nope", "absent", optional=True), flush=True)
    world.restore("valeus", values)
