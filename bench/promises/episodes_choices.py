"""Episodes in which a signed rule picks the best version and ends the training, while nodes fail."""

from dataclasses import replace
from pathlib import Path

from episodes import ADAM, back_up, episode, storm, while_the_leader_dies
from episodes_saving import keep_only, keep_validated_models
from stage import Stage
from trials import Trial

#: Version 4 seems the best, but site 0 does not evaluate it. Version 7 is better than version 6 by too little
#: to renew the patience, and version 8 only equals it. After an amendment, the last version is the best.
LOSSES = [0.9, 0.8, 0.85, 0.7, 0.1, 0.75, 0.6, 0.595, 0.595, 0.65, 0.7, 0.62, 0.63, 0.64, 0.65, 0.3]
SHOWN_LOSSES = [0.95, 0.9, 0.8, 0.82, 0.83, 0.5, 0.6, 0.55, 0.7, 0.8, 0.45, 0.6]
CHOOSING = Trial(
    "adam",
    sites=7,
    quorum=7,
    box_s=30,
    optimizer=ADAM,
    best={"metric": "loss", "patience": 3, "min_delta": 0.01},
    shown_sites=[5, 6],
    losses=LOSSES,
    shown_losses=SHOWN_LOSSES,
    unscored_version=4,
)


def strike(stage: Stage) -> None:
    if stage.draws.random() < 0.5:
        stage.cut_power(*stage.nodes)
        stage.start(*stage.nodes)
    else:
        stage.kill(leader := stage.leader())
        stage.wipe(leader)
        stage.start(leader)


def strike_each_round(stage: Stage, aborts_the_scoring: bool) -> None:
    """Returns when the study has finished. Site 1 holds each round until the nodes have recovered."""
    finishes = len(stage.lines("study_finished"))

    def has_finished() -> bool:
        return len(stage.lines("study_finished")) > finishes

    def has_ended(number: int) -> bool:
        return bool(stage.lines("saved", "scored", "aborted", round=number))

    stage.hold("adam", 1)
    while True:
        stage.settle()
        stage.until(
            "it goes on", lambda: has_finished() or not has_ended(stage.lines("invited")[-1]["round"])
        )
        if has_finished():
            break
        number = stage.lines("invited")[-1]["round"]
        if aborts_the_scoring and len(stage.lines("patience_ran_out")) > finishes:
            number, aborts_the_scoring = stage.hold_round_open("adam", 1), False
            stage.steer("adam", "abort-round", number, kind="aborted", round=number)
            stage.until("it is aborted", lambda number=number: has_ended(number))
            continue
        stage.release("adam", 1)
        kinds = (stage.draws.choice(["sealed", "opened", "saved"]), "scored")
        stage.until("its moment comes", lambda kinds=kinds, number=number: stage.lines(*kinds, round=number))
        stage.hold("adam", 1)
        strike(stage)
        stage.until("the round ends", lambda number=number: has_ended(number))
    stage.release("adam", 1)
    stage.until("the agents have ended", lambda: all(isinstance(key, int) for key in list(stage.processes)))
    stage.settle()
    stage.note_best("adam")


def choose(stage: Stage, trial: Trial) -> None:
    Path("validated").mkdir()
    stage.begin(3, [trial], before_start=stage.use_disk_images)
    try:
        keep_only(stage, "adam", last=2, every=100, keep=1)
        strike_each_round(stage, aborts_the_scoring=True)
        Path("amended.toml").write_text(trial.text(learning_rate=0.02))
        logs = {"kind": "amended", "study": "adam"}
        while_the_leader_dies(stage, lambda: stage.operate("study", "amend", "amended.toml", logs=logs))
        stage.start_sites(*range(trial.sites))
        strike_each_round(stage, aborts_the_scoring=False)
    finally:
        keep_validated_models(stage)


@episode
def best_version(stage: Stage) -> None:
    """Patience runs out twice, while old versions are deleted and every round loses power or its leader."""
    choose(stage, CHOOSING)


@episode
def best_at_one_hospital(stage: Stage) -> None:
    """The same by a shown site's own figure, with a model of many chunks."""
    choose(stage, replace(CHOOSING, best=CHOOSING.best | {"site": "s6"}, values=400_000))


@episode
def features_together(stage: Stage) -> None:
    """Clipping, a schedule, Nesterov momentum, a best version and a keep rule meet backups and going back."""
    schedule = {"schedule": "cosine", "warmup_rounds": 2, "decay_rounds": 20, "final_factor": 0.2}
    optimizer = {"name": "FedAvgM", "momentum": 0.5, "nesterov": True, **schedule}
    # Version 4 is the best until the study goes back over it.
    losses, best = [0.9, 0.8, 0.7, 0.75, 0.3, 0.65], {"metric": "loss", "patience": 1000}
    Path("validated").mkdir()
    stage.begin(3, [Trial("mixed", 6, 5, box_s=30, optimizer=optimizer, outlier=2, best=best, losses=losses)])
    try:
        keep_only(stage, "mixed", last=2, every=100, keep=2)
        for _ in range(2):
            storm(stage, 1)
            back_up(stage, "backup")
        newest = stage.pause("mixed")
        stage.note_best("mixed")
        numbers = ["--from-version", 2, "--at-version", newest]
        stage.offline("study", "sign-restore", "mixed.json", *numbers, "--out", "back.json")
        stage.steer("mixed", "restore", "back.json", kind="restored")
        stage.note_best("mixed")
        stage.steer("mixed", "resume", kind="resumed")
        storm(stage, 2)
        while_the_leader_dies(stage, lambda: back_up(stage, "backup"))
        stage.pause("mixed")
        stage.settle()
        stage.note_best("mixed")
    finally:
        keep_validated_models(stage)
