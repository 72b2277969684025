"""Ordinary AdamW does not stall a study: sites blur a tensor with few values, if the charter says so."""

import itertools
import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import wardround
from alliance import SMALLEST_STUDY, command
from cluster import TIMEOUT_S
from scripted import error

# A head with two classes gives the LayerNorm's bias one direction, so Adam moves all its elements alike.
ADAMW = """
import sys, torch, wardround
torch.manual_seed(0)
net = torch.nn.Sequential(torch.nn.LayerNorm(768), torch.nn.Linear(768, 2))
shift, direction = torch.randn(2, 768)
if sys.argv[1] == "first":
    sys.exit(wardround.save_model(net.state_dict(), "first.safetensors"))
torch.manual_seed(1 + int(sys.argv[1]))
labels = (torch.rand(200 + 70 * int(sys.argv[1])) < 0.3).long()
inputs = torch.randn(len(labels), 768) + shift + 0.3 * labels[:, None] * direction
loss = lambda rows: torch.nn.functional.cross_entropy(net(inputs[rows]), labels[rows])
for task in wardround.connect(samples=len(labels)):
    net.load_state_dict(task.state_dict())
    task.evaluate(labels, net(inputs).softmax(1)[:, 1].detach(), loss=loss(...).item())
    optimizer = torch.optim.AdamW(net.parameters(), 2e-5)
    for _ in range(5):
        optimizer.zero_grad()
        loss(torch.randint(len(labels), (16,))).backward()
        optimizer.step()
    task.submit(net.state_dict())
"""
SIGNS = 'new["w"] += 1e-3 * np.sign(draw(len(new["w"]), site))'
SAMPLES = [230, 310, 470, 690]


@pytest.fixture(autouse=True)
def desk(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("OMP_NUM_THREADS", "1")


def try_adamw(without: str = "") -> subprocess.CompletedProcess:
    """Runs it in the study that `init` writes, less one line."""
    subprocess.run(command("init"), check=True)
    Path("study.toml").write_text(Path("study.toml").read_text().replace(without, ""))
    Path("train.py").write_text(ADAMW)
    subprocess.run([sys.executable, "train.py", "first"], check=True)
    dev = command(f"dev -- {sys.executable} train.py {{site}}")
    return subprocess.run(dev, capture_output=True, text=True, timeout=TIMEOUT_S)


def test_adamw_on_a_layer_norm_learns_in_the_study_that_init_writes():
    dev = try_adamw()
    assert dev.returncode == 0 and "withdrawing" not in dev.stderr, dev.stderr
    assert "in `0.bias`, which this site blurs" in Path("trial/site-0.log").read_text()
    assert " blurred)" in dev.stdout
    losses = [json.loads(row)["loss"] for row in Path("trial/example.history.jsonl").read_text().splitlines()]
    # Without blurring, the loss falls from 0.735 to 0.621.
    assert len(losses) == 20 and losses[-1] < 0.88 * losses[0]


def test_without_that_setting_dev_stops_at_once_with_the_tensor_and_the_remedy():
    dev = try_adamw(without='blur = ["*"]')
    assert dev.returncode == 1 and 'blur = ["0.bias"]' in dev.stderr.splitlines()[-1], dev.stderr


def simulate(lines: str, **keys) -> wardround.Result:
    start = "import sys, numpy as np, wardround\nsite = int(sys.argv[1])\n"
    trainer = [sys.executable, "-c", f"{start}for task in wardround.connect(samples=9): {lines}", "{site}"]
    study = SMALLEST_STUDY | {"model": {"state": np.zeros(1000, np.float32)}, "blur": ["*"], "rounds": 1}
    return wardround.simulate(trainer, study | keys, dir="trial", quiet=True)


def test_dev_names_a_tensor_of_whole_numbers_that_cannot_be_sent():
    lines = 'task.submit({"state": np.random.default_rng(site).integers(0, 250, 1000).astype(np.float32)})'
    with pytest.raises(
        wardround.SimulationError, match=r"loses rounds.*`state` cannot be sent.*integer type"
    ):
        simulate(lines, max_abs_update=1000)


@pytest.mark.parametrize("seed", ["0", "site"])
def test_with_named_sums_equal_values_come_back_exactly_and_unequal_ones_are_blurred(seed):
    signs = f"np.random.default_rng({seed}).choice(np.float32([-0.01, 0.01]), 1000)"
    result = simulate(f'task.add(count=1); task.submit({{"state": {signs}}})', sums={"count": {"limit": 1}})
    mean = np.mean([eval(signs, {"np": np, "site": site}) for site in range(3)], axis=0, dtype=float)
    assert error(result.model["state"], mean) == (pytest.approx(0.58, abs=0.1) if seed == "site" else 0)


def test_the_attack_on_signs_reads_no_more_than_the_mean_gives_and_a_repeated_round_adds_nothing(scripted):
    # This rejects the first model that it sees, and keeps it.
    scripted.write("validate.sh", 'test -e rejected || { cp "$1" rejected; exit 1; }')
    node = "node --kit node-{0} --data data-{0} --validate"
    scripted.start_node = lambda it: scripted.start(
        f"node-{it}", [*command(node.format(it)), "sh validate.sh"]
    )
    scripted.open(SIGNS, samples=SAMPLES)
    scripted.play(2, {"w": np.zeros(20_000, np.float32)}, blur=["w"], max_samples=1000)
    assert "blurs a tensor with few values" in scripted.attempt("approve charter.json --kit s0").stdout
    first, second = scripted.step(1), scripted.step(2)

    combinations = np.array(list(itertools.product([-1, 1], repeat=len(SAMPLES))))
    means = 1e-3 * np.average(combinations, axis=1, weights=SAMPLES)
    truth = np.sign([scripted.update(1, site) for site in range(len(SAMPLES))]).T

    def shares_read(step: np.ndarray) -> np.ndarray:
        return (combinations[np.abs(step[:, None] - means).argmin(axis=1)] == truth).mean(axis=0)

    assert (shares_read(scripted.mean_update(1)) == 1).all()
    assert (shares_read(first) <= (np.sign(first)[:, None] == truth).mean(axis=0)).all()

    # Another attempt has the same noise, and another version has noise of its own.
    assert error(wardround.load_model(scripted.folder / "rejected")["w"], first) < 2e-3
    assert error(first, scripted.mean_update(1)) == pytest.approx(0.577, abs=0.03)
    assert error((first + second) / 2, scripted.mean_update(1)) == pytest.approx(0.408, abs=0.03)


def test_a_step_that_is_repeated_after_a_restore_has_the_same_blur(scripted):
    scripted.open(SIGNS, samples=SAMPLES)
    scripted.play(1, {"w": np.zeros(20_000, np.float32)}, blur=["w"], max_samples=1000)
    scripted.run(
        "study sign-restore charter.json --from-version 0 --at-version 1 --root root --out back.json"
    )
    scripted.operate("study restore back.json")
    scripted.advance(1)
    assert error(scripted.step(3), scripted.step(1)) < 2e-3


def test_a_pattern_that_matches_no_tensor_is_refused(alliance):
    alliance.write_study(blur=["*nrom*"])
    signing = alliance.attempt("study sign study.toml --root root --out charter.json")
    assert "in blur, `*nrom*` matches no tensor" in signing.stderr


def test_the_log_and_the_status_count_the_sites_that_blurred_a_first_step_of_adam(scripted):
    gradient = "(draw(1000, task.version) + draw(1000, task.version, site + 1))"
    scripted.open(f'new["w"] += 1e-3 * (np.sign if site < 2 - 2 * task.version else np.array)({gradient})')
    scripted.play(1, blur=["*"])
    assert "2 sites blurred" in " ".join(scripted.attempt("status --kit operator").stdout.split())
    scripted.advance(1)
    assert [line.get("blurred_sites") for line in scripted.audit("saved")] == [2, None]
    encoding = scripted.status()["encoding"]
    assert (encoding["blurred_sites"], encoding["blurred_versions"]) == (0, 1)


def test_a_study_goes_on_with_needed_sites_whose_signs_are_at_the_limit(scripted):
    """Blurring takes half of their values beyond the limit, and their norm too. Neither may be cut."""
    scripted.open('new["w"] += 0.99 * np.sign(draw(120_000, 0))')
    scripted.play(1, {"w": np.zeros(120_000, np.float32)}, blur=["*"])
    assert not scripted.audit("withdrew") and scripted.audit("saved")[0]["blurred_sites"] == 3
    ratios = scripted.step(1) / scripted.mean_update(1)
    assert ratios.mean() == pytest.approx(1, abs=0.005) and ratios.std() == pytest.approx(1 / 3, abs=0.01)
