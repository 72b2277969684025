//! Requests that a real site might send if its agent were faulty. Each is an honest request with one thing wrong.

use std::io;

use bytes::Bytes;
use futures::stream;
use wardround_identity::{Digest, Kit, Signed, codec};
use wardround_net::reqwest::{Body, Method};
use wardround_protocol::numbering::step_of;
use wardround_protocol::{Event, Refusal, SiteMessage, Stage, Upload, Withdrawal, WithdrawalCause, route};

use super::Attempt;
use crate::env::Env;

/// Further ahead than any run gets.
const FAR_AHEAD: u64 = 1_000;

/// `None` if the flaw that was drawn needs something that has not happened yet.
pub(super) fn draw(env: &mut Env) -> Option<Attempt> {
    let site = choose_site(env);
    let (kit, other) = (env.cast.site_kit(site), env.cast.site_kit((site + 1) % env.plan.sites));
    let (cursor, study) = (env.log.cursor(), env.cast.charter.body.digest());
    let round = cursor.round.saturating_sub(env.draw(0..4) / 3);
    let is_over = round < cursor.round || cursor.stage > Stage::Upload;
    let transcript = env.history.study.rounds.get(&round)?;
    let sent =
        transcript.updates.values().map(|update| &update.upload).find(|it| it.site == kit.name()).cloned();
    let holding = transcript.holding.as_ref();
    let is_in_cohort =
        holding.is_none_or(|it| it.cohort.members.iter().any(|member| *member.site() == kit.name()));
    let has_withdrawn = env.history.has_withdrawn(&kit.name(), round);
    let (context, nonsense) =
        (holding.map(|it| it.context.digest()).unwrap_or_default(), Digest::of(b"nonsense"));
    let made_up = Upload { study, round, site: kit.name(), context, hash: nonsense };

    let request = |flaw, method, path: &str, body, owed: &[Refusal]| Attempt {
        flaw,
        kit: kit.clone(),
        method,
        path: path.into(),
        body,
        owed: owed.into(),
        may_be_welcomed: false,
    };
    let offer = |flaw, upload: Signed<Upload>, owed: &[Refusal]| {
        request(flaw, Method::POST, route::OFFER, codec::encode(&upload).into(), owed)
    };
    let bytes_for = |round| format!("{}?study={study}&round={round}&offset=0", route::UPLOAD);
    let sign = |upload| kit.key.sign(upload);
    if let Some(study) = env.other_study.as_ref().map(|other| other.charter.body.digest())
        && env.chance(0.3)
    {
        let genuine = sign(sent?);
        let body = Upload { study, ..genuine.body };
        env.coverage.reach("intruder: replayed an upload into another study");
        return Some(if env.chance(0.5) {
            offer(
                "relabelled for another study",
                Signed { body, signature: genuine.signature },
                &[Refusal::BadSignature],
            )
        } else {
            offer("signed again for another study", sign(body), &ANY_FOR_AN_UPLOAD)
        });
    }
    let unwanted =
        |upload| Attempt { may_be_welcomed: true, ..offer("unwanted", sign(upload), &ANY_FOR_AN_UPLOAD) };
    let is_invited = env.history.events().any(
        |event| matches!(event, Event::Invited { round: it, sites, .. } if *it == round && sites.contains(&kit.name())),
    );
    // Such sites are rare, so they get more of the attempts.
    if (has_withdrawn || !is_invited) && env.chance(0.6) {
        return Some(unwanted(made_up));
    }
    let far_ahead = round - step_of(round) + FAR_AHEAD;
    Some(match env.draw(0..15) {
        0 => offer("with another's signature", other.key.sign(made_up), &[Refusal::BadSignature]),
        1 => offer("of another's upload", anothers(made_up, &other), &[Refusal::WrongSender]),
        2 => {
            offer("for another study", sign(Upload { study: nonsense, ..made_up }), &[Refusal::WrongContext])
        }
        3 => offer("far ahead", sign(Upload { round: far_ahead, ..made_up }), &[Refusal::WrongRound]),
        4 => offer("for another context", sign(Upload { context: nonsense, ..made_up }), &ANY_FOR_AN_UPLOAD),
        5 | 6 if is_over || !is_in_cohort => unwanted(made_up),
        7 | 8 if is_over => offer("again", sign(sent?), &[]),
        9 if is_over => request("unasked", Method::PUT, &bytes_for(round), Vec::new().into(), &[]),
        10 => request(
            "far ahead",
            Method::PUT,
            &bytes_for(far_ahead),
            Vec::new().into(),
            &[Refusal::WrongRound],
        ),
        11 => {
            let early = Withdrawal { study, round: far_ahead, cause: WithdrawalCause::TrainerFailed };
            let body = codec::encode(&SiteMessage::Withdraw(early)).into();
            request("far ahead", Method::POST, route::MESSAGE, body, &[Refusal::WrongRound])
        }
        12 => {
            let path = [route::POLL, route::MESSAGE, route::OFFER][env.draw(0..3) as usize];
            request("of nonsense", Method::POST, path, vec![0xff; 9].into(), &[Refusal::Malformed])
        }
        13 => request("too long", Method::POST, route::OFFER, vec![0; 5_000].into(), &[Refusal::WrongSize]),
        14 if env.chance(0.3) => {
            let stalled = Body::wrap_stream(stream::pending::<io::Result<Bytes>>());
            request("that stalls", Method::POST, route::OFFER, stalled, &[Refusal::TooSlow])
        }
        _ => return None,
    })
}

/// Half of the time, it is a site that the round under way wants no upload from, if there is one.
fn choose_site(env: &mut Env) -> usize {
    let number = env.log.cursor().round;
    let unwanted = env.history.events().filter_map(|event| match event {
        Event::Withdrew { round, site, .. } if *round == number => Some(site),
        Event::LeftOut { round, sites } if *round == number => sites.first(),
        Event::Invited { round, sites, .. } if *round == number => {
            env.cast.hospitals.iter().map(|hospital| &hospital.name).find(|name| !sites.contains(name))
        }
        _ => None,
    });
    let unwanted = unwanted.last().and_then(|name| env.cast.number_of(name));
    unwanted.filter(|_| env.chance(0.5)).unwrap_or_else(|| env.some_site())
}

/// Which of these is owed depends on the log, so `check::verdicts` decides that from the wiretap's record.
const ANY_FOR_AN_UPLOAD: [Refusal; 8] = [
    Refusal::WrongRound,
    Refusal::Late,
    Refusal::NotInvited,
    Refusal::NotInCohort,
    Refusal::WrongContext,
    Refusal::Withdrawn,
    Refusal::LeftOut,
    Refusal::Duplicate,
];

fn anothers(upload: Upload, other: &Kit) -> Signed<Upload> {
    other.key.sign(Upload { site: other.name(), ..upload })
}
