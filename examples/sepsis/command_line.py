"""The arguments that all the experiments take."""

import argparse
from pathlib import Path


def experiment(description: str | None, results: str) -> argparse.ArgumentParser:
    """A parser for the records, the number of sites, and the folder that gets the logs and `results`."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("data", type=Path, help="a folder of .psv files")
    parser.add_argument("out", type=Path, help=f"a new folder for the logs, {results}")
    parser.add_argument("--sites", type=int, default=100)
    return parser
