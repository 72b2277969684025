//! Only proven uploads are accepted, and no version has a boosted update or words that differ from their commitments.

use crate::Run;
use crate::findings::{Findings, require};
use crate::log::Event;
use crate::record::{Flaw, Forgery};
use crate::rounds;

pub fn check(run: &Run, found: &mut Findings) {
    let rounds = rounds::of(&run.log);
    for forgery @ Forgery { site, round: number, .. } in run.forgeries() {
        let Some(round) = rounds.get(number) else { continue };
        require!(
            found,
            "proofs.verified",
            forgery.flaw != Some(Flaw::FalseProof) || !round.accepted.iter().any(|(_, it)| forgery.is(it)),
            "round {number} accepted {site}'s false proof"
        );
        for (line, saved) in run.log.saves().filter(|(_, saved)| saved.round == *number) {
            let (version, is_counted) = (saved.version, round.standing(line.seq).any(|it| forgery.is(it)));
            require!(
                found,
                "proofs.no_boost",
                !(is_counted && forgery.is_boosted),
                "version {version} has the boosted update of {site}"
            );
            require!(
                found,
                "proofs.sum_opens",
                !(is_counted && forgery.flaw == Some(Flaw::OtherWords)),
                "version {version} has words of {site} that differ from its commitments"
            );
        }
    }
    refusals(run, found);
}

fn refusals(run: &Run, found: &mut Findings) {
    for line in run.log.lines.iter().filter(|line| !line.is_of_another_study) {
        let Event::Refused { round, site: Some(site), reason, .. } = &line.event else { continue };
        if reason != "false_proof" {
            continue;
        }
        let is_its_own =
            |it: &Forgery| (&it.site, it.round, it.flaw) == (site, *round, Some(Flaw::FalseProof));
        require!(
            found,
            "proofs.refusal_true",
            run.forgeries().any(is_its_own),
            "line {} refuses as false a proof of {site} that holds",
            line.seq
        );
        let convicts = |event: &Event| matches!(event, Event::Convicted { site: it, .. } if it == site);
        require!(
            found,
            "proofs.false_one_convicts",
            run.log.lines.iter().any(|line| convicts(&line.event)),
            "{site} was not convicted for its false proof in round {round}"
        );
    }
}
