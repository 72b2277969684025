"""Which stays a site trains on, and which are held out from all of them."""

import argparse
import hashlib
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import numpy as np

import features
import physionet
from synthetic import Hospital


@dataclass(frozen=True)
class Records:
    """A record is one hour of one stay. Its label is 1 from six hours before the onset of sepsis."""

    inputs: np.ndarray
    labels: np.ndarray

    @classmethod
    def of_stays(cls, stays: Iterable[np.ndarray]) -> "Records":
        inputs, labels = zip(*((features.of_stay(stay), stay[:, -1].copy()) for stay in stays), strict=True)
        return cls(np.concatenate(inputs), np.concatenate(labels, dtype=np.float32))

    @classmethod
    def of_files(cls, files: list[Path]) -> "Records":
        return cls.of_stays(read(files))

    def take(self, rows: np.ndarray | slice) -> "Records":
        return Records(self.inputs[rows], self.labels[rows])

    def __len__(self) -> int:
        return len(self.labels)


def from_command_line(description: str) -> tuple[Records, int]:
    """The records that a trainer's arguments name, and the number of its site."""
    stays, site = stays_from_command_line(description)
    return Records.of_stays(stays), site


def stays_from_command_line(description: str) -> tuple[Iterable[np.ndarray], int]:
    """The same, as one array of raw hours for each stay."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--data", type=Path, help="a folder of .psv files (default: synthetic records)")
    parser.add_argument("--site", type=int, default=0, help="this site's number, from 0")
    parser.add_argument("--sites", type=int, default=1, help="how many sites share the folder")
    arguments = parser.parse_args()
    if arguments.data is None:
        hospital = Hospital(arguments.site)
        return hospital.stays(hospital.size), arguments.site
    if not 0 <= arguments.site < arguments.sites:
        parser.error("--site must be less than --sites")
    return read(split(arguments.data, arguments.sites)[arguments.site]), arguments.site


def synthetic_held_out() -> Records:
    """Stays from hospitals that no study enrols."""
    return Records.of_stays(stay for number in range(20) for stay in Hospital(10**6 + number).stays(60))


def held_out(folder: Path) -> Records:
    """The tenth of a folder's patients that no site trains on."""
    return Records.of_files([path for path in files(folder) if tenth(path) == 0])


def read(files: list[Path]) -> Iterable[np.ndarray]:
    if not files:
        raise SystemExit("the folder has too few stays for this; use fewer sites, or a larger folder")
    return map(physionet.read, files)


def files(folder: Path) -> list[Path]:
    """Every stay under `folder`: subfolder by subfolder, and in a fixed random order within each."""
    found = sorted(folder.rglob("*.psv"), key=lambda path: (path.parent.name, _hash(path)))
    if not found:
        raise SystemExit(f"there are no .psv files under {folder}; name the folder that holds the stays")
    return found


def tenth(path: Path) -> int:
    """Which tenth of the patients a stay is in. No site trains on tenth 0."""
    return _hash(path) % 10


def split(folder: Path, sites: int) -> list[list[Path]]:
    """Deals out the stays unevenly. Each subfolder is a hospital system, and few sites straddle two."""
    stays = [path for path in files(folder) if tenth(path) != 0]
    sizes = np.random.default_rng(2019).lognormal(0, 0.8, sites)
    ends = np.round(sizes.cumsum() / sizes.sum() * len(stays)).astype(int)
    return [stays[start:end] for start, end in zip([0, *ends], ends, strict=False)]


def _hash(path: Path) -> int:
    return int.from_bytes(hashlib.sha256(path.stem.encode()).digest()[:8], "little")
