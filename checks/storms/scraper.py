"""Reads the metrics of a job's hosts while faults hit them."""

import contextlib
import http.client
import re
import time
from random import Random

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


def keep_scraping(trial: Trial, draw: Random) -> None:
    """A commit that a page shows binds the job like one in the log."""
    while not trial.is_over:
        time.sleep(0.3)
        if not (launchers := list(trial.launchers.values())):
            continue
        launcher = draw.choice(launchers)
        if (page := scrape(launcher.host)) and launcher.process.poll() is None:
            line = f"[metrics] committed round {page.get('hashferry_committed_round', 0):.0f}"
            odd = [name for name, figure in page.items() if not 0 <= figure <= (1 if "_ratio" in name else 1e15)]
            trial.record.add("page", host=launcher.host, line=line, odd=odd)


def seems_present(trial: Trial, host: int) -> list[int]:
    """The others whose pages do not show that this host is away."""
    state = re.compile(rf'host_state\{{(?=.*"{trial.name_of(host)}")(?!.*"present")')
    pages = {other: scrape(other) for other in trial.hosts if other != host}
    return [other for other, page in pages.items() if not any(page[name] for name in page if state.search(name))]
