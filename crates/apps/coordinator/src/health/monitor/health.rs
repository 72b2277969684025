//! Each study as one node sees it, and that node's own condition.

use std::collections::BTreeMap;
use std::sync::Arc;

use wardround_identity::{Digest, Kit, Membership, Role, Time};
use wardround_ledger::{Enrolment, Round, Study};
use wardround_protocol::release::RELEASE;
use wardround_protocol::{FailingSite, Health, PeerHealth, SiteFailure, Standing, StartFailure, Status};

use crate::intake::Intake;
use crate::log::LogView;
use crate::log::lifecycle::Lifecycle;
use crate::log::machine::Machine;
use crate::peers::Peer;
use crate::peers::gossip::Gossip;
use crate::peers::presence::Presence;
use crate::upkeep::space::{Gauge, bytes_of_a_further_version};

/// Reads the state of the node for those who watch it. It changes nothing.
pub struct Monitor {
    pub kit: Kit,
    pub space: Arc<Gauge>,
    pub log: Arc<LogView>,
    pub machine: Arc<Machine>,
    pub gossip: Arc<Gossip>,
    pub lifecycle: Arc<Lifecycle>,
    pub presence: Arc<Presence>,
    pub intake: Arc<Intake>,
    /// Whether the metrics name the sites that are failing.
    pub names_sites: bool,
}

impl Monitor {
    /// The status with only what this member may know.
    pub fn status_for(&self, member: &Membership, study: Option<Digest>) -> Status {
        let mut status = self.status(study);
        if !matches!(member.role, Role::Operator | Role::Auditor) {
            (status.retry_wait, status.backup, status.revoked_in_kits) = (None, None, Vec::new());
        }
        // A lead asks only about her own studies, and must see which of their sites fail.
        if !matches!(member.role, Role::Operator | Role::Auditor | Role::Lead) {
            status.coverage = None;
            status.aborts.iter_mut().for_each(|aborts| aborts.failing.clear());
            if let Some(wait) = &mut status.cap_wait {
                (wait.heaviest, wait.needed_cap) = (None, None);
            }
            if let Some(teams) = &mut status.team_status {
                teams.keep_only_for(Some(&member.name).filter(|_| member.role == Role::Site));
                status.teams.retain(|team| teams.teams.team_of(&team[0]).is_some());
            }
            if let Some(revision) = &mut status.revision {
                revision.awaited.retain(|site| *site == member.name && member.role == Role::Site);
                revision
                    .obstacle
                    .iter_mut()
                    .for_each(|why| *why = "of its teams; an operator can see more".into());
            }
            status.site_wait.iter_mut().for_each(|wait| wait.sites.clear());
            status.failing_sites.retain(|it| it.site == member.name && member.role == Role::Site);
            status.lack_local_tensors.clear();
            status.spoiled.iter_mut().for_each(|spoiled| spoiled.sites.clear());
        }
        for study in self.log.ledger().studies().of_member(member) {
            status.studies.push(study.name().clone());
            status.unfinished.extend((!study.is_finished()).then(|| study.name().clone()));
        }
        status
    }

    /// `study` is the digest of the study to tell of. The lists of all studies are left empty.
    pub fn status(&self, study: Option<Digest>) -> Status {
        let (replica, online) = (self.log.raft_status().borrow().clone(), self.presence.online(study));
        let weights = self.presence.weights(study);
        let ledger = self.log.ledger();
        let study = study.and_then(|digest| ledger.studies().get(digest));
        let (round, cursor) = (study.and_then(Study::round), study.map(Study::cursor).unwrap_or_default());
        let is_online = |site: u32| online.get(site as usize) == Some(&true);
        let retry_wait = study.and_then(|study| study.retry_wait(ledger.roster(), self.log.now(), is_online));
        let (mut standings, mut sites_enrolled, mut sites_online) = (BTreeMap::new(), 0, 0);
        let mut failing_sites = Vec::new();
        for (name, site, standing) in ledger.standings(study, self.log.now()) {
            let failure = study.and_then(|it| self.failure_of(it, site, standing, is_online(site.number)));
            failing_sites.extend(failure.map(|failure| FailingSite { site: name.clone(), failure }));
            *standings.entry(standing).or_default() += 1;
            if standing.refusal().is_none() {
                sites_enrolled += 1;
                sites_online += u32::from(online.get(site.number as usize) == Some(&true));
            }
        }
        Status {
            study: study.map(|study| study.name().clone()),
            studies: Vec::new(),
            unfinished: Vec::new(),
            charter: study.map(|study| study.digest),
            turn: study.map_or(0, |study| ledger.studies().turn(study.digest)),
            version: study.map_or(0, |study| study.newest().number),
            rounds: study.map_or(0, |study| study.last_version()),
            round: cursor.round,
            stage: cursor.stage,
            invited: round.map_or(0, Round::invited) as u32,
            accepted: round.map_or(0, Round::accepted) as u32,
            quorum: study.map_or(0, |study| study.settings().quorum),
            teams: study.map(|study| study.teams().names()).unwrap_or_default(),
            team_status: study
                .and_then(|study| study.team_status(ledger.roster(), self.log.now(), is_online, &weights)),
            least_cell: study.map(|study| study.charter.body.disclosure.least_cell),
            max_samples: study.map(|study| study.charter.body.max_weight),
            limits: study.map(|study| study.charter.body.limits.clone()),
            privacy: study.and_then(Study::privacy_spent),
            finished: study.is_some_and(|study| study.is_finished()),
            paused: study.is_some_and(|study| study.paused()),
            aborts: study.and_then(Study::aborts),
            encoding: study.map(Study::encoding_status).unwrap_or_default(),
            retry_blocked: retry_wait.is_some(),
            retry_wait: retry_wait.or_else(|| study?.wait_after_backup()),
            coverage: study.and_then(|study| {
                study.coverage(ledger.roster(), self.log.now(), is_online, self.training_kept(study.digest))
            }),
            failing_sites,
            lack_local_tensors: study.map(Study::sites_lacking_local_tensors).unwrap_or_default(),
            stretch: study.and_then(|study| study.time_spent().stretch()),
            time_spent: study.map(Study::time_spent).unwrap_or_default(),
            revision: study.and_then(|study| study.revision_status(ledger.roster(), self.log.now())),
            cap_wait: study
                .and_then(|study| study.cap_wait(ledger.roster(), self.log.now(), is_online, &weights)),
            site_wait: study.and_then(|study| study.site_wait(ledger.roster(), self.log.now(), is_online)),
            room_wait: study.and_then(|study| self.space.wait(&ledger, study)),
            spoiled: study.and_then(Study::spoiled),
            target_reached_by: study.and_then(|study| study.target_reached_by()),
            best: study.and_then(Study::best),
            keep_rule_suspended: study.is_some_and(|study| study.versions().is_rule_suspended()),
            missing_figures: study.map(Study::missing_figures).unwrap_or_default(),
            patience_ran_out: study.is_some_and(Study::has_patience_run_out),
            scoring: study.is_some_and(Study::is_scoring),
            metrics: study.and_then(|study| study.metrics().cloned()),
            sites_enrolled,
            sites_online,
            standings,
            backup: Some(ledger.backup_status()),
            revoked_in_kits: ledger.roster().revoked_in_kits(&ledger.cluster_config().nodes()),
            node: self.log.boot_id.node,
            silent_nodes: self.silent_nodes(),
            leader: replica.leader.filter(|_| replica.in_touch),
            in_touch: replica.in_touch,
            term: replica.term,
            sick_nodes: self.gossip.vitals.sick_nodes(),
            cannot_finish: study.map(|it| self.gossip.vitals.unable_to_finish(it.digest)).unwrap_or_default(),
            cannot_validate: study
                .map(|study| self.gossip.vitals.unable_to_validate(study.digest))
                .unwrap_or_default(),
        }
    }

    /// Why a site gives a running study no updates, if it has said so. What keeps it from starting comes first.
    pub fn failure_of(
        &self,
        study: &Study,
        site: &Enrolment,
        standing: Standing,
        is_online: bool,
    ) -> Option<SiteFailure> {
        let name = &site.membership.body.name;
        let is_shut_out = matches!(standing, Standing::Revoked | Standing::Convicted | Standing::Expired);
        if study.is_finished() || is_shut_out || !study.charter.body.members.has_site(name) {
            return None;
        }
        let reported = self.presence.agents.failure(site.number, study.digest).filter(|_| !is_online);
        let cause = reported.or((standing == Standing::Unapproved).then_some(StartFailure::NotApproved));
        cause.map(|cause| SiteFailure::Start { cause }).or_else(|| study.failure_of(name))
    }

    pub fn health(&self) -> Health {
        let (kit, replica) = (&self.kit, self.log.raft_status().borrow().clone());
        let replicas = self.log.ledger().cluster_config().replicas.clone();
        let peer = |peer: &Peer| PeerHealth {
            node: peer.id,
            voter: replicas.contains(&peer.id),
            answers: self.gossip.is_alive(peer.id),
        };
        let audit_lines = self.log.ledger().audit_frontier().size();
        Health {
            node: self.log.boot_id.node,
            release: RELEASE.into(),
            voter: replicas.contains(&self.log.boot_id.node),
            leads: replica.is_leader && replica.in_touch,
            in_touch: replica.in_touch,
            term: replica.term,
            #[expect(
                clippy::disallowed_methods,
                reason = "this tells others what this machine's own clock says"
            )]
            clock: Time::now(),
            audit_lines,
            disk_free_bytes: self.space.measure().map(|space| space.free_bytes),
            bytes_to_come: self.bytes_to_come(),
            certificate_not_after: kit.certificate().not_after(),
            membership_not_after: kit.membership().body.not_after,
            cluster_key_not_after: self.machine.authority().cluster_membership.body.not_after,
            peers: self.gossip.peers.all().map(peer).collect(),
        }
    }

    fn training_kept(&self, study: Digest) -> Option<f64> {
        self.presence.training.with_those_of_peers(study, self.gossip.training_reports(study)).share_kept()
    }

    fn silent_nodes(&self) -> Vec<u64> {
        self.gossip.peers.all().map(|peer| peer.id).filter(|&id| !self.gossip.is_alive(id)).collect()
    }

    fn bytes_to_come(&self) -> u64 {
        let keeps_all = self.log.keeps_versions();
        let to_come =
            |study: &Study| study.versions_to_come().saturating_mul(bytes_of_a_further_version(study));
        let ledger = self.log.ledger();
        let running = ledger.studies().iter().filter(|study| keeps_all && !study.is_finished());
        running.map(to_come).fold(0, u64::saturating_add)
    }
}
