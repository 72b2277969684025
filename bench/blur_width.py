"""Works out how much of a site's signs the best attack reads from a sum, for each width of the blur.

    python bench/blur_width.py

Each site multiplies its signs by factors within the width of 1. The attacker is one of the sites, and takes
its own part off. `journal/blurring.md` has the results.
"""

import numpy as np
from numpy.typing import NDArray

Array = NDArray[np.float64]
WIDTHS = [0.1, 0.25, 0.5, 0.75, 0.9, 1.0]
POINTS = 1 << 16


def read_shares(weights: Array, width: float) -> tuple[float, float]:
    """How many of the first site's signs the best attack gets, and how many the sign of the sum does."""
    places = np.fft.fftfreq(POINTS) * 5 * weights.sum()

    def spectrum(weight: float, is_positive: bool = False) -> NDArray[np.complex128]:
        density = np.abs((places if is_positive else np.abs(places)) - weight) <= width * weight
        return np.fft.rfft(density / density.sum())

    others = np.prod([spectrum(weight) for weight in weights[1:]], 0)
    if_up = np.fft.irfft(spectrum(weights[0], is_positive=True) * others)
    if_down = np.roll(if_up[::-1], 1)
    return np.maximum(if_up, if_down).sum() / 2, if_up[places > 0].sum() + if_up[0] / 2


def worst_excess(alliances: list[Array], width: float) -> float:
    """The most that the best attack gains over the sum's own sign, against any of the four heaviest sites."""
    gains = []
    for weights in alliances:
        for attacker, target in (0, 1), (0, 2), (1, 0), (1, 2), (2, 1), (0, min(3, len(weights) - 1)):
            order = [target, *(it for it in range(len(weights)) if it not in (attacker, target))]
            best, plain = read_shares(weights[order], width)
            gains.append(best - plain)
    return max(gains)


def main() -> None:
    rng = np.random.default_rng(0)
    print("| Sites |", " | ".join(map(str, WIDTHS)), "|")
    cases = {
        f"{sites}": [np.sort(rng.lognormal(0, 0.8, sites))[::-1] for _ in range(10)]
        for sites in (3, 5, 12, 30)
    }
    cases["30, of which three are large"] = [np.array([3000, 2000, 1500] + [40.0] * 27)]
    for name, alliances in cases.items():
        print(f"| {name} |", " | ".join(f"{100 * worst_excess(alliances, it):.1f}" for it in WIDTHS), "|")


if __name__ == "__main__":
    main()
