//! What the operator of an *operated* seed does beside the usual: it amends, revises, stops, goes back, backs up, archives, deletes and
//! renews, in any order and during the storm. In half of those seeds it first restores the cluster from a backup.

use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use futures::{StreamExt, stream};
use tokio::time::sleep;
use wardround_client::Error;
use wardround_coordinator::backup::{self, Options, Snapshot};
use wardround_identity::Membership;
use wardround_ledger::{Backup, Study};
use wardround_protocol::{
    AuditQuery, Charter, Exposed, Graph, Operation, Restoration, RestoreWaiver, Retention, RetryWait,
    Revision, Settings, Steering, Version,
};

use super::requests::{client, operate, whole};
use crate::Promise;
use crate::env::{self, Env, Ms, Party, TICK};
use crate::plan::{Fault, pick};
use crate::platform::disk::MemoryDisk;

const YEAR: Duration = Duration::from_secs(365 * 86_400);

/// Leaves a study that has not trained yet with a version whose number, step, index and era all differ.
pub async fn restore_the_cluster_and_go_back() {
    let folder = env::with(|env| env.cast.backup_folder());
    fetch_a_backup(1, &folder).await.expect("a new cluster gives a backup");
    let (own, nodes) = env::with(|env| (Backup::of(&env.log.ledger), env.plan.founders()));
    env::with(|env| nodes.clone().for_each(|id| env.ailments_mut(Party::Node(id)).down = Ms::MAX));
    sleep(Duration::from_millis(TICK)).await;
    let disk = restore(&folder).await.expect("the backup is whole");
    env::with(|env| {
        for id in nodes {
            env.close_connections_of(Party::Node(id));
            *env.node(id) = Default::default();
        }
        env.node(1).disk = disk;
        env.ailments.clear();
        env.begin_a_log_from(own);
    });
    let wait =
        |env: &mut Env| env.log.study()?.retry_wait(env.log.ledger.roster(), env.true_time(), |_| true);
    while !env::with(|env| env.nodes.values().all(|node| node.is_ready())) {
        sleep(Duration::from_millis(TICK)).await;
    }
    let Some(RetryWait::WaiverAfterBackup { restored_at }) = env::with(wait) else {
        panic!("a restored study waits for its waiver")
    };
    steer(|env, study| {
        let waiver =
            RestoreWaiver { study: study.digest, revision: 0, version: 0, after_backup: restored_at };
        Steering::WaiveRestore(env.cast.root.sign(waiver))
    })
    .await;
    if env::with(|env| env.log.study().is_some_and(|study| study.charter.body.has_teams())) {
        // The backup has no teams, and none form until every hospital has approved that.
        revise().await;
    }
    go_back().await;
    env::with(|env| {
        assert_eq!(env.log.study().map(|study| study.versions().len()), Some(3));
        env.nodes.values_mut().for_each(|node| node.is_damaged = false);
    });
}

pub async fn act_during_the_storm() {
    loop {
        sleep(Duration::from_millis(env::with(|env| env.draw(1..4_000)))).await;
        match env::with(|env| env.is_stormy().then(|| env.draw(0..9))) {
            None => break,
            Some(0) if env::with(|env| env.log.cursor().round % 2 == 0) => revise().await,
            Some(0) => amend().await,
            Some(1) => stop_for_a_while().await,
            Some(2 | 3) => go_back().await,
            // Other acts overlap it.
            Some(4 | 5) => _ = tokio::spawn(back_up()),
            Some(6) => archive().await,
            Some(7) => keep_few_versions().await,
            Some(_) => renew().await,
        }
    }
    env::with(|env| env.operator_is_at_work = false);
}

/// Every version that was not deleted must be served, from the nodes or from the archive.
pub async fn fetch_every_version() {
    let versions = with_study(|_, study| study.versions().clone());
    for &version in versions.iter().filter(|it| !versions.is_deleted(it.number)) {
        if let Err(error) = fetch(version).await
            && !with_study(|_, study| study.versions().is_deleted(version.number))
        {
            env::with(|env| {
                env.violate(Promise::FilesKept, format!("version {} is not served: {error}", version.number))
            });
        }
    }
}

async fn amend() {
    let (inclusion_hundredths, graph) = env::with(|env| {
        (pick(&mut env.rng, &[0, 50, 500]), pick(&mut env.rng, &[Graph::Ring, Graph::Complete]))
    });
    steer(|env, study| {
        let (settings, most) = (study.settings().clone(), env.plan.inclusion_hundredths);
        let inclusion_hundredths = inclusion_hundredths.min(most);
        Steering::Amend(Settings {
            compact_steps: !settings.compact_steps,
            inclusion_hundredths,
            graph,
            ..settings
        })
    })
    .await;
}

/// The new terms allow a shorter time box. Every hospital approves them at once, and its agent has yet to learn of them.
async fn revise() {
    revise_and_free(false).await;
}

pub fn is_held_by_a_fixed_bound() -> bool {
    env::with(|env| {
        let wait =
            env.log.study().and_then(|it| it.retry_wait(env.log.ledger.roster(), env.true_time(), |_| true));
        // Only an operator's going back, together with updates that drift, may lead there.
        env.plan.drift && env.plan.is_operated && matches!(wait, Some(RetryWait::FixedBound { .. }))
    })
}

/// With `frees_the_bound` it is the revision that the runbook gives for that wait, which only the root may sign.
pub async fn revise_and_free(frees_the_bound: bool) {
    steer(|env, study| {
        let old = &study.charter.body;
        // It may replace the proposal for which a restored study's teams wait.
        let lacks_teams =
            env.plan.starts_restored && old.has_teams() && old.lead().is_none() && study.teams().is_empty();
        let revision = Revision {
            study: study.digest,
            number: old.revision_number() + 1,
            predecessor: old.terms_digest(),
            settings: study.settings().clone(),
            exposes: if lacks_teams || frees_the_bound { Exposed::EverySite } else { Exposed::NOBODY },
            renews_teams: lacks_teams || frees_the_bound,
            began_as_v1: false,
        };
        let (signed_at, least_training_ms) = (env.true_time(), old.least_training_ms - 1);
        let charter =
            Charter { signed_at, least_training_ms, revision: Some(revision.into()), ..old.clone() };
        env.cast.approve_revision(&charter);
        Steering::Revise(match env.cast.lead_kit().filter(|_| !frees_the_bound) {
            Some(lead) => lead.key.sign(charter).into(),
            None => env.cast.root.sign(charter).into(),
        })
    })
    .await;
}

/// A late copy of the order may stop the study at any time, so `end_pauses_and_waits` is what lets it go on.
async fn stop_for_a_while() {
    let act =
        env::with(
            |env| if env.log.cursor().round % 2 == 0 { Steering::Stop } else { Steering::StopAfterRound },
        );
    steer(|_, _| act).await;
}

pub async fn go_on_if_stopped_early() {
    if with_study(|_, study| study.is_finished() && study.newest().number < study.last_version()) {
        amend().await;
    }
}

async fn go_back() {
    let versions = with_study(|_, study| study.versions().to_vec());
    let from_version = env::with(|env| pick(&mut env.rng, &versions).number);
    let version = versions[versions.len() - 1].number + 1;
    steer(|env, study| {
        Steering::Restore(env.cast.root.sign(Restoration { study: study.digest, from_version, version }))
    })
    .await;
}

async fn archive() {
    let before = with_study(|_, study| study.newest().number);
    _ = client().retry(Duration::MAX, |node| node.archive(before)).await;
}

async fn keep_few_versions() {
    steer(|env, study| {
        let (signed_at, last) = (env.true_time(), Retention::LEAST_LAST);
        let rule = Retention {
            study: study.digest,
            signed_at,
            last,
            every: None,
            versions: [2].into(),
            finished_at: None,
        };
        Steering::Retain(env.cast.root.sign(rule))
    })
    .await;
}

/// The last site's membership may be meant to end.
async fn renew() {
    let membership = env::with(|env| {
        let site = env.draw(0..env.sites.len() as u64 - 1) as usize;
        let present = env.cast.hospitals[site].membership.body.clone();
        env.cast.root.sign(Membership { not_after: present.not_after + YEAR, ..present })
    });
    operate(Operation::Enrol(vec![membership])).await;
}

/// The storm may cut a backup short. But no version that it lists may be deleted, and one that ends must restore.
async fn back_up() {
    let (id, folder) = env::with(|env| (env.draw(2..u64::MAX), env.cast.backup_folder()));
    let folder = folder.with_extension(id.to_string());
    let outcome = match fetch_a_backup(id, &folder).await {
        Ok(finish) => {
            operate(finish).await;
            restore(&folder).await.map(|_| env::with(|env| env.coverage.reach("operator: a backup restored")))
        }
        // A wrong clock can make the backup look silent.
        Err(Error::Rejected(why)) if !env::with(|env| env.plan.storm.has(Fault::ClockJump)) => Err(why),
        Err(_) => Ok(()),
    };
    // A restore wants kits that list no removed node.
    if let Err(why) = outcome
        && !why.contains("removed")
    {
        env::with(|env| env.violate(Promise::FilesKept, format!("a backup is not whole: {why}")));
    }
    operate(Operation::EndBackup(id)).await;
}

/// Fills a folder as `wardround cluster backup` does, and returns its report to the cluster.
async fn fetch_a_backup(id: u64, folder: &Path) -> Result<Operation, Error> {
    let write = |name: String, bytes: &[u8]| fs::write(folder.join(name), bytes).expect("it can be written");
    fs::create_dir_all(folder.join(backup::MODELS)).expect("it can be made");
    let client = client();
    let answer = client.retry(Duration::MAX, |node| async { whole(node.backup(id).await?).await }).await?;
    let answer = stream::iter([io::Result::Ok(answer.into())]).boxed();
    let mut state = Vec::new();
    let on_state = |hash, _, piece: &[u8]| {
        state.extend(piece);
        write(format!("{}{hash}", backup::OPTIMIZER_STATE), &state);
        Ok(())
    };
    let snapshot =
        Snapshot::receive(answer, on_state).await.map_err(|why| Error::Rejected(format!("{why:#}")))?;
    for version in
        snapshot.versions().into_values().chain(snapshot.archived_versions().into_values()).flatten()
    {
        sleep(Duration::from_millis(env::with(|env| env.draw(1..2_000)))).await;
        write(format!("{}/{}", backup::MODELS, version.hash), &fetch(version).await?);
    }
    for &code in snapshot.code() {
        write(format!("{}/{code}", backup::MODELS), &client.code(code).await?);
        env::with(|env| env.coverage.reach("operator: backed up the code"));
    }
    let lines = snapshot.audit_lines() as usize;
    let audit = client.retry(Duration::MAX, |node| async move {
        let audit = whole(node.audit(AuditQuery { from: 0, unsigned: true }).await?).await?;
        let is_whole = audit.iter().filter(|&&byte| byte == b'\n').count() >= lines;
        if is_whole { Ok(audit) } else { Err(Error::Unavailable("it has not caught up yet".into())) }
    });
    write(backup::AUDIT.into(), &audit.await?);
    write(backup::LEDGER.into(), &snapshot.to_bytes());
    Ok(Operation::FinishBackup { taken_at: snapshot.taken_at(), audit_lines: snapshot.audit_lines() })
}

async fn restore(folder: &Path) -> Result<MemoryDisk, String> {
    let (disk, kit) = (MemoryDisk::default(), env::with(|env| env.cast.node_kit(1)));
    let options = Options { skips_damaged: false, progress: &|_, _| {} };
    backup::restore(folder, &kit, disk.mount(), options).await.map_err(|why| format!("{why:#}"))?;
    Ok(disk.after_power_cut())
}

async fn fetch(version: Version) -> Result<Vec<u8>, Error> {
    let mut bytes = Vec::new();
    let write = |offset: u64, piece: &[u8]| {
        bytes.truncate(offset as usize);
        bytes.extend(piece);
        Ok::<_, Error>(())
    };
    client().model(version, write).await?;
    Ok(bytes)
}

async fn steer(act: impl FnOnce(&Env, &Study) -> Steering) {
    operate(with_study(|env, study| env.cast.steer(act(env, study)))).await;
}

fn with_study<T>(read: impl FnOnce(&Env, &Study) -> T) -> T {
    env::with(|env| read(env, env.log.study().expect("the study has started")))
}
