"""The failures that a known issue or a documented limit explains. Each still fails the check."""

#: For an episode and a rule, the page in `journal/bugs`, or else the place in the documents.
CAUSES = {
    ("gone-and-a-power-loss", "progress.goes_on"): "power-loss-with-one-gone",
    ("power-and-a-lost-disk", "progress.goes_on"): "power-loss-with-one-gone",
    ("two-disks-lost", "progress.commands_succeed"): "empty-folder-beside-old-disk",
    ("false-words", "counted.healthy_site"): "honest-neighbour-benched",
    ("slow-proof", "counted.healthy_site"): "honest-neighbour-benched",
    ("broken-validation", "counted.healthy_site"): "benching, in spec/scheduling.md",
}


def causes(episode: str, broken: list[str]) -> list[str]:
    """There are none unless every broken rule has one."""
    known = {rule: cause for (name, rule), cause in CAUSES.items() if name == episode}
    known["restore.withdraws_nothing"] = "every-copy-lost"
    return sorted({known[rule] for rule in broken}) if set(broken) <= set(known) else []
