"""`study amend` refuses a file that changes a signed term, since the amendment would not carry the change."""

SIGNED = {
    "rounds": 5,
    "sites": ["a", "b", "c"],
    "accepted_risks": ["same_model"],
    "metrics": {"septic": "sum"},
    "amendable": {"settings.training_s": [0, 5]},
}
CHANGES = [
    ("metrics", {"septic": "mean"}),
    ("metrics", {}),
    ("exact_metrics", True),
    ("sites", ["a", "b", "d"]),
    ("readers", ["rita"]),
    ("accepted_risks", []),
    ("accepted_risks", ["same_model", "few_values"]),
    ("amendable", {"settings.training_s": [0, 6]}),
    ("max_rounds", 6),
    ("least_training_s", 0),
    ("max_wait_s", 60),
    ("max_deadline_boxes", 2),
    ("colluders", 2),
    ("trainable", ["w"]),
    ("max_samples", 7),
    ("precision", 0.1),
]
AMEND = "study amend study.toml --kit operator --timeout 300s"


def test_a_change_to_a_signed_term_is_refused_by_name(alliance):
    alliance.start_nodes()
    alliance.start_study(100, **SIGNED)
    for key, value in CHANGES:
        alliance.write_study(100, **SIGNED | {key: value})
        assert key in alliance.attempt(AMEND).stderr.partition("not as the root signed it")[2], value
    alliance.write_study(101, **SIGNED)
    assert "in model;" in alliance.attempt(AMEND).stderr
    assert not alliance.audit("amended")

    # The defaults of `max_rounds` and `exact_metrics` follow from `rounds` only at the signing.
    alliance.write_study(100, **SIGNED | {"rounds": 1})
    (alliance.folder / "first.safetensors").unlink()
    alliance.attempt(AMEND, check=True)
    assert len(alliance.audit("amended")) == 1


def test_a_run_of_a_series_is_amended_but_their_number_is_not(alliance):
    alliance.start_nodes()
    alliance.write_study(**SIGNED, runs=2)
    alliance.run("study sign study.toml --root root --out charter.json")
    alliance.operate("study start study.toml --charter charter.json --run 2")
    alliance.write_study(**SIGNED | {"rounds": 4}, runs=2)
    alliance.attempt(f"{AMEND} --run 2", check=True)
    alliance.write_study(**SIGNED, runs=3)
    assert "in runs;" in alliance.attempt(f"{AMEND} --run 2").stderr
