"""`--fit` is stopped and resumed, at one P and one budget, and ends at another cut-off. The control has no stop."""

import time

from harness import CannotSetUp, main


def check(case):
    case.write("job.json", case.example("ising-10m"))
    words = ["solve", "job.json", "-n", 4, "--memory", "10MiB", "--fit", "--json", "--dir"]
    began, straight = time.monotonic(), case.run(*words, "clean").result["min_coefficient"]
    seconds = time.monotonic() - began
    for _ in range(0 if case.is_control else 20):
        launch = case.start(*words, "state")
        time.sleep(seconds / 5)
        launch.process.terminate()
        if launch.wait().status == 0:
            break
    if (last := case.run(*words, "state")).status != 0:
        raise CannotSetUp(last.tail())
    print(f"the cut-off is {last.result['min_coefficient']}, and {straight} with no stop")
    return last.result["min_coefficient"] == straight


main(check)
