//! Every request gets the verdict that it is owed, and every refusal is counted in the audit log once.
//!
//! What is owed is worked out here, from the request and the audit lines, by the table of refusals in `spec/protocol.md`.

use std::collections::{BTreeMap, BTreeSet};

use wardround_identity::{Digest, Name};
use wardround_ledger::{Command, Outcome};
use wardround_protocol::{AllianceEvent, Event, Refusal, Upload, UploadQuery};

use super::{Finding, ensure};
use crate::env::{Env, Party};
use crate::history::{Answer, Answered, Probe, Subject};

/// What the audit log says of uploads. Each number is the line from which a fact holds.
#[derive(Default)]
struct Facts<'a> {
    teams: Vec<&'a wardround_disclosure::Team>,
    revoked: BTreeMap<&'a Name, u64>,
    convicted: BTreeMap<&'a Name, u64>,
    rounds: BTreeMap<u64, RoundFacts<'a>>,
}

#[derive(Default)]
struct RoundFacts<'a> {
    invited: (u64, &'a [Name]),
    context: Option<(u64, Digest)>,
    /// It was sealed or aborted.
    over: Option<u64>,
    withdrawn: BTreeMap<&'a Name, u64>,
    left_out: BTreeMap<&'a Name, u64>,
    accepted: BTreeMap<&'a Name, u64>,
}

/// Refusals of a caller, and not of what it asked. Any request may meet one of these first.
const OF_THE_CALLER: [Refusal; 4] =
    [Refusal::UnknownCredential, Refusal::CertificateExpired, Refusal::MembershipEnded, Refusal::Revoked];

pub fn check(env: &Env) -> Finding {
    let facts = Facts::of(env);
    for line in env.history.lines_from(0) {
        if let Event::Accepted { round, site, context, .. } = &line.event {
            let against = facts.against(site, *round, Some(*context), line.seq);
            ensure!(against.is_empty(), "line {} accepts {site}, who is owed {against:?}", line.seq);
            let is_intact =
                env.history.study.rounds.get(round).is_some_and(|it| it.sent_intact.contains(site));
            ensure!(is_intact, "line {} accepts {site}, who has sent only damaged bytes", line.seq);
        }
    }
    env.history.answers.iter().try_for_each(|answered| facts.judge(answered, env))?;
    env.history.probes.iter().try_for_each(|probe| probe_was_refused(probe, &facts))?;
    each_refusal_is_counted(env)?;
    outsiders_are_counted_exactly(env)
}

/// Judges an entry of the log. A node has let this message pass, but the log owes a refusal if it has revoked the site since.
pub fn judge_entry(command: &Command, outcome: &Outcome, env: &Env) -> Finding {
    let Command::Site { sender, .. } = command else { return Ok(()) };
    let is_refused = matches!(outcome, Outcome::Refused { .. });
    ensure!(is_refused || !env.history.is_revoked(sender), "the log gave the revoked {sender} {outcome:?}");
    Ok(())
}

impl<'a> Facts<'a> {
    fn of(env: &'a Env) -> Self {
        let mut facts = Self::default();
        for line in env.history.lines_from(0) {
            let seq = line.seq;
            match &line.event {
                Event::Alliance(AllianceEvent::Revoked { site, .. }) => _ = facts.revoked.insert(site, seq),
                Event::Convicted { site, .. } => _ = facts.convicted.entry(site).or_insert(seq),
                Event::TeamsFormed { teams, .. } => facts.teams.extend(teams),
                Event::Invited { round, sites, .. } => facts.round(*round).invited = (seq, sites),
                Event::CohortFormed { round, context, .. } => {
                    facts.round(*round).context = Some((seq, *context))
                }
                Event::Withdrew { round, site, .. } => {
                    _ = facts.round(*round).withdrawn.entry(site).or_insert(seq)
                }
                Event::Accepted { round, site, .. } => {
                    _ = facts.round(*round).accepted.entry(site).or_insert(seq)
                }
                Event::LeftOut { round, sites } => {
                    sites.iter().for_each(|site| _ = facts.round(*round).left_out.entry(site).or_insert(seq));
                }
                Event::Sealed { round, .. } | Event::Aborted { round, .. } => {
                    facts.round(*round).over.get_or_insert(seq);
                }
                _ => {}
            }
        }
        facts
    }

    fn round(&mut self, number: u64) -> &mut RoundFacts<'a> {
        self.rounds.entry(number).or_default()
    }

    /// Every reason to refuse a new upload by this site that holds once the log has this many `lines`.
    fn against(&self, site: &Name, number: u64, context: Option<Digest>, lines: u64) -> BTreeSet<Refusal> {
        let holds = |since: Option<&u64>| since.is_some_and(|&seq| seq < lines);
        let has_begun = |number| self.rounds.get(&number).filter(|round| round.invited.0 < lines);
        let mut reasons = vec![
            (Refusal::Revoked, holds(self.revoked.get(site))),
            (Refusal::Convicted, holds(self.convicted.get(site))),
            (Refusal::WrongRound, has_begun(number).is_none() || has_begun(number + 1).is_some()),
        ];
        if let Some(round) = has_begun(number) {
            let true_context = round.context.filter(|&(seq, _)| seq < lines).map(|(_, digest)| digest);
            let mut mates =
                self.teams.iter().filter(|team| team.0.contains_key(site)).flat_map(|it| it.0.keys());
            let has_lost_a_mate = mates.any(|mate| mate != site && holds(round.withdrawn.get(mate)));
            reasons.extend([
                (Refusal::NotInvited, !round.invited.1.contains(site)),
                (Refusal::Late, holds(round.over.as_ref())),
                (Refusal::NotInCohort, context.is_some() && true_context.is_none()),
                (Refusal::WrongContext, context.zip(true_context).is_some_and(|(named, it)| named != it)),
                (Refusal::Withdrawn, context.is_some() && holds(round.withdrawn.get(site))),
                (Refusal::LeftOut, context.is_some() && (holds(round.left_out.get(site)) || has_lost_a_mate)),
            ]);
        }
        reasons.into_iter().filter_map(|(reason, holds)| holds.then_some(reason)).collect()
    }

    fn judge(&self, answered: &Answered, env: &Env) -> Finding {
        let Answered { node, caller, subject, answer, lines_before, lines_known, was_quiet } = answered;
        // An aggregator refuses nobody, and takes no noised upload. Its welcomes and receipts are judged like a replica's.
        let suits_an_aggregator = matches!(answer, Answer::Receipt)
            || matches!(answer, Answer::Welcome) && env.plan.noise.is_none();
        if matches!(node, Party::Node(id) if env.log.aggregators.contains(id)) && !suits_an_aggregator {
            // It may pass on the log's own verdict on a signed message.
            let gave_none = matches!(answer, Answer::NoVerdict(_)) || matches!(subject, Subject::Other);
            ensure!(gave_none, "the aggregator {node} gave {caller:?} {answer:?}");
            return Ok(());
        }
        let Some(site) = caller.as_ref().filter(|name| env.cast.number_of(name).is_some()) else {
            return Ok(());
        };
        let study = env.cast.charter.body.digest();
        let (round, context) = match subject {
            Subject::Offer(signed) if (&signed.body.site, signed.body.study) == (site, study) => {
                (signed.body.round, Some(signed.body.context))
            }
            &Subject::Bytes(UploadQuery { round, study: named, .. }) if named == study => (round, None),
            _ => return Ok(()),
        };
        let against = |lines| self.against(site, round, context, lines);
        let was_accepted =
            self.rounds.get(&round).and_then(|it| it.accepted.get(site)).is_some_and(|seq| seq < lines_known);
        let throughout = |from, to| against(from).intersection(&against(to)).copied().collect::<Vec<_>>();
        let (is_right, owed) = match *answer {
            Answer::Receipt => {
                let is_stale = context.is_some() && rests_on_a_voided_batch(answered, site, round, env);
                (was_accepted && !is_stale && is_its_own(subject, site, round, env), Vec::new())
            }
            Answer::Welcome => {
                let owed = throughout(*lines_before, *lines_known);
                (owed.is_empty(), owed)
            }
            Answer::NoVerdict(_) => {
                let owed = Vec::from_iter(against(*lines_known));
                // A node that lags has not heard of a round that has just begun. It is not wrong to hesitate.
                let is_certain = *lines_known >= *lines_before && !was_accepted;
                (owed.is_empty() || !is_certain || !was_quiet, owed)
            }
            Answer::Refused(reason, seq) => {
                let then = seq.unwrap_or_default();
                let is_true = match reason {
                    Refusal::Revoked
                    | Refusal::Convicted
                    | Refusal::WrongRound
                    | Refusal::NotInvited
                    | Refusal::Late => {
                        against(*lines_before).contains(&reason) || against(then).contains(&reason)
                    }
                    Refusal::WrongContext | Refusal::Withdrawn | Refusal::LeftOut => {
                        context.is_none() || against(then).contains(&reason)
                    }
                    _ => true,
                };
                (is_true, Vec::from_iter(against(then)))
            }
        };
        ensure!(
            is_right,
            "{node} gave {site} {answer:?} in round {round}, and owed {owed:?}, for {subject:?}"
        );
        Ok(())
    }
}

/// Whether the last acceptance that the node knew of had been voided before the request came. A site that is given its
/// receipt does not send again.
fn rests_on_a_voided_batch(answered: &Answered, site: &Name, round: u64, env: &Env) -> bool {
    env.history.lines_from(0).fold(false, |is_voided, line| match &line.event {
        Event::Accepted { round: r, site: s, .. } if (*r, s) == (round, site) => {
            is_voided && line.seq >= answered.lines_known
        }
        Event::Voided { round: r, sites } if *r == round && sites.contains(site) => {
            is_voided || line.seq < answered.lines_before
        }
        _ => is_voided,
    })
}

/// Whether the log has accepted the very bytes that were offered.
fn is_its_own(subject: &Subject, site: &Name, round: u64, env: &Env) -> bool {
    let Subject::Offer(signed) = subject else { return true };
    let Upload { hash, context, .. } = &signed.body;
    env.history.events().any(|event| {
        matches!(event, Event::Accepted { round: r, site: s, hash: h, context: c, .. }
            if (*r, s, h, c) == (round, site, hash, context))
    })
}

fn probe_was_refused(Probe { what, caller, owed, refusal, is_excused }: &Probe, facts: &Facts) -> Finding {
    let is_right = match refusal {
        Some(Refusal::Convicted) => facts.convicted.contains_key(caller),
        Some(reason) => owed.contains(reason) || OF_THE_CALLER.contains(reason),
        None => *is_excused,
    };
    ensure!(is_right, "{what} by {caller} was owed one of {owed:?}, and got {refusal:?}");
    Ok(())
}

/// Each answer that refuses names a line, which says just that and counts at least all the answers that name it.
fn each_refusal_is_counted(env: &Env) -> Finding {
    let mut told = BTreeMap::<u64, u64>::new();
    for Answered { node, caller, subject, answer, .. } in &env.history.answers {
        let Answer::Refused(given, seq) = *answer else { continue };
        let named_round = match subject {
            Subject::Offer(signed) => Some(signed.body.round),
            Subject::Bytes(query) => Some(query.round),
            Subject::Other => None,
        };
        let so_far = seq.map(|seq| *told.entry(seq).and_modify(|count| *count += 1).or_insert(1));
        let is_logged = matches!(seq.and_then(|seq| env.history.event(seq)),
            Some(Event::Refused { site, reason, round, count })
                if (site, *reason) == (caller, given)
                    && so_far <= Some(*count)
                    && (caller.is_none() || named_round.is_none_or(|named| named == *round)));
        ensure!(is_logged, "{node} refused {caller:?} as {given:?}, which line {seq:?} does not count");
    }
    Ok(())
}

/// Only the intruder uses an outsider's kit, so all its requests are known, also those that had no answer.
fn outsiders_are_counted_exactly(env: &Env) -> Finding {
    for (name, requests) in &env.history.outsiders {
        let counts = env.history.events().filter_map(|event| match event {
            Event::Refused { site, count, .. } if site.as_ref() == Some(name) => Some(count),
            _ => None,
        });
        let (counted, least, most) = (counts.sum(), requests.in_the_quiet, requests.all);
        ensure!(
            (least..=most).contains(&counted),
            "{counted} refusals of {name} are logged, not {least} to {most}"
        );
    }
    Ok(())
}
