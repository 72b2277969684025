"""Writes the model that a study starts from."""

import argparse
from pathlib import Path

import network
import wardround


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", choices=network.SIZES, default="small")
    parser.add_argument("--out", type=Path, default=Path(__file__).with_name("first.safetensors"))
    arguments = parser.parse_args()
    weights = network.initial(arguments.size)
    wardround.save_model(weights, arguments.out)
    print(f"wrote {sum(array.size for array in weights.values()):,} parameters to {arguments.out}")


if __name__ == "__main__":
    main()
