//! Takes a site's masked update: first the offer, which names it, and then its bytes from wherever they broke off.
//!
//! A site proves while it sends. If its trailer is not ready in time, it ends the request after the words, and sends the
//! trailer in another. So no request is ever silent for long.
//!
//! An aggregator takes [some uploads](crate::intake::relay) too. Where a replica would refuse one, it sends the site to a replica.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use wardround_identity::{Signed, codec};
use wardround_ledger::{Admission, Command, Verdict};
use wardround_planted::{Bug, is_planted};
use wardround_protocol::{
    Checkpoint, OFFER_HOLD, Offer, OfferQuery, Receipt, Refusal, Upload, UploadQuery, Work,
};

use super::call::Call;
use super::failure::{Failure, Reply};
use crate::intake::parking::{Parking, is_for_the_team};
use crate::intake::path::{Load, Means, UploadPath, is_small};
use crate::intake::queue::Queue;
use crate::intake::slot::{Ending, Interrupted, Size, Slot};
use crate::intake::staging::Staging;
use crate::intake::{Intake, copier, relay};
use crate::log::Log;
use crate::log::machine::Machine;
use crate::peers::gossip::Gossip;
use crate::peers::presence::Presence;
use crate::resources::budget::Account;
use crate::resources::signals::StudySignals;
use crate::store::batches::appender::{Appender, RUN_CHUNKS};
use crate::store::batches::key_of;
use crate::upkeep::space::Gauge;

const MAX_OFFER_BYTES: usize = 512;

pub async fn offer(
    State(machine): State<Arc<Machine>>,
    State(intake): State<Arc<Intake>>,
    State(gossip): State<Arc<Gossip>>,
    State(presence): State<Arc<Presence>>,
    State(space): State<Arc<Gauge>>,
    mut call: Call,
    body: Body,
) -> Reply<Vec<u8>> {
    let (site, upload) =
        call.site_saying(body, MAX_OFFER_BYTES, |upload: &Signed<Upload>| upload.body.round_id()).await?;
    call.insist_on(upload.body.site == site, Refusal::WrongSender).await?;
    note_uploading(&call, &presence, &upload.body);
    let parking = Parking { log: &call.log, gossip: &gossip, intake: &intake };
    let mut admission = admit(&call, &upload).await?;
    if parking.holds(&upload.body) {
        let held =
            unless_cut_off(&call.log, timeout(OFFER_HOLD, parking.until_unparked(&upload.body))).await?;
        admission = admit(&call, &upload).await?;
        if held.is_err() && admission == Admission::Welcome {
            return Ok(codec::encode(&Offer::Parked));
        }
    }
    let offer = match admission {
        Admission::Accepted { seq } => Offer::Accepted(receipt(&machine, seq).await?.into()),
        Admission::Welcome if is_planted(Bug::EarlyReceipt) => {
            let last_line = call.log.ledger().audit_frontier().size() - 1;
            Offer::Accepted(receipt(&machine, last_line).await?.into())
        }
        Admission::Welcome => {
            let offer = make_room(&call, &machine, &intake, &space, &gossip, &presence, &upload).await;
            if matches!(offer, Ok(Offer::Wait | Offer::Parked) | Err(Failure::Unavailable(_))) {
                // The round may have closed while the offer was held, and the site is then owed a refusal.
                admit(&call, &upload).await?;
            }
            offer?
        }
    };
    Ok(codec::encode(&offer))
}

pub async fn receive(
    State(machine): State<Arc<Machine>>,
    State(intake): State<Arc<Intake>>,
    State(presence): State<Arc<Presence>>,
    State(space): State<Arc<Gauge>>,
    mut call: Call,
    body: Body,
) -> Reply<Vec<u8>> {
    let (site, query) = call.site_asking(UploadQuery::round_id).await?;
    let (round, offset) = (query.round_id(), query.offset);
    // This is the upload's first try, so no other node can have it, and no barrier is needed to find that out.
    if let Some(upload) = query.offer_by(site.clone()) {
        note_uploading(&call, &presence, &upload.body);
        if !opens_slot_at_once(&call, &intake, &space, &upload).await? {
            // The round may have closed meanwhile, and the site is then owed a refusal.
            admit(&call, &upload).await?;
            return Ok(codec::encode(&Offer::Wait));
        }
    }
    let Some(slot) = intake.staging.slot(&site, round) else {
        call.judge(|ledger| ledger.screen_upload(&site, round)).await?;
        return Err(offer_again());
    };
    // An upload that has arrived in full is owed a verdict. One that breaks off ends the request.
    let _judging = call.outlive_hang_up();
    let mut is_parked = false;
    let ending = tokio::select! {
        biased;
        ending = slot.ending() => ending,
        () = slot.until_parked() => {
            is_parked = true;
            Verdict::Again.into()
        }
        filled @ (Ok(Filled::Overtaken | Filled::Words) | Err(_)) = fill(&call, &intake.staging, &slot, offset, body) => {
            if let Filled::Words = filled? {
                return Ok(codec::encode(&Offer::SendFrom(slot.size.words as u64)));
            }
            // The ledger judges it below, since the site may be owed a refusal by now.
            Verdict::Again.into()
        }
        () = call.cut_off() => return Err(Failure::cut_off()),
    };
    let verdict = match ending {
        Ending::Judged(verdict) => verdict,
        Ending::Logged { reason, seq } if slot.take_line() => {
            return Err(Failure::Refused { reason, seq });
        }
        Ending::Logged { reason, .. } => Verdict::Refused(reason),
    };
    let admission = match verdict {
        // The verdict can reach this node late, when the acceptance has been voided and the site has offered its upload
        // again. That offer brought this node's ledger up to date, so the ledger knows of the voiding.
        Verdict::Accepted { .. } => {
            call.judge(|ledger| ledger.admit_again(&slot.upload.body, call.log.now())).await?
        }
        Verdict::Refused(Refusal::Revoked) if is_planted(Bug::BatchRefusalNotTold) => {
            return Err(offer_again());
        }
        Verdict::Refused(reason) => {
            if call.is_at_an_aggregator() {
                intake.turn_away(&slot);
            }
            return Err(call.refuse(reason).await);
        }
        Verdict::Again if is_planted(Bug::LateUploadNotRefused) => return Err(offer_again()),
        Verdict::Again => admit(&call, &slot.upload).await?,
    };
    match admission {
        Admission::Accepted { seq } => {
            Ok(codec::encode(&Offer::Accepted(receipt(&machine, seq).await?.into())))
        }
        Admission::Welcome if is_parked => Ok(codec::encode(&Offer::Parked)),
        Admission::Welcome => Err(offer_again()),
    }
}

fn note_uploading(call: &Call, presence: &Presence, upload: &Upload) {
    if let Some(number) = call.log.ledger().roster().get(&upload.site).map(|enrolment| enrolment.number) {
        presence.rounds.note_work(upload.round_id(), number, Work::Uploading);
    }
}

/// Makes room for an upload that comes without an offer. If it returns false, the site must offer it first.
async fn opens_slot_at_once(
    call: &Call,
    intake: &Intake,
    space: &Gauge,
    upload: &Signed<Upload>,
) -> Reply<bool> {
    if call.is_at_an_aggregator() || admit(call, upload).await? != Admission::Welcome {
        return Ok(false);
    }
    let Ok((size, path)) = terms_of(call, intake, space, &upload.body).await else { return Ok(false) };
    if path == UploadPath::Queued {
        return Ok(false);
    }
    let slot = unless_cut_off(&call.log, intake.staging.open(upload, size, path, None)).await??;
    Ok(slot.is_some_and(|slot| slot.upload.body == upload.body))
}

/// A node that lags might give a receipt for an acceptance that has been voided, and the site would not send again.
async fn admit(call: &Call, upload: &Signed<Upload>) -> Reply<Admission> {
    let admit = || call.judge(|ledger| ledger.admit(upload, call.log.now()));
    match admit().await? {
        Admission::Welcome => Ok(Admission::Welcome),
        Admission::Accepted { .. } => {
            call.log.barrier().await?;
            admit().await
        }
    }
}

async fn make_room(
    call: &Call,
    machine: &Machine,
    intake: &Intake,
    space: &Gauge,
    gossip: &Arc<Gossip>,
    presence: &Presence,
    upload: &Signed<Upload>,
) -> Reply<Offer> {
    // A site leaves a node that answers it only after an election's time, so any younger report knows of its upload.
    gossip.until_no_report_is_older_than(call.log.timing.election()).await;
    let staging = &intake.staging;
    let (size, path) = terms_of(call, intake, space, &upload.body).await?;
    if path == UploadPath::Relayed && !may_relay(call, intake, gossip, &upload.body).await? {
        call.insist_on_being_a_replica()?;
    }
    let share = (path == UploadPath::Stored).then(|| share_of_uploads(call, gossip, &upload.body)).flatten();
    if share.is_some_and(|share| intake.staging.rooms.sends_on(&intake.staging, &upload.body, size, share)) {
        return Ok(Offer::Wait);
    }
    let hints: OfferQuery = call.query().await?;
    let queue = Queue {
        log: &call.log,
        gossip,
        presence,
        intake,
        upload: &upload.body,
        upload_bytes: size.body,
        hints,
    };
    let Some(slot) = unless_cut_off(&call.log, staging.open(upload, size, path, Some(&queue))).await?? else {
        let is_news = || {
            call.log
                .ledger()
                .open_round(upload.body.round_id())
                .is_some_and(|it| !it.has_parked(&upload.body.site))
        };
        if path == UploadPath::Queued && is_news() && queue.waits_for_a_lost_mate() {
            // If this does not reach the log, it is proposed again at the next offer.
            _ = unless_cut_off(&call.log, call.log.propose(Command::Hold(upload.clone()))).await?;
        }
        return Ok(Offer::Wait);
    };
    // The site has offered other bytes here. Another node may yet take these, so only the log can refuse them.
    if slot.upload.body != upload.body {
        sleep(call.log.timing.retry_pause()).await;
        return Ok(Offer::Wait);
    }
    let parking = Parking { log: &call.log, gossip, intake };
    match admit_once_settled(call, &parking, upload).await? {
        Admission::Welcome if !slot.is_whole() && parking.is_parked_at_a_peer(&upload.body) => {
            staging.close(&slot, Verdict::Again);
            Ok(Offer::Parked)
        }
        Admission::Welcome if copier::catch_up(intake, gossip, &slot).await => {
            Ok(Offer::SendFrom(slot.resume().1 as u64))
        }
        Admission::Welcome => Ok(Offer::Wait),
        Admission::Accepted { seq } => {
            staging.close(&slot, Verdict::Again);
            Ok(Offer::Accepted(receipt(machine, seq).await?.into()))
        }
    }
}

/// Whether this aggregator takes the upload. One that has begun at a replica can go on only at a replica.
async fn may_relay(call: &Call, intake: &Intake, gossip: &Gossip, upload: &Upload) -> Reply<bool> {
    let format = intake.formats.of_round(upload.round_id()).await?;
    let has_begun =
        gossip.is_about_to_be_judged(&upload.hash) || !gossip.copies_of(&key_of(upload)).is_empty();
    Ok(!has_begun
        && !intake.relays.has_turned_away(upload)
        && is_for_the_team(&call.log.ledger(), call.log.boot_id.node, upload)
        && relay::is_allowed(&call.log.ledger(), call.log.boot_id.node, upload.round_id(), &format))
}

/// How many of the round's uploads fall to each replica, if all of them are ready for some.
fn share_of_uploads(call: &Call, gossip: &Gossip, upload: &Upload) -> Option<usize> {
    let ready = 1 + gossip.statuses().iter().filter(|it| it.ready && gossip.peers.is_replica(it.id)).count();
    let ledger = call.log.ledger();
    let sites = ledger.open_round(upload.round_id())?.invited();
    (ready == ledger.cluster_config().replicas.len()).then(|| sites.div_ceil(ready))
}

/// The upload's size and its way.
async fn terms_of(call: &Call, intake: &Intake, space: &Gauge, upload: &Upload) -> Reply<(Size, UploadPath)> {
    let format = intake.formats.of_round(upload.round_id()).await?;
    let ledger = call.log.ledger();
    let facts = ledger.open_round(upload.round_id()).and_then(|it| Some((it, it.weight_of(&upload.site)?)));
    let (round, weight) = facts.ok_or_else(|| Failure::unavailable("that round is over"))?;
    let size = Size {
        words: format.word_bytes() as usize,
        body: format.body_bytes_of(&upload.site, weight) as usize,
    };
    let means = Means {
        is_aggregator: call.is_at_an_aggregator(),
        memory_bytes: intake.staging.rooms.budget.limit(Account::Uploads),
        can_keep_whole: || space.can_keep_whole(&ledger, upload.round_id(), size.body as u64),
    };
    Ok((size, UploadPath::choose(upload.round, Load::of(&ledger, round, size.body), means)))
}

/// Judges an offer once no other node is about to have the same upload accepted. Another node may have had it accepted,
/// and died before telling the site or this node. Or that node is alive and about to do so, and the site left it during
/// an election. A parked upload is not about to be accepted.
async fn admit_once_settled(call: &Call, parking: &Parking<'_>, upload: &Signed<Upload>) -> Reply<Admission> {
    let gossip = parking.gossip;
    let is_elsewhere =
        || gossip.is_about_to_be_judged(&upload.body.hash) && !parking.is_parked_at_a_peer(&upload.body);
    // The wait ends when the other node falls silent or steps aside, and at the latest well before the site would give
    // this request up.
    let mut began = None;
    call.log.gather(upload.body.study).await;
    loop {
        let was_elsewhere = is_elsewhere();
        call.log.barrier().await?;
        let next_batch = call.log.signals().next_change(upload.body.study, StudySignals::keeping);
        let admission = call.judge(|ledger| ledger.admit_again(&upload.body, call.log.now())).await?;
        let now = Instant::now();
        let deadline = *began.get_or_insert(now) + call.log.timing.longest_wait_for_receipt();
        if admission != Admission::Welcome || !(was_elsewhere || is_elsewhere()) || now >= deadline {
            return Ok(admission);
        }
        tokio::select! {
            () = next_batch => {}
            () = gossip.until(|| !is_elsewhere()) => {}
            () = sleep_until(deadline) => {}
        }
    }
}

enum Filled {
    /// The slot has all that it needs for a verdict.
    Whole,
    /// The words are all here, and the site will send its trailer once it has it.
    Words,
    /// Another request of the site has taken the upload over, or has left it at another offset.
    Overtaken,
}

async fn fill(call: &Call, staging: &Staging, slot: &Arc<Slot>, offset: u64, body: Body) -> Reply<Filled> {
    let (turn, mut received) = slot.resume();
    if offset != received as u64 {
        return Ok(Filled::Overtaken);
    }
    let mut body = call.body_of_length(body, slot.size.body - received);
    let mut leaving = std::pin::pin!(call.access.lifecycle.until_leaving());
    let runs = staging.rooms.for_runs_of(slot);
    let appender = Appender::new(slot.blob.clone(), if runs.is_some() { RUN_CHUNKS } else { 0 });
    let (mut appended, mut ended) = (Ok(()), Ok(()));
    while appended.is_ok() {
        let next = tokio::select! {
            next = body.next() => next,
            // The site goes on at another node, which fetches what has arrived here.
            () = &mut leaving, if !is_small(slot.size.body) => return Err(Failure::leaving()),
        };
        let Ok(Some(piece)) = next else {
            ended = next.map(drop);
            break;
        };
        received += piece.len();
        staging.rooms.note_received(slot, piece.len());
        appended = slot.append(turn, &piece, &appender).await;
    }
    let filled = match (appended.and(appender.finish().await.map_err(Interrupted::from)), ended) {
        (Err(interrupted), _) => Err(interrupted),
        (_, Err(error)) if slot.has_turn(turn) => return Err(call.bad_body(error).await),
        (_, Err(_)) => Err(Interrupted::Superseded),
        _ if received == slot.size.words => return Ok(Filled::Words),
        _ if received < slot.size.body => return Err(call.refuse(Refusal::WrongSize).await),
        _ => slot.complete(turn),
    };
    match filled {
        Ok(()) => {
            let Upload { site, round, .. } = &slot.upload.body;
            tracing::debug!("the upload of {site} for round {round} has arrived");
            staging.note_completed(slot.upload.body.study);
            Ok(Filled::Whole)
        }
        Err(Interrupted::Superseded) => Ok(Filled::Overtaken),
        Err(Interrupted::HashMismatch) => {
            staging.close(slot, Verdict::Refused(Refusal::HashMismatch));
            Ok(Filled::Whole)
        }
        Err(Interrupted::Disk(error)) => Err(Failure::unavailable(error)),
    }
}

/// Proves the line against the tree as it was just after it, so that every node gives the same receipt at any time.
async fn receipt(machine: &Machine, seq: u64) -> Reply<Receipt> {
    let size = seq + 1;
    let (line, path, root) = machine
        .read_audit(move |store| {
            Ok((store.line(seq)?, store.inclusion_path(seq, size)?, store.root_at(size)?))
        })
        .await?;
    let authority = machine.authority();
    let checkpoint = authority.cluster_key.sign(Checkpoint { size, root });
    Ok(Receipt { line, path, checkpoint, signer: authority.cluster_membership.clone() })
}

async fn unless_cut_off<T>(log: &Log, work: impl Future<Output = T>) -> Reply<T> {
    tokio::select! {
        done = work => Ok(done),
        () = log.cut_off() => Err(Failure::cut_off()),
    }
}

fn offer_again() -> Failure {
    Failure::unavailable("it has no upload to continue from there; offer it again")
}
