"""Trains the sepsis model across hospitals on this machine. Some drop out, and the leader is killed."""

import argparse
import shutil
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import network
import records
import score
import study
import wardround
from cluster import Cluster

HERE = Path(__file__).parent


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data", type=Path, help="a folder of .psv files (default: synthetic records)")
    parser.add_argument("--sites", type=int, default=30)
    parser.add_argument("--rounds", type=int, default=40)
    parser.add_argument("--trainer", choices=["numpy", "torch"], default="numpy")
    parser.add_argument("--size", choices=network.SIZES, default="small")
    parser.add_argument("--out", type=Path, help="where to keep the last model")
    parser.add_argument("--stay", action="store_true", help="keep the dashboard up after the study")
    arguments = parser.parse_args()
    if arguments.sites < 5:
        parser.error("a sum needs a crowd to hide in; use at least 5 sites")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    test = records.held_out(arguments.data) if arguments.data else records.synthetic_held_out()
    folder = Path(tempfile.mkdtemp(prefix="wardround-demo-"))
    print(f"Starting 3 coordinators and {arguments.sites} sites. Their logs are in {folder}.", flush=True)
    with Cluster(folder, write_study(folder, arguments), arguments.sites) as cluster:
        print(f"Dashboard: {cluster.start_dashboard()}", flush=True)
        share = ["--data", arguments.data, "--sites", arguments.sites] if arguments.data else []
        trainer = [sys.executable, HERE / f"train_{arguments.trainer}.py", *share]

        def start_site(site: int) -> None:
            cluster.start_site(site, [*trainer, "--site", site])

        for site in range(arguments.sites):
            start_site(site)
        auroc = follow(cluster, arguments.rounds, test, start_site)
        cluster.wait_for_sites()
        summarize(cluster)
        if arguments.out:
            shutil.copy(cluster.fetch(arguments.rounds), arguments.out)
        if arguments.stay:
            input("Press Enter to stop the cluster and its dashboard. ")
    shutil.rmtree(folder)
    print(f"Final AUROC {auroc:.3f}, on patients that no site trained on.")


def write_study(folder: Path, arguments: argparse.Namespace) -> Path:
    wardround.save_model(network.initial(arguments.size), folder / study.DEFAULT["model"])
    size = {
        "rounds": arguments.rounds,
        "invite": arguments.sites * 4 // 5,
        "quorum": quorum_of(arguments.sites),
    }
    pace = {"expected_training_s": 60} if arguments.size == "20m" else {}
    return study.write(folder, study.DEFAULT | size | pace)


def quorum_of(sites: int) -> int:
    """Half of the invited, since a dropout takes its team out of a round."""
    return max(sites * 2 // 5, 3)


def follow(cluster: Cluster, rounds: int, test: records.Records, start_site: Callable[[int], None]) -> float:
    """Shows the newest version, and returns the last one's AUROC.

    Some sites are away from a sixth of the study to half. The leader is dead for the middle third.
    """
    began = time.monotonic()

    def show(version: int) -> float:
        auroc = score.auroc_of(cluster.model(version), test)
        bar = "#" * round(80 * max(auroc - 0.5, 0))
        print(f"{time.monotonic() - began:6.1f} s  version {version:3}  AUROC {auroc:.3f}  {bar}", flush=True)
        return auroc

    auroc, dead, restarted, away = show(0), None, False, None
    for version in cluster.versions():
        if away is None and version >= rounds // 6:
            away = drop_out(cluster) if version < rounds // 2 else []
        elif away and version >= rounds // 2:
            print("The sites that dropped out start again.", flush=True)
            while away:
                start_site(away.pop())
        if dead is None and version >= rounds // 3:
            dead = cluster.kill_leader()
            print(f"Killed the leader, coordinator {dead}.", flush=True)
        elif not restarted and version >= 2 * rounds // 3:
            cluster.restart_replica(dead)
            restarted = True
            print(f"Restarted coordinator {dead}. The leader is {cluster.status()['leader']}.", flush=True)
        auroc = show(version)
    return auroc


def drop_out(cluster: Cluster) -> list[int]:
    """Kills up to a tenth of the sites, each in another team, if the other teams are a quorum."""
    teams, sites, killed = cluster.status()["teams"], len(cluster.sites), []
    left = sum(map(len, teams))
    print(f"The sites are counted in {len(teams)} fixed team(s), so that no absence shows one site's update.")
    for site, *mates in teams[: max(sites // 10, 1)]:
        left -= 1 + len(mates)
        if left >= quorum_of(sites):
            killed.append(int(site.removeprefix("site-")))
            cluster.kill_site(killed[-1])
            print(f"Killed {site}. Rounds go on without its mates too: {', '.join(mates)}.", flush=True)
    return killed


def summarize(cluster: Cluster) -> None:
    saved, aborted = cluster.audit("saved"), cluster.audit("aborted")
    updates = [site for version in saved for site in version["sites"]]
    print(f"Saved {len(saved)} versions from {len(updates)} masked updates of {len(set(updates))} sites.")
    for line in aborted:
        print(f"Round {line['round']} was aborted ({line['reason']}) and tried again.")


if __name__ == "__main__":
    main()
