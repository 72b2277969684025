//! Whoever spoils a sum is convicted or suspended within two lost rounds. No honest site is convicted, and no round is
//! lost to garbage that was never in it, such as an upload with a false proof.

use std::collections::{BTreeMap, BTreeSet};

use crate::Run;
use crate::findings::{Findings, require};
use crate::log::{Event, Line};
use crate::record::{Fact, Flaw};
use crate::rounds::{self, Round, Rounds};

/// The first may have narrow words, whose failed check names nobody. The second has wide words.
const MOST_LOST_ROUNDS: usize = 2;

/// The kinds of garbage that spoil shares, for which a site may be convicted without having forged an upload.
const LIES_ABOUT_SHARES: [&str; 2] = ["inconsistent_key_shares_then_drop", "wrong_unmasking_help"];

pub fn check(run: &Run, found: &mut Findings) {
    let rounds = rounds::of(&run.log);
    only_the_guilty(run, found);
    losses_have_causes(run, &rounds, found);
    within_two_rounds(run, &rounds, found);
}

fn only_the_guilty(run: &Run, found: &mut Findings) {
    for line in run.log.lines.iter().filter(|line| !line.is_of_another_study) {
        let Event::Convicted { site, round } = &line.event else { continue };
        let has_forged =
            run.forgeries().any(|it| (&it.site, it.round) == (site, *round) && it.flaw.is_some());
        let has_lied = run.record.iter().any(|entry| {
            matches!(&entry.fact, Fact::Struck { site: liar, round: then, blow }
                if (liar, then) == (site, round) && LIES_ABOUT_SHARES.contains(&blow.as_str()))
        });
        require!(
            found,
            "blame.only_the_guilty",
            has_forged || has_lied,
            "{site} was convicted for round {round}, in which it kept to the protocol"
        );
    }
}

fn losses_have_causes(run: &Run, rounds: &Rounds, found: &mut Findings) {
    for line in &run.log.lines {
        let Event::Aborted { round: number, reason } = &line.event else { continue };
        let round = &rounds[number];
        let has_cause = match reason.as_str() {
            "garbage" => !cheats(run, round, line).is_empty() || had_a_flipped_bit(run, round, line),
            "site_shut_out" => !round.shut_out(&run.log, line.seq).is_empty(),
            _ => true,
        };
        require!(
            found,
            "blame.loss_has_a_cause",
            has_cause,
            "round {number} was aborted as {reason}, which none of its counted sites or nodes had caused"
        );
    }
}

/// An inquest examines one row, so a round that exposes one cheat is not held against the others in it. The count begins
/// again with each version, since a cheat that spoils only narrow words is not named.
fn within_two_rounds(run: &Run, rounds: &Rounds, found: &mut Findings) {
    let (mut failed, mut lost) = (BTreeSet::new(), BTreeMap::<_, Vec<u64>>::new());
    for line in &run.log.lines {
        match &line.event {
            Event::Recalibrated { round, cause } if cause == "failed_check" => _ = failed.insert(round),
            Event::Aborted { round: number, reason } if reason == "garbage" || failed.contains(number) => {
                let round = &rounds[number];
                let cheats = cheats(run, round, line);
                let is_explained = cheats.iter().any(|cheat| is_caught(run, cheat, *number))
                    || had_a_flipped_bit(run, round, line);
                for cheat in cheats.into_iter().filter(|it| !is_explained || is_caught(run, it, *number)) {
                    lost.entry((cheat, round.base_version)).or_default().push(*number);
                }
            }
            _ => {}
        }
    }
    for ((cheat, _), lost) in lost.iter().filter(|(_, lost)| lost.len() >= MOST_LOST_ROUNDS) {
        let is_dealt_with =
            lost.iter().any(|&round| is_caught(run, cheat, round) || is_still_examined(run, round));
        require!(
            found,
            "blame.within_two_rounds",
            is_dealt_with && lost.len() == MOST_LOST_ROUNDS,
            "{cheat} spoiled rounds {lost:?}, and was neither convicted nor suspended after two"
        );
    }
}

/// The counted sites whose words differ from their commitments.
fn cheats<'a>(run: &'a Run, round: &Round, end: &Line) -> BTreeSet<&'a str> {
    let forged = run.forgeries().filter(|forgery| forgery.flaw == Some(Flaw::OtherWords));
    let counted = forged.filter(|forgery| round.standing(end.seq).any(|upload| forgery.is(upload)));
    counted.map(|forgery| forgery.site.as_str()).collect()
}

fn had_a_flipped_bit(run: &Run, round: &Round, end: &Line) -> bool {
    let formed = round.cohort.and_then(|(seq, _)| run.log.lines.get(seq)).unwrap_or(end);
    let span_us = formed.proposed_us()..end.proposed_us().saturating_add(1000);
    run.record.iter().any(|entry| matches!(entry.fact, Fact::Flipped) && span_us.contains(&entry.at_us))
}

fn is_caught(run: &Run, cheat: &str, number: u64) -> bool {
    run.log.lines.iter().any(|line| {
        matches!(&line.event, Event::Convicted { site, round } | Event::Suspended { site, round }
            if site == cheat && *round == number && !line.is_of_another_study)
    })
}

/// Whether the run ended before this round's inquest did.
fn is_still_examined(run: &Run, number: u64) -> bool {
    run.log.lines.iter().fold(false, |is_open, line| match line.event {
        Event::InquestOpened { round } if round == number => true,
        Event::InquestClosed { round } if round == number => false,
        _ => is_open,
    })
}
