"""Reads the metrics of a job's hosts while faults hit them."""

import contextlib
import http.client
import json
import re
import subprocess
import time
from random import Random
from typing import Any

from trial import Trial

SAMPLE = re.compile(r"^(hashferry_\w+(?:\{.*\})?) (\S+)$", re.MULTILINE)


def scrape(host: int) -> dict[str, float]:
    """From the host's own address, which no cut silences. It is empty if the host has no page."""
    address = f"127.0.0.{host + 1}"
    call = http.client.HTTPConnection(address, 9464, 8, (address, 0))
    with contextlib.closing(call), contextlib.suppress(OSError, http.client.HTTPException):
        call.request("GET", "/metrics")
        return {name: float(figure) for name, figure in SAMPLE.findall(call.getresponse().read().decode())}
    return {}


def oddities(page: dict[str, float], processes: int) -> list[str]:
    """Figures that are out of range, or at odds with the job or with each other."""

    def total(name: str) -> float:
        return sum(figure for sample, figure in page.items() if sample.split("{")[0] == f"hashferry_{name}")

    hosts = {found[0] for name in page if "host_state" in name and (found := re.search(r'machine="\d+"', name))}
    rules = {
        "phase": total("phase") == 1,
        "host_state": total("host_state") == len(hosts),
        "processes": total("processes") in (0, processes),
        "host_ranks": total("host_ranks") <= processes,
        "ranks_with_one_copy": total("ranks_with_one_copy") <= processes,
    }
    odd = [name for name, figure in page.items() if not 0 <= figure <= (1 if "_ratio" in name else 1e15)]
    return odd + [f"{name} is {total(name)}" for name, holds in rules.items() if not holds]


def ask_status(trial: Trial, host: int) -> dict[str, Any]:
    words = f"status --json --hosts {trial.name_of(host)} --port 22000 --secret-file secret"
    done = subprocess.run([trial.new, *words.split()], cwd=trial.folder, capture_output=True)
    return dict(json.loads(done.stdout or "{}"))


def keep_scraping(trial: Trial, draw: Random) -> None:
    """A commit that a page or `status --hosts` shows binds the job like one in the log."""
    while not trial.is_over:
        time.sleep(0.3)
        if not (launchers := list(trial.launchers.values())):
            continue
        launcher = draw.choice(launchers)
        if (page := scrape(launcher.host)) and launcher.process.poll() is None:
            line = f"[metrics] committed round {page.get('hashferry_committed_round', 0):.0f}"
            trial.record.add("page", host=launcher.host, line=line, odd=oddities(page, launcher.processes()))
        if draw.random() < 0.3 and (status := ask_status(trial, launcher.host)) and launcher.process.poll() is None:
            line = f"[status] committed round {status['committed_round'] or 0}"
            trial.record.add("page", host=launcher.host, line=line, odd=[])


def seems_present(trial: Trial, host: int) -> list[int]:
    """The others whose pages do not show that this host is away."""
    state = re.compile(rf'host_state\{{(?=.*"{trial.name_of(host)}")(?!.*"present")')
    pages = {other: scrape(other) for other in trial.hosts if other != host}
    return [other for other, page in pages.items() if not any(page[name] for name in page if state.search(name))]
