import os
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

import wardround
from agent import ROOT
from alliance import Alliance
from mishaps import Mishaps
from scripted import Scripted
from stored import Stored

# Many trainers share a few cores.
os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"
os.environ["PYTHONPATH"] = str(ROOT / "python")
os.environ.setdefault("WARDROUND", str(ROOT / "target/debug/wardround"))


@pytest.fixture
def model(tmp_path: Path) -> Path:
    path = tmp_path / "first.safetensors"
    wardround.save_model({"w": np.ones((2, 2), np.float32), "b": np.zeros(1, np.float32)}, path)
    return path


@pytest.fixture
def alliance(tmp_path: Path) -> Iterator[Alliance]:
    with Alliance(tmp_path) as alliance:
        yield alliance


@pytest.fixture
def stored(request, tmp_path: Path, monkeypatch) -> Iterator[Stored]:
    with Stored(getattr(request, "param", "0.3.0"), tmp_path) as alliance:
        for name, value in (alliance.clock() | {"WARDROUND_ARCHIVE": "archive"}).items():
            monkeypatch.setenv(name, value)
        yield alliance


@pytest.fixture
def mishaps(tmp_path: Path) -> Iterator[Mishaps]:
    with Mishaps(tmp_path) as mishaps:
        yield mishaps


@pytest.fixture
def scripted(tmp_path: Path) -> Iterator[Scripted]:
    with Scripted(tmp_path) as scripted:
        yield scripted


@pytest.fixture
def frameworks_python() -> str:
    """The environment that has Flower, NVIDIA FLARE and Jupyter as well as PyTorch."""
    python = ROOT / ".venv-frameworks/bin/python"
    assert python.exists(), "run `make tools`, which installs them"
    return str(python)
