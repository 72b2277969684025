"""A study whose trainers run a test's few lines, and note what they were given and what they submitted."""

import textwrap

import numpy as np

import study
import wardround
from alliance import SMALLEST_STUDY, with_counting
from cluster import wait_for
from mishaps import Mishaps

# The test's lines change `new`. They can use the number `site`, `task`, and `draw` for fixed random values.
TRAINER = """
import os, numpy as np, wardround
site = int(os.environ["SITE"][1:])
def draw(shape, *seed):
    return np.random.default_rng(seed).normal(size=shape)
for task in wardround.connect(samples={samples}[site]):
    given = {{name: array.copy() for name, array in task.weights.items()}}
    new = {{name: array.copy() for name, array in given.items()}}
{lines}
    new = {{name: np.asarray(new[name], array.dtype) for name, array in given.items()}}
    for kind, weights in [("given", given), ("new", new)]:
        wardround.save_model(weights, f"notes/{{task.study}}-{{task.version}}-{{site}}.{{kind}}")
    task.submit(new)
"""
SMALL_STEPS = 'new["w"] += 1e-3 * draw(new["w"].shape, task.version, site)'

# Aborts that say nothing against the updates. A busy machine can cause most of them.
HARMLESS = ("too_few_keys", "too_few_deals", "too_few_uploads", "too_few_confirmations", "too_few_shares")
HARMLESS += ("window_rule", "batch_lost", "shares_lost", "recalibrate")


class Scripted(Mishaps):
    def open(self, lines: str = SMALL_STEPS, samples=(100, 100, 100)) -> None:
        """Starts the nodes, and enrols a site for each sample count."""
        self.samples, self.sites = samples, [f"s{site}" for site in range(len(samples))]
        lines = textwrap.indent(textwrap.dedent(lines), "    ")
        self.write("train.py", TRAINER.format(samples=list(samples), lines=lines))
        (self.folder / "notes").mkdir()
        self.start_nodes()
        self.operate("cluster wait")
        self.enrol_sites(self.sites)

    def sign(self, first: wardround.Weights | None = None, **changes) -> bool:
        """Whether the study was signed. By default its quorum is all the sites."""
        everyone = {"invite": len(self.sites), "quorum": len(self.sites), "rounds": 1000}
        wardround.save_model(
            first or {"w": np.zeros(1000, np.float32)}, self.folder / SMALLEST_STUDY["model"]
        )
        study.write(self.folder, with_counting(SMALLEST_STUDY | everyone | changes))
        return self.attempt("study sign study.toml --root root --out charter.json").returncode == 0

    def launch(self) -> None:
        """Starts the signed study, which is paused before its first round, and the sites."""
        self.operate("study start study.toml --charter charter.json")
        self.operate("study pause")
        self.start_agents(*self.sites)
        wait_for(lambda: self.status()["sites_online"] == len(self.sites), "the sites")

    def play(self, versions: int, first: wardround.Weights | None = None, **changes) -> None:
        assert self.sign(first, **changes)
        self.launch()
        self.advance(versions)

    def saves(self, versions: int, first: wardround.Weights | None = None, **changes) -> bool:
        """Like `play`, for a study or a round that may rightly be refused."""
        if not self.sign(first, **changes):
            return False
        self.launch()
        self.allow(versions)

        def is_refused() -> bool:
            reasons = [line["reason"] for line in self.audit("aborted")]
            return bool(self.audit("withdrew")) or any(reason not in HARMLESS for reason in reasons)

        wait_for(lambda: self.status()["version"] == versions or is_refused(), "the study to save or refuse")
        return self.status()["version"] == versions

    def model(self, version: int, options: str = "--kit operator") -> wardround.Weights:
        self.run(f"model get --version {version} --out got.safetensors --timeout 300s {options}")
        return wardround.load_model(self.folder / "got.safetensors")

    def step(self, version: int, options: str = "--kit operator") -> np.ndarray:
        """What that version added to the tensor `w`."""
        return self.model(version, options)["w"].astype(float) - self.model(version - 1, options)["w"]

    def noted(self, kind: str, version: int, site: int, name: str = "test") -> wardround.Weights:
        return wardround.load_model(self.folder / f"notes/{name}-{version}-{site}.{kind}")

    def update(self, version: int, site: int, name: str = "test") -> np.ndarray:
        """The site's true update of the tensor `w`, for the making of that version."""
        given, new = (self.noted(kind, version - 1, site, name)["w"] for kind in ("given", "new"))
        return new.astype(float) - given

    def mean_update(self, version: int) -> np.ndarray:
        return np.average([self.update(version, site) for site in range(len(self.sites))], 0, self.samples)


def error(found: np.ndarray, truth: np.ndarray) -> float:
    return float(np.linalg.norm(found - truth) / np.linalg.norm(truth))


def cosine(one: np.ndarray, other: np.ndarray) -> float:
    return float(one @ other / np.linalg.norm(one) / np.linalg.norm(other))
