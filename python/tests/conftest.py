import os
from collections.abc import Generator

import pytest

# Every rank would otherwise start a thread for each core when it imports numpy.
os.environ["OPENBLAS_NUM_THREADS"] = "1"
# monoprop's threads spin while they wait for each other, which takes minutes on a busy machine.
os.environ["monoprop_NUM_THREADS"] = "1"  # noqa: SIM112

Report = pytest.TestReport | pytest.CollectReport


def is_known_issue(test: pytest.Item) -> bool:
    """Its mark must be strict, so that CI fails once the issue is gone. A race may pass, but must name its error."""
    mark = test.get_closest_marker("xfail")
    options = mark.kwargs if mark else {}
    reason = options.get("reason", "")
    if options.get("strict"):
        return reason.startswith("a known issue")
    return reason.startswith("a known race") and "raises" in options


def judge_skip(report: Report) -> Report:
    """In CI a skip fails. Elsewhere it joins the list that scripts/test.sh shows at its end."""
    if report.skipped:
        reason = report.longrepr[2] if isinstance(report.longrepr, tuple) else "it is expected to fail"
        if os.environ.get("CI") == "true":
            report.outcome, report.longrepr = "failed", f"CI may not leave this out. {reason}"
            # pytest does not count a failure that was expected.
            vars(report).pop("wasxfail", None)
        elif path := os.environ.get("HASHFERRY_LEFT_OUT"):
            with open(path, "a") as listed:
                print(f"SKIPPED in {report.nodeid}: {reason.removeprefix('Skipped: ')}", file=listed)
    return report


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item: pytest.Item) -> Generator[None, Report, Report]:
    report = yield
    return report if hasattr(report, "wasxfail") and is_known_issue(item) else judge_skip(report)


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_make_collect_report() -> Generator[None, Report, Report]:
    return judge_skip((yield))
