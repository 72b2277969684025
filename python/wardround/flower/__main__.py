"""Runs the ClientApp of a Flower app as a site's trainer. The app's files need no change."""

from __future__ import annotations

import argparse
import pkgutil
import re
import sys
from pathlib import Path

from . import run


def main() -> None:
    parser = argparse.ArgumentParser("python -m wardround.flower", description=__doc__)
    parser.add_argument(
        "app", nargs="?", default=".", help="the folder with the app's pyproject.toml, or MODULE:NAME"
    )
    parser.add_argument("--samples", type=int, required=True, help="this site's weight in the average")
    parser.add_argument(
        "--node-config",
        action="append",
        metavar="PAIRS",
        help="context.node_config, written as for Flower: 'partition-id=0 num-partitions=10'",
    )
    parser.add_argument("--no-evaluate", action="store_true", help="do not evaluate before training")
    parser.add_argument(
        "--loss", metavar="NAME", help="the evaluation's loss (default: eval_loss, loss or val_loss)"
    )
    parser.add_argument(
        "--state", choices=("keep", "forget"), help="what becomes of context.state after each round"
    )
    parser.add_argument(
        "--state-folder",
        metavar="DIR",
        help="where `--state keep` stores it (default: ~/.local/state/wardround-flower)",
    )
    parser.add_argument(
        "--any-count", action="store_true", help="weigh by --samples even if training returns another count"
    )
    arguments = parser.parse_args()
    if re.search(r"=\{sites?}", " ".join(arguments.node_config or [])):
        parser.error("only `wardround dev` fills in {site} and {sites}; write numbers in --node-config")

    from flwr.common.config import get_project_config, parse_config_args

    reference, run_config = arguments.app, {}
    if ":" not in reference:
        folder = Path(arguments.app).resolve()
        if not (folder / "pyproject.toml").is_file():
            parser.error(f"{folder} has no pyproject.toml; name the app's folder, or give MODULE:NAME")
        app = get_project_config(folder)["tool"]["flwr"]["app"]
        reference, run_config = app["components"]["clientapp"], app.get("config", {})
        sys.path.insert(0, str(folder))
    run(
        pkgutil.resolve_name(reference),
        samples=arguments.samples,
        node_config=parse_config_args(arguments.node_config),
        run_config=run_config,
        evaluate=not arguments.no_evaluate,
        loss=arguments.loss,
        state=arguments.state,
        state_folder=arguments.state_folder,
        any_count=arguments.any_count,
    )


if __name__ == "__main__":
    main()
