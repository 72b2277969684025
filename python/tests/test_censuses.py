"""The totals of several censuses do not give one site's numbers."""

import pytest

import study
from cluster import wait_for


@pytest.mark.parametrize("case", ["enrols later", "has not run", "stopped", "further sums", "regions"])
def test_no_census_starts_whose_total_could_give_one_sites_count(scripted, case):
    scripted.open("task.add(cases=10 + site)", samples=[100] * (7 if case == "regions" else 4))
    sites = scripted.sites

    def starts(name: str, named: list[str] | None, sums: tuple[str, ...] = ("cases",)) -> bool:
        terms = {"name": name, "train": False, "rounds": 1, "expected_training_s": 600}
        terms |= dict.fromkeys(["invite", "quorum"], len(named or sites))
        terms |= {"sites": named} if named else {}
        study.write(scripted.folder, terms | {"sums": {it: {"limit": 99} for it in sums}})
        (scripted.folder / "charter.json").unlink(missing_ok=True)
        scripted.run("study sign study.toml --root root --out charter.json")
        done = scripted.attempt("study start study.toml --charter charter.json --kit operator --timeout 300s")
        assert done.returncode == 0 or "the same named sums" in done.stderr
        return done.returncode == 0

    if case == "regions":
        assert starts("north", sites[:3])
        assert starts("south", sites[3:6])
        assert not starts("all", sites)
        assert starts("both", sites[:6])
        return
    assert starts("first", None)
    if case == "has not run":
        assert not starts("second", sites[:3])
        return
    if case == "stopped":
        (scripted.folder / "study.toml").rename(scripted.folder / "first.toml")
        scripted.operate("study stop --now")
        assert starts("second", sites[:3])
        amended = scripted.attempt("study amend first.toml --kit operator --timeout 300s")
        assert "the same named sums" in amended.stderr
        return
    scripted.start_agents(*sites)
    wait_for(lambda: all(map(scripted.has_exited, sites)), "the first study to end")
    if case == "enrols later":
        assert not starts("second", None)
        assert not starts("third", [*sites, "newcomer"])
    else:
        assert not starts("second", sites[:3], ("cases", "deaths"))
    assert starts("same", sites, ("cases", "deaths"))


@pytest.mark.parametrize("order", ["census, revision", "revision, census"])
def test_no_revision_lets_a_census_differ_from_another_in_one_further_site(scripted, order):
    """Beside the total of all six sites, that of five gives the count of the sixth."""
    scripted.open("task.add(cases=10 + site)", samples=[100] * 6)
    terms = {"train": False, "rounds": 2, "expected_training_s": 600, "sums": {"cases": {"limit": 99}}}

    def write(name: str, sites: int) -> None:
        study.write(
            scripted.folder,
            terms | {"name": name, "sites": scripted.sites[:sites], "invite": sites, "quorum": sites},
        )

    def refusal(command: str) -> str:
        done = scripted.attempt(f"{command} --kit operator --timeout 300s")
        return done.stderr if done.returncode else ""

    def start(name: str, sites: int) -> str:
        write(name, sites)
        scripted.run(f"study sign study.toml --root root --out {name}.json")
        return refusal(f"study start study.toml --charter {name}.json")

    def grow(options: str = "") -> str:
        write("charter", 5)
        out = f"revision-{len(options)}.json"
        scripted.run(f"study sign study.toml --revises charter.json --root root --out {out} {options}")
        return refusal(f"study revise {out}")

    assert not start("charter", 3)
    scripted.operate("study pause --at-version 1")
    scripted.start_agents(*scripted.sites[:3])
    scripted.wait_for_version(1)
    if order == "census, revision":
        assert not start("all", 6)
        assert "the same named sums" in grow()
        assert not grow("--expose s3,s4,s5")
    else:
        assert not grow()
        assert "the same named sums" in start("all", 6)
