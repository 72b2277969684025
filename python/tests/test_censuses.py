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
        scripted.operate("study stop")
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


@pytest.mark.parametrize("order", ["census, waiver", "waiver, census", "waiver, version, census"])
@pytest.mark.parametrize("waived", [["s4", "s5"], ["s1", "s2", "s4", "s5"]], ids=["narrow", "wide"])
def test_no_waiver_lets_a_census_differ_from_another_in_one_further_site(scripted, order, waived):
    scripted.open("task.add(cases=10 + site)", samples=[100] * 6)

    def start(name: str, sites: int, rounds: int, quorum: int) -> str | None:
        terms = {"name": name, "train": False, "rounds": rounds, "expected_training_s": 600, "quorum": quorum}
        terms |= {"sites": scripted.sites[:sites], "invite": sites, "sums": {"cases": {"limit": 99}}}
        study.write(scripted.folder, terms)
        scripted.run(f"study sign study.toml --root root --out {name}.json")
        return refusal(f"study start study.toml --charter {name}.json")

    def waive(*sites: str) -> str | None:
        names, file = " --site ".join(sites), f"{len(sites)}.json"
        scripted.run(f"study sign-waiver charter.json --at-version 1 --site {names} --root root --out {file}")
        return refusal(f"study allow-retry {file} --study charter")

    def refusal(command: str) -> str | None:
        done = scripted.attempt(f"{command} --kit operator --timeout 300s")
        return done.stderr if done.returncode else None

    assert start("charter", sites=6, rounds=2, quorum=3) is None
    scripted.operate("study pause --at-version 1")
    scripted.start_agents(*scripted.sites)
    scripted.wait_for_version(1)
    assert scripted.audit("saved")[0]["sites"] == scripted.sites
    if order == "census, waiver":
        assert start("half", sites=3, rounds=1, quorum=3) is None
        further = ["s0", "s3"] if "s1" in waived else ["s3"]
        assert f"add `--site {' --site '.join(further)}`" in str(waive(*waived))
        assert waive(*further, *waived) is None
        return
    assert waive(*waived) is None
    if "version" in order:
        for site in "s4", "s5":
            scripted.operate(f"roster revoke {site}")
        scripted.operate("study resume")
        scripted.wait_for_version(2)
    assert "the same named sums" in str(start("half", sites=3, rounds=1, quorum=3))
    assert start("same", sites=6, rounds=1, quorum=6) is None
