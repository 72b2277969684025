//! All that a node sends, receives and stores, for comparison with the samples of each release.

use serde::de::DeserializeOwned;
use wardround_identity::{EnrolmentRequest, Membership, Name, RequestFile, Rotation, Signed, Statement};
use wardround_ledger::{BootId, Decision, Entry, Ledger, Outcome, Rejection};
use wardround_merkle::Hash;
use wardround_model::{Layout, Statistic};
use wardround_protocol::release::{formats, protocols};
use wardround_protocol::*;
use wardround_samples::{Maker, Samples, assert_every_type_is_sampled, variants};

use crate::backup::Snapshot;
use crate::peers::chunk_transfer::{ChunkSet, Received};
use crate::peers::vitals::Condition;
use crate::peers::{
    Arriving, Copied, CopyLabel, FileLabel, FileList, Made, Order, Part, RangeOutcome, Report, SumHead,
    SumLabel, Wanted, WantedBytes, WantedChunks, WantedRow, WantedSlices, WantedSum,
};

const CRATES: &[&str] = &[
    "apps/coordinator",
    "core/identity",
    "core/ledger",
    "core/merkle",
    "core/model",
    "core/plan",
    "core/privacy",
    "core/proofs",
    "core/protocol",
    "core/secagg",
];

const WITHOUT_SAMPLES: &[&str] = &[
    // The stored alliance has these, in its kits, admissions and study file.
    "identity::certificate::Claims",
    "identity::cluster::ClusterFile",
    "identity::enrolment::Admission",
    "model::optimizer::OptimizerSettings",
    "privacy::terms::Request",
    "protocol::study_file::",
    // The charters that release 0.3.0 signed for the test `old_charters` have this.
    "protocol::charter::old::v1::OldRisk",
    // This is the encoding of a charter, which has samples.
    "protocol::charter::encoding::FromBinary",
    "protocol::charter::encoding::FromText",
    // This is a milestone, which has samples, with its checksum. The stored alliance has it in its nodes' kits.
    "coordinator::startup::milestone::store::Checked",
    // This is a ledger's first field, so the ledger's samples have it.
    "protocol::release::Format",
    // These never leave the process.
    "identity::caller::Caller",
    "plan::size::PieceSize",
    "privacy::accounting::Rho",
    // The site's and the trainer's samples have these.
    "model::metrics::measurement::Measurement",
    "secagg::secrets::Secrets",
];

#[test]
fn samples() {
    let all = [client_messages(), client_json(), peer_messages(), log_and_snapshot(), documents()];
    all.iter().for_each(Samples::check);
    assert_every_type_is_sampled(&all, CRATES, WITHOUT_SAMPLES);
}

fn client_messages() -> Samples {
    let mut samples = Samples::new("client-messages", protocols().range());
    samples
        .written("route", &routes(include_str!("../../../core/protocol/src/api.rs")))
        .binary::<Poll>("Poll")
        .binary::<SiteEvent>("SiteEvent")
        .binary::<Option<SiteEvents>>("answer to a Poll")
        .binary::<SiteMessage>("SiteMessage")
        .binary::<Signed<Upload>>("Upload")
        .binary::<Offer>("Offer")
        .binary::<Receipt>("Receipt")
        .binary::<SpeedTest>("SpeedTest")
        .binary::<AgentReport>("AgentReport")
        .binary::<Operation>("Operation")
        .binary::<NewStudy>("NewStudy")
        .binary::<Vec<Name>>("answer to a NewStudy")
        // Layouts are given to the maker whole, so it makes none of their runs.
        .binary::<wardround_proofs::Run>("Run")
        // These are never sent whole, but both sides hash them.
        .binary::<Context>("Context")
        .binary::<Cohort>("Cohort");
    samples
}

fn client_json() -> Samples {
    let mut samples = Samples::new("client-json", protocols().range());
    let waits = variants!(RetryWait: FixedBound { sites }, WaiverAfterBackup { restored_at }, SameModel { study }, RevisionAfterUpgrade {});
    samples
        .json_from("RetryWait", waits)
        .json::<Charters>("Charters")
        .leave_out::<RetryWait>()
        .json::<Problem>("Problem")
        .json::<AbortReason>("AbortReason")
        .json::<Standing>("Standing")
        .json::<Stage>("Stage")
        .json::<Sickness>("Sickness")
        .json::<Status>("Status")
        .json::<wardround_protocol::MissingFigure>("MissingFigure")
        .json::<Health>("Health")
        .json::<Progress>("Progress")
        .json::<SiteStatus>("SiteStatus")
        .json::<Version>("Version")
        .json::<ListedVersion>("ListedVersion")
        .json::<Recovery>("Recovery")
        .json::<ClusterStatus>("ClusterStatus")
        .json::<Vec<Hash>>("consistency proof")
        .json::<StudyQuery>("StudyQuery")
        .json::<StatusQuery>("StatusQuery")
        .json::<UploadQuery>("UploadQuery")
        .json::<OfferQuery>("OfferQuery")
        .json::<ModelQuery>("ModelQuery")
        .json::<CodeQuery>("CodeQuery")
        .json::<VersionQuery>("VersionQuery")
        .json::<AuditQuery>("AuditQuery")
        .json::<ConsistencyQuery>("ConsistencyQuery")
        .json::<OrderQuery>("OrderQuery")
        .json::<MessageQuery>("MessageQuery");
    samples
}

fn peer_messages() -> Samples {
    let mut samples = Samples::new("peer-messages", protocols().range());
    samples
        .written("route", &routes(include_str!("peers/messages.rs")))
        .binary::<Condition>("Condition")
        .binary::<Report>("Report")
        .binary::<Made>("Made")
        .binary::<Order>("MakeVersion")
        .binary::<WantedSlices>("WantedSlices")
        .binary::<Part>("Part")
        .binary::<RangeOutcome>("RangeOutcome")
        .binary::<BootId>("BootId")
        .binary::<FileList>("FileList")
        .binary::<Option<Signed<Rotation>>>("Rotation")
        .binary::<Result<(), String>>("search of the archive")
        .binary::<ChunkSet>("ChunkSet")
        .binary::<Received<BootId>>("answer to a shipment")
        .binary::<WantedSum>("WantedSum")
        .json::<Wanted>("Wanted")
        .json::<Arriving>("Arriving")
        .json::<WantedBytes>("WantedBytes")
        .json::<FileLabel>("FileLabel")
        .json::<CopyLabel>("CopyLabel")
        .binary::<Copied>("Copied")
        .json::<SumLabel>("SumLabel")
        .binary::<SumHead>("SumHead")
        .json::<WantedRow>("WantedRow")
        .json::<WantedChunks>("WantedChunks");
    samples
}

fn log_and_snapshot() -> Samples {
    let mut samples = Samples::new("log-and-snapshot", formats().range());
    samples
        .frozen_before(10, &["Rejection", "Outcome", "Decision", "Entry", "Ledger", "backup"])
        .binary::<Rejection>("Rejection")
        .binary::<Outcome>("Outcome")
        .binary::<Decision>("Decision")
        .binary::<Entry>("Entry")
        .json::<wardround_replica::admission::Milestone>("Milestone")
        .json::<wardround_replica::admission::Record>("Record")
        .binary::<Ledger>("Ledger")
        .binary::<Snapshot>("backup");
    samples
}

/// Audit logs and signed documents outlive the clusters that made them, so every version of them stays readable.
fn documents() -> Samples {
    let mut samples = Samples::new("documents", 0..=formats().newest);
    let about_a_study = variants!(Event:
        Convicted { site, conviction },
        StudyStarted { digest, charter, settings, by },
        Amended { settings, by },
        Restored { version, from_version, hash, signature, by },
        Stopped { by },
        Paused { at_version, by },
        Resumed { by },
        RestoreWaived { waiver, by },
        RevisionProposed { charter, by },
        Approved { site, terms, weight, signature },
        Revised { revision, terms, teams, exposed, frees_clipping },
        Invited { round, base_version, quorum, sites, training },
        CohortFormed { round, context, sites, holders, threshold, neighbours },
        Withdrew { round, site, cause },
        Accepted { round, site, weight, context, hash, signature, update },
        Refused { round, site, reason, count },
        LeftOut { round, sites },
        Voided { round, sites },
        Sealed { round, sites },
        Confirmed { round },
        Opened { round, is_zero },
        Saved { round, version, hash, parent, code, sites, clipped_sites, clip_norm, blurred_sites, metrics, epsilon_spent, zeroed_variances },
        Measured { round },
        Recalibrated { round, cause },
        Aborted { round, reason },
        VersionsLost { after, version },
        InquestOpened { round, row },
        Answered { round, site },
        Suspended { round, site },
        Excused { round, site },
        InquestClosed { round, node_at_fault },
        AggregatorBarred { round, node, false_sum },
        TargetReached { version },
        Scored { round, version, sites, metrics },
        Voted { version, against, result },
        PatienceRanOut { version },
        StudyFinished { version },
        Archived { from, before, location, by },
        DeletionAllowed { rule, by },
        Deleted { from, before },
        TeamsFormed { teams, from_study },
        MandateEnded { cause },
        TeamsOrdered { by },
        KeptOnNodes { version, by };
        except Event::Alliance(_)
    );
    let about_the_alliance = variants!(AllianceEvent:
        Enrolled { site, membership, by },
        Revoked { site, key, by },
        StaffRevoked { role, name, by },
        NodeRevoked { node, by },
        Reinstated { site, by },
        NodeChangeOrdered { change, by },
        NodeChangeCancelled { by },
        NodesChanged { replicas, aggregators },
        NodeMoveOrdered { node, url, by },
        NodeMoved { node, url },
        NodeDestroyed { node, by },
        BackedUp { by },
        ClusterRestored {},
        RestoredClusterFormed {},
        KeyRotated { rotation, by },
        Founded { format },
        Migrated { from_format, format },
        Upgraded { format },
        Checkpoint { checkpoint, signer },
        StillRevoked { role, name },
        RevokedInKit { node, role, name, key }
    );
    let as_a_line = |event: fn(&mut Maker) -> Event| {
        move |maker: &mut Maker| Line {
            seq: maker.make(),
            at: maker.make(),
            study: maker.make(),
            authorship: maker.make(),
            salt: maker.make(),
            event: event(maker),
        }
    };
    samples
        .frozen_before(10, &["audit line", "audit event", "wardround upload v1", "wardround upload proof v1"])
        .frozen_before(10, &["wardround charter v2", "wardround retry waiver v1", "wardround cap permit v1"])
        .json_from("audit line", about_a_study.map(as_a_line))
        .json_from("audit event", about_the_alliance)
        .json::<Receipt>("Receipt")
        .json::<Signed<EnrolmentRequest>>("EnrolmentRequest")
        .json_from(
            "RequestFile",
            [|maker: &mut wardround_samples::Maker| RequestFile {
                request: maker.make(),
                renews: maker.make(),
            }],
        )
        .json::<Signed<Restoration>>("Restoration")
        .json::<crate::startup::revocations::Checked>("revoked.json")
        // The header of a model's file has these.
        .json::<Statistic>("Statistic")
        .json::<wardround_protocol::Risk>("Risk")
        // A charter signs the digest of this.
        .binary::<Layout>("Layout");
    signed::<Charter>(&mut samples);
    samples.binary::<CharterV1>(CharterV1::DOMAIN);
    samples.binary::<CharterV2>(CharterV2::DOMAIN);
    signed::<Checkpoint>(&mut samples);
    signed::<EnrolmentRequest>(&mut samples);
    signed::<Membership>(&mut samples);
    signed::<Restoration>(&mut samples);
    signed::<RestoreWaiver>(&mut samples);
    signed::<Consent>(&mut samples);
    signed::<wardround_protocol::Retention>(&mut samples);
    signed::<Rotation>(&mut samples);
    signed::<Upload>(&mut samples);
    signed::<UploadProof>(&mut samples);
    samples
}

/// A signature covers a statement's domain and its binary encoding, however the statement travels.
fn signed<T: Statement + DeserializeOwned + 'static>(samples: &mut Samples) {
    samples.binary::<T>(T::DOMAIN);
}

/// The paths that a source file names as constants.
fn routes(source: &str) -> Vec<&str> {
    source.lines().filter_map(|line| line.split_once(": &str = \"")?.1.strip_suffix("\";")).collect()
}
