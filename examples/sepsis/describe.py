"""One hospital's part in a study that trains nothing: it describes each measure in its records."""

import numpy as np

import physionet
import wardround
from records import stays_from_command_line


def main() -> None:
    stays, _ = stays_from_command_line(__doc__)
    hours = np.concatenate(list(stays))
    columns = physionet.symmetric(hours[:, : len(physionet.MEASURES)]).T
    for task in wardround.connect(samples=len(hours)):
        task.report(dict(zip(physionet.MEASURES, columns, strict=True)))
        task.submit()


if __name__ == "__main__":
    main()
