"""Solvers that keep their own place: own_place.py NAME... With STOP in the environment, they end halfway."""

import os
import sys
from types import SimpleNamespace

import numpy as np

import hashferry


def shared_generator():
    random = np.random.default_rng(1)
    return {
        "source": [random],
        "sink": SimpleNamespace(random=random),
    }, lambda state: state["source"][0].integers(1000) - state["sink"].random.integers(1000)


def views():
    def advance(state):
        state["inner"][:] += state["grid"][:-2]
        state["mirrored"][0][0] += state["same"][3]
        return state["grid"] @ np.arange(10)

    grid = np.ones(10, int)
    return {"grid": grid, "same": grid, "inner": grid[1:-1], "mirrored": [grid[::-2]]}, advance


def records():
    def advance(state):
        state["fields"].x += 1
        state["cell"]["x"] *= 2
        state["halves"][0][2] += state["cells"]["x"].sum()
        return state["halves"][1][0]

    cells, line = np.zeros(2, [("x", int), ("v", float)]), np.zeros(4, int)
    return {
        "cells": cells,
        "fields": cells.view(np.recarray),
        "cell": cells[1],
        "halves": [line[:3], line[2:]],
    }, advance


class Settings:
    def __init__(self):
        self.known = {}

    def __getattr__(self, name):
        return getattr(self.known, name)


def unreadable():
    return {"settings": Settings()}, len


def byte_order():
    keys = np.arange(10).astype(">u8")
    return (
        {"chunks": [keys.copy()], "strided": keys[::2]},
        lambda state: (
            hashferry.mixing_hash(state["chunks"][0]).sum() + hashferry.mixing_hash(state["strided"].copy()).sum()
        ),
    )


def order_of_a_set():
    waiting = set(range(5000))
    for key in range(5000):
        if key % 101:
            waiting.discard(key)
    return {"waiting": waiting}, lambda state: state["waiting"].pop()


def masked():
    def advance(state):
        state["field"] *= 2
        state["edge"][len(state["results"])] = True
        return state["inside"].sum()

    field, edge = np.ones(8, int), np.zeros(8, bool)
    return {"field": field, "edge": edge, "inside": np.ma.masked_array(field, edge)}, advance


def history():
    def advance(state):
        state["history"].resize((len(state["history"]) + 1000, 2), refcheck=False)
        return state["history"].size

    return {"history": np.zeros((0, 2))}, advance


with hashferry.join("own place") as world:
    solvers = [globals()[name]() for name in sys.argv[1:]]
    first = {"results": []} | {name: value for names, _ in solvers for name, value in names.items()}
    state = {name: world.restore(name, value) for name, value in reversed(first.items())}
    for name in os.environ.get("INHERITED", "").split():
        state[name] = world.restore(name, None, old_rank=0)
    while len(state["results"]) < 6:
        state["results"].append([int(advance(state)) for _, advance in solvers])
        world.commit(state)
        if len(state["results"]) == 3 and "STOP" in os.environ:
            raise RuntimeError("stopped as asked")
    if world.rank == 0:
        world.publish(str(state["results"]))
