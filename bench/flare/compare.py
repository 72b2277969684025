"""Times the same rounds in wardround and in NVIDIA FLARE, in turn. Run it with `make bench-flare`.

wardround masks every update and has three replicas. FLARE has neither, and runs at each of its best settings.
"""

import argparse
import tempfile
from collections.abc import Callable
from functools import partial
from pathlib import Path
from statistics import median

from processes import Processes
from systems import Played, play_flare, play_wardround
from work import Work

Play = Callable[[Work, Processes], Played]

# Parameters, sites, timed rounds, and FLARE's fastest tunings for them.
LOADS = {
    "large": (100_000_000, 4, 3, ["streamed", "chunked"]),
    "small": (1000, 9, 30, ["inline"]),
}
LARGEST_ERROR = 1e-3


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="a release build of wardround")
    parser.add_argument("--runs", type=int, default=3, help="of each system; the median decides")
    parser.add_argument("--only", nargs="+", choices=LOADS, default=list(LOADS))
    parser.add_argument("--parameters", type=int, help="in place of the load's own")
    parser.add_argument("--skip", nargs="+", default=[], metavar="TUNING", help="leave these of FLARE's out")
    options = parser.parse_args()
    for load in options.only:
        parameters, sites, rounds, tunings = LOADS[load]
        parameters = options.parameters or parameters
        systems: dict[str, Play] = {"wardround": partial(play_wardround, options.program.resolve())}
        systems |= {
            f"FLARE, {tuning}": partial(play_flare, tuning)
            for tuning in tunings
            if tuning not in options.skip
        }
        runs: dict[str, list[dict[str, float]]] = {name: [] for name in systems}
        for _ in range(options.runs):
            for name, play in systems.items():
                runs[name].append(measure(play, parameters, sites, rounds))
        print(f"{parameters:,} parameters and {sites} sites:")
        report(runs)


def measure(play: Play, parameters: int, sites: int, timed_rounds: int) -> dict[str, float]:
    """A wrong model ends the benchmark, since its speed would mean nothing."""
    with tempfile.TemporaryDirectory() as folder:
        work = Work(parameters, sites, timed_rounds + 1, folder)
        processes = Processes(work)
        try:
            played = play(work, processes)
        finally:
            processes.kill_all()
        error = work.relative_error(played.last_model)
        if not error <= LARGEST_ERROR:
            raise SystemExit(f"the last model is off by {error:.2g} of its steps")
        memory = {f"{party}, GB": peak for party, peak in played.peak_gb.items()}
        return {"round, s": median(work.round_times_s()), **memory, "error": error}


def report(runs: dict[str, list[dict[str, float]]]) -> None:
    for name, figures in runs.items():
        columns = {key: [run[key] for run in figures] for key in figures[0]}
        spreads = [f"{key} {median(it):.3g} ({min(it):.3g} to {max(it):.3g})" for key, it in columns.items()]
        print(f"  {name:<16} {'; '.join(spreads)}")
    ours, *theirs = (median(run["round, s"] for run in figures) for figures in runs.values())
    if theirs:
        print(f"  wardround takes {ours / min(theirs):.2f} of FLARE's best time.", flush=True)


if __name__ == "__main__":
    main()
