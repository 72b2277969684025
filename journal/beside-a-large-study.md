# A small study beside a large one

`bench/beside.py` plays `scenarios/beside_a_large_one.toml`. It has not been run on a quiet machine yet.
