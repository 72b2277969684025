"""Runs an unchanged script for NVIDIA FLARE's Client API as a site's trainer."""

import argparse

from . import run


def main() -> None:
    parser = argparse.ArgumentParser("python -m wardround.flare", description=__doc__)
    parser.add_argument("--samples", type=int, required=True, help="this site's weight in the average")
    parser.add_argument("--records", type=int, help="how many records its metrics cover (default: --samples)")
    parser.add_argument(
        "--site-name",
        help="what flare.get_site_name() returns (default: the kit's name; site-1, site-2, ... in a trial)",
    )
    parser.add_argument(
        "--params",
        choices=("pytorch", "numpy", "keras"),
        help="the form of the received tensors (default: keras if they have names such as dense_nvf_0, "
        "or else pytorch if the script has imported it)",
    )
    parser.add_argument(
        "--loss",
        metavar="NAME",
        help="the metric that is the loss of the received model (default: val_loss or eval_loss)",
    )
    launch = parser.add_mutually_exclusive_group()
    launch.add_argument(
        "--launch-once",
        action="store_const",
        const=True,
        help="keep the script running between rounds, with its schedules and its optimizer, as FLARE does",
    )
    launch.add_argument(
        "--launch-each-round",
        action="store_const",
        const=False,
        dest="launch_once",
        help="start the script in each round, even though its schedules and counters then begin anew",
    )
    parser.add_argument(
        "--restartable",
        action="store_true",
        help="with --launch-once: declare that the script's state follows from the round's number or may "
        "begin anew, so that it goes on after a restart and when the study goes back",
    )
    parser.add_argument("script")
    parser.add_argument("arguments", nargs=argparse.REMAINDER, help="passed to the script")
    run(**vars(parser.parse_args()))


if __name__ == "__main__":
    main()
