"""A version of which every copy is damaged holds up nothing else."""

from alliance import NODES, command, free_port
from archives import FOLDERS
from cluster import TIMEOUT_S, wait_for
from mishaps import Mishaps, damage_contents, flip_a_bit


def damage_every_copy(mishaps: Mishaps, version: int) -> None:
    files = [mishaps.folder / f"data-{node}/models/{mishaps.versions()[version]}" for node in NODES]
    wait_for(lambda: all(file.exists() for file in files), "every node to have the version")
    mishaps.end(*(f"node-{node}" for node in NODES))
    for file in files:
        damage_contents(file)
    mishaps.start_nodes()
    mishaps.operate("cluster wait")


def begin_with_an_archive(mishaps: Mishaps) -> None:
    for folder in FOLDERS:
        (mishaps.folder / folder).mkdir()
    mishaps.node_options = "--archive archive --second-archive second"
    mishaps.begin()
    mishaps.advance(3)


def test_a_dead_replica_can_be_replaced_although_an_old_version_is_damaged_on_the_others(mishaps):
    mishaps.begin()
    mishaps.advance(2)
    files = [mishaps.folder / f"data-{node}/models/{mishaps.versions()[1]}" for node in NODES]
    wait_for(lambda: all(file.exists() for file in files), "every node to have version 1")
    # A node could otherwise serve it from memory.
    mishaps.end(*(f"node-{node}" for node in NODES))
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    mishaps.end("node-3")
    for file in files:
        damage_contents(file)
    url = f"https://127.0.0.1:{free_port()}"
    mishaps.run(f"alliance issue node 4 --url {url} --root root --out node-4")
    mishaps.start_node(4)
    mishaps.start("replace", command(f"cluster replace 3 4 {url} --kit operator --timeout 300s"))
    assert mishaps.processes["replace"].wait(TIMEOUT_S) == 0, mishaps.log("replace")
    kept = {file.name for file in (mishaps.folder / "data-4/models").iterdir()}
    assert {mishaps.versions()[0], mishaps.versions()[2]} <= kept
    mishaps.advance(1)


def test_a_backup_holds_all_else_although_an_old_version_is_damaged_on_every_node(mishaps):
    mishaps.begin()
    mishaps.advance(3)
    versions = mishaps.versions()
    damage_every_copy(mishaps, 1)
    # The short timeout is for the lost version. On a busy machine it may also end a run before that.
    line = "cluster backup backup --kit operator --timeout 1s"
    wait_for(
        lambda: "lacks 1 of the versions" in (run := mishaps.attempt(line)).stderr and run.returncode, line
    )
    del versions[1]
    assert {path.name for path in (mishaps.folder / "backup/models").iterdir()} == set(versions.values())
    mishaps.run("cluster restore backup --kit node-1 --data restored --skip-damaged-versions")


def test_a_study_does_not_go_back_to_a_version_that_no_node_has(mishaps):
    mishaps.begin()
    mishaps.advance(2)
    damage_every_copy(mishaps, 1)
    mishaps.run("study sign-restore charter.json --from-version 1 --at-version 2 --root root --out back.json")

    def is_refused() -> bool:
        run = mishaps.attempt("study restore back.json --kit operator --timeout 1s")
        assert run.returncode != 0
        return "no node gives version 1" in run.stderr

    wait_for(is_refused, "the reason")
    assert mishaps.status()["version"] == 2


def test_a_study_starts_although_the_last_model_of_another_is_lost(mishaps):
    mishaps.begin()
    mishaps.advance(1)
    mishaps.operate("study stop --now")
    damage_every_copy(mishaps, 1)
    mishaps.start_study(parameters=7, name="next")


def test_a_backup_is_restored_although_an_old_version_has_rotted_in_it(mishaps):
    mishaps.begin()
    mishaps.advance(2)
    versions = mishaps.versions()
    mishaps.operate("cluster backup backup")
    mishaps.lose(*NODES)
    old, newest = (mishaps.folder / f"backup/models/{versions[number]}" for number in (1, 2))
    sound = old.read_bytes()
    flip_a_bit(old)
    refused = mishaps.attempt("cluster restore backup --kit node-1 --data unasked")
    assert refused.returncode != 0 and "version 1 of test" in refused.stderr
    line = "cluster restore backup --kit node-1 --skip-damaged-versions"
    assert "version 1 of test" in mishaps.attempt(f"{line} --data data-1", check=True).stderr
    old.write_bytes(sound)
    flip_a_bit(newest)
    refused = mishaps.attempt("cluster restore backup --kit node-1 --data without-the-newest")
    assert refused.returncode != 0 and "the study's newest" in refused.stderr

    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    mishaps.waive()
    mishaps.advance_after_restore(1)
    assert mishaps.operate("model get --version 0 --out model")["hash"] == versions[0]
    assert mishaps.attempt("model get --version 1 --out model --kit operator --timeout 1s").returncode != 0


def test_archiving_names_a_version_that_no_node_has_and_goes_on_once_it_is_put_back(mishaps):
    begin_with_an_archive(mishaps)
    file = mishaps.folder / f"data-1/models/{mishaps.versions()[1]}"
    mishaps.operate("model get --version 1 --out kept")
    damage_every_copy(mishaps, 1)
    line = "cluster archive --before 3"
    wait_for(lambda: file.name in mishaps.attempt(f"{line} --kit operator --timeout 1s").stderr, "its name")
    mishaps.end("node-1")
    (mishaps.folder / "kept").rename(file)
    mishaps.start_node(1)
    mishaps.operate("cluster wait")
    assert mishaps.operate(line)["archived_before"] == 3


def test_later_versions_can_be_archived_although_an_old_one_is_damaged_on_every_node(mishaps):
    begin_with_an_archive(mishaps)
    versions = mishaps.versions()
    mishaps.operate("model get --version 1 --out kept")
    damage_every_copy(mishaps, 1)
    line = "cluster archive --before 3"
    wait_for(lambda: "--except 1" in mishaps.attempt(f"{line} --kit operator --timeout 1s").stderr, "advice")
    assert not any(listed["archived"] for listed in mishaps.operate("model list"))
    assert mishaps.operate(f"{line} --except 1")["archived_before"] == 3
    assert [listed["version"] for listed in mishaps.operate("model list") if listed["archived"]] == [0, 2]
    assert mishaps.operate("model get --version 2 --out model")["hash"] == versions[2]

    # A copy that turns up later is served again.
    mishaps.end("node-1")
    (mishaps.folder / "kept").rename(mishaps.folder / f"data-1/models/{versions[1]}")
    mishaps.start_node(1)
    mishaps.operate("cluster wait")
    assert mishaps.operate("model get --version 1 --out model")["hash"] == versions[1]


def test_no_node_deletes_a_sound_version_that_archiving_passes_over(mishaps):
    begin_with_an_archive(mishaps)
    versions = mishaps.versions()
    mishaps.operate("cluster archive --before 2 --except 1")
    mishaps.operate("cluster archive --before 3")
    for node in NODES:
        models = mishaps.folder / f"data-{node}/models"
        wait_for(
            lambda models=models: {file.name for file in models.iterdir()} == {versions[1], versions[3]},
            "the node to keep just what is not archived",
        )
    refused = mishaps.attempt("cluster archive --before 3 --except 2 --kit operator")
    assert refused.returncode != 0 and "in the archive already" in refused.stderr
    mishaps.operate("cluster backup backup")
    mishaps.run("cluster restore backup --kit node-1 --data restored")
    assert (mishaps.folder / f"restored/models/{versions[1]}").exists()
    assert [line["version"] for line in mishaps.audit("kept_on_nodes")] == [1]
    mishaps.run("audit verify backup/audit.jsonl --kit operator")


def go_back_to_an_archived_version(mishaps: Mishaps) -> None:
    """Version 4 then has the bytes of version 1."""
    begin_with_an_archive(mishaps)
    mishaps.operate("cluster archive --before 3")
    mishaps.run("study sign-restore charter.json --from-version 1 --at-version 3 --root root --out back.json")
    mishaps.operate("study restore back.json")


def test_a_study_that_has_just_gone_back_goes_on_from_the_archive_if_its_model_is_damaged(mishaps):
    go_back_to_an_archived_version(mishaps)
    damage_every_copy(mishaps, 4)
    assert mishaps.operate("model get --version 1 --out model")["hash"] == mishaps.versions()[4]
    mishaps.advance(1)


def test_the_archive_stands_in_for_a_damaged_version_that_repeats_an_archived_one(mishaps):
    go_back_to_an_archived_version(mishaps)
    mishaps.advance(1)
    versions = mishaps.versions()
    assert versions[4] == versions[1]
    damage_every_copy(mishaps, 4)
    for version in (1, 4):
        assert mishaps.operate(f"model get --version {version} --out model")["hash"] == versions[1]
    assert mishaps.operate("cluster archive --before 5")["archived_before"] == 5
