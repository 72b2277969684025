"""`study restore` needs no further signature, and says whether the study goes on."""

from alliance import SITES
from cluster import wait_for

SIGN = "study sign-restore charter.json --root root --out back.json --from-version 1 --at-version 2"


def test_a_study_with_no_site_to_spare_goes_on_after_going_back(mishaps):
    mishaps.begin()
    mishaps.advance(2)
    mishaps.run(SIGN)
    mishaps.operate("study restore back.json")
    mishaps.advance(1)
    mishaps.verify()


def test_restore_and_resume_say_that_the_study_goes_on_only_if_it_does(mishaps):
    def steer(words: str) -> str:
        return mishaps.attempt(f"study {words} --kit operator --timeout 300s", check=True).stdout

    mishaps.begin()
    mishaps.advance(2)
    mishaps.run(SIGN)
    said = steer("restore back.json")
    assert "no round starts yet" in said and "paused" in said
    wait_for(lambda: mishaps.status()["sites_online"] == len(SITES), "the sites")
    assert steer("resume") == "The study goes on.\n"
    wait_for(lambda: mishaps.status()["version"] > 3, "the next version")
