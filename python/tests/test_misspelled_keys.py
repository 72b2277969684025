"""`study sign` refuses a safeguard that a slip would turn into a trainer's setting."""

import pytest


@pytest.mark.parametrize(
    ("key", "misspelled", "value"),
    [("privacy", "privcy", "{ epsilon = 3.0, delta = 1e-6 }"), ("readers", "raeders", '["stroke-team"]')],
    ids=["privacy", "readers"],
)
def test_a_misspelled_safeguard_below_the_settings_is_not_signed(alliance, key, misspelled, value):
    def sign_with(name: str):
        alliance.write_study()
        file = alliance.folder / "study.toml"
        lines = [line for line in file.read_text().splitlines() if not line.startswith("settings")]
        above = "\n".join(lines).partition("[settings]")[0]
        file.write_text(f"{above}\n[settings]\n{name} = {value}\n")
        return alliance.attempt(f"study sign study.toml --root root --out {name}.json")

    assert sign_with("recipe").returncode == 0
    refused = sign_with(key)
    assert refused.returncode == 1 and key in refused.stderr
    refused = sign_with(misspelled)
    assert refused.returncode == 1 and f"If you mean `{key}`" in refused.stderr
