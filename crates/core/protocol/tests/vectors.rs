//! Pins the bytes of every signed statement. A change here breaks every deployed agent.
//!
//! After a deliberate change, write the file anew with `WRITE_VECTORS=1 cargo test --workspace --test vectors`.

use std::collections::BTreeMap;
use std::{env, fs};

use serde::Serialize;
use wardround_identity::{
    Anchor, Digest, EncryptedKeys, Membership, Name, Role, Rotation, Signed, SigningKey, Time, codec,
};
use wardround_model::{DType, Layout, Tensor, UpdateLimits};
use wardround_protocol::*;
use wardround_secagg::{HolderIndex, ListIndex, Ring, RingIndex, Secret, Secrets};

const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../spec/vectors/messages.json");
const ROUND: u64 = 7;

struct Site {
    key: SigningKey,
    membership: Signed<Membership>,
    secrets: Secrets,
}

#[test]
fn the_committed_vectors_are_what_the_code_makes() {
    let made = serde_json::to_string_pretty(&vectors()).unwrap() + "\n";
    if env::var_os("WRITE_VECTORS").is_some() {
        fs::write(FILE, &made).unwrap();
    }
    let advice = "if that is meant, run: WRITE_VECTORS=1 cargo test --workspace --test vectors";
    assert_eq!(made, fs::read_to_string(FILE).unwrap(), "a signed statement has changed; {advice}");
}

/// The root's key has the seed `[100; 32]`. Site `i` has `[i; 32]`, and `[10 + i; 32]` for its round's secrets.
fn vectors() -> BTreeMap<&'static str, String> {
    let root = SigningKey::from_seed([100; 32]);
    let sites: Vec<_> = (0..3).map(|index| Site::new(index, &root)).collect();
    let layout = layout_digest(&Layout::new(vec![Tensor::new("w", [2, 3], DType::F32)]));
    let charter = root.sign(Charter {
        name: "sepsis".parse().unwrap(),
        signed_at: Time(1_000),
        first_model: Digest::of(b"model"),
        model_bytes: 5,
        tensors: Default::default(),
        layout,
        fixed_part: Digest::of(b"header"),
        least_quorum: 3,
        colluders: 1,
        max_weight: 1_000,
        blur: Vec::new(),
        round_limits: Some(Default::default()),
        limits: UpdateLimits::uniform(1.0),
        outlier_factor: 4,
        precision: 0.001,
        max_rounds: 100,
        privacy: None,
        metrics: Default::default(),
        least_training_ms: 150_000,
        hyperparameters: Hyperparameters {
            trainer_settings: r#"{"batch":128}"#.into(),
            amendable: [("settings.batch".into(), Range::new(64.0, 256.0))].into(),
            ..Hyperparameters::default()
        },
        sums: Default::default(),
        disclosure: Default::default(),
        shown_sites: Default::default(),
        schedule: None,
        best: None,
        scores_last: false,
        delegation: None,
        read_from: None,
        accepted_risks: Default::default(),
        local_from: None,
        members: Default::default(),
        purpose: None,
        data: None,
        trainer: None,
        revision: None,
        series: None,
    });
    let study = charter.body.digest();
    let committee = Committee { holders: sites.iter().map(|site| site.holder(study)).collect() };
    let deals: Vec<_> = sites.iter().map(|site| site.deal(study, &committee)).collect();
    let member = |(site, deal): (&Site, &Deal)| Member {
        membership: site.membership.clone(),
        dealing: deal.dealing.clone(),
    };
    let cohort = Cohort::arrange(sites.iter().zip(&deals).map(member).collect());
    let invitation = Invitation {
        extension_ms: 30_000,
        round: ROUND,
        charter: charter.clone(),
        base: Version { number: 0, hash: charter.body.first_model, bytes: charter.body.model_bytes },
        quorum: 3,
        expected_training_ms: 600_000,
        trainer_settings: r#"{"steps":20}"#.into(),
        teams: Default::default(),
        idle_sites: Default::default(),
        contested_tensor: None,
        local_from: Vec::new(),
        returns: Vec::new(),
        is_scoring: false,
        best: None,
        training: wardround_protocol::Training::new(ROUND),
    };
    let context = Context {
        study,
        round: ROUND,
        invitation: invitation.digest(),
        committee: committee.digest(),
        cohort: cohort.tree().root(),
        ring: Ring::complete(3),
        quorum: 3,
        weights: cohort.weights(),
        plan: Default::default(),
        rotation: None,
        is_scoring: false,
    };
    let by_ring_index =
        || cohort.members.iter().map(|member| committee.holder_index_of(member.site()).unwrap().position());
    let seal = Seal {
        uploads: by_ring_index().map(|index| Some(sites[index].upload(&context))).collect(),
        side: None,
    };
    let first = &sites[0];
    let confirmation = first.key.sign(Confirmation {
        study: context.study,
        round: ROUND,
        context: context.digest(),
        seal: seal.digest(),
    });
    BTreeMap::from([
        ("membership", hex(&first.membership)),
        ("rotation", hex(&rotation(&root))),
        ("charter", hex(&charter)),
        ("invitation", hex(&invitation)),
        ("keys", hex(&committee.holders[HolderIndex(0)].keys)),
        ("dealing", hex(&deals[0].dealing)),
        ("binding", hex(&deals[0].dealing.body.binding())),
        ("context", hex(&context)),
        ("upload", hex(&first.upload(&context))),
        ("upload proof", hex(&first.upload_proof(&context))),
        ("seal", hex(&seal)),
        ("confirmation", hex(&confirmation)),
        ("complaint", hex(&first.complaint(&context, &cohort.members[RingIndex(1)].dealing.body))),
        ("release", hex(&first.release(&context, by_ring_index().map(|index| &deals[index])))),
    ])
}

/// The new cluster key has the seed `[101; 32]`, and node 1's rotation key has `[102; 32]`.
fn rotation(root: &SigningKey) -> Signed<Rotation> {
    let key = SigningKey::from_seed([101; 32]);
    let (name, role) = ("cluster".parse().unwrap(), Role::Cluster { epoch: 2 });
    let membership = Membership { name, role, key: key.public(), region: None, not_after: Time(2_000) };
    let copies = vec![EncryptedKeys::new(1, &[key], &membership, &SigningKey::from_seed([102; 32]))];
    let anchor = Some(Anchor { size: 1, root: wardround_merkle::Hash::of_leaf(b"line") });
    root.sign(Rotation { membership: root.sign(membership), anchor, copies })
}

impl Site {
    fn new(index: u8, root: &SigningKey) -> Self {
        let (key, name) = (SigningKey::from_seed([index; 32]), format!("site-{index}").parse().unwrap());
        let membership =
            Membership { name, role: Role::Site, key: key.public(), region: None, not_after: Time(2_000) };
        Self { key, membership: root.sign(membership), secrets: Secrets::from_seed([10 + index; 32]) }
    }

    fn name(&self) -> Name {
        self.membership.body.name.clone()
    }

    fn holder(&self, study: Digest) -> Holder {
        let keys = Keys { study, round: ROUND, site: self.name(), share_key: self.secrets.share_key() };
        Holder { membership: self.membership.clone(), keys: self.key.sign(keys) }
    }

    fn deal(&self, study: Digest, committee: &Committee) -> Deal {
        let (keys, signer) = (committee.share_keys(), self.key.public());
        let binding = binding(&study, ROUND, &committee.digest(), &self.name(), &signer);
        let (terms, encrypted_shares) =
            self.secrets.deal(binding.as_bytes(), &keys, committee.threshold(1)).unwrap();
        let (site, committee, mask_key) = (self.name(), committee.digest(), self.secrets.mask_key());
        let possession = self.secrets.prove_mask_key(binding.as_bytes());
        let dealing = Dealing {
            study,
            round: ROUND,
            site,
            signer,
            committee,
            mask_key,
            possession,
            weight: 100,
            terms,
            noise: None,
            update: wardround_protocol::UpdateId { training: ROUND, tag: 0 },
        };
        Deal { dealing: self.key.sign(dealing), encrypted_shares }
    }

    fn upload(&self, context: &Context) -> Signed<Upload> {
        self.key.sign(Upload {
            study: context.study,
            round: ROUND,
            site: self.name(),
            context: context.digest(),
            hash: Digest::of(b"words"),
        })
    }

    fn upload_proof(&self, context: &Context) -> Signed<UploadProof> {
        let Upload { study, round, site, context, hash: words } = self.upload(context).body;
        let [statement, commitments, proof] =
            ["statement", "commitments", "proof"].map(|it| Digest::of(it.as_bytes()));
        let (ring_index, pledge) = (RingIndex(0), None);
        self.key.sign(UploadProof {
            study,
            round,
            site,
            context,
            words,
            ring_index,
            pledge,
            statement,
            commitments,
            proof,
        })
    }

    /// As the holder in holder index 0, of the dealer at place 1. It is false, since the ciphertext opens.
    fn complaint(&self, context: &Context, dealing: &Dealing) -> Signed<Complaint> {
        let disclosure = self.secrets.complain(dealing.binding().as_bytes(), &dealing.terms);
        self.key.sign(Complaint {
            study: context.study,
            round: ROUND,
            context: context.digest(),
            holder_index: HolderIndex(0),
            ring_index: RingIndex(1),
            disclosure,
        })
    }

    /// As the holder in holder index 0, with every site counted.
    fn release<'a>(&self, context: &Context, deals: impl Iterator<Item = &'a Deal>) -> Signed<Release> {
        let open = |Deal { dealing, encrypted_shares }: &Deal| {
            let (binding, terms) = (dealing.body.binding(), &dealing.body.terms);
            Some(
                self.secrets
                    .open(
                        binding.as_bytes(),
                        terms,
                        HolderIndex(0),
                        &encrypted_shares[HolderIndex(0)],
                        Secret::SelfSeed,
                    )
                    .unwrap(),
            )
        };
        self.key.sign(Release {
            study: context.study,
            round: ROUND,
            context: context.digest(),
            holder_index: HolderIndex(0),
            secret: Secret::SelfSeed,
            shares: deals.map(open).collect(),
        })
    }
}

fn hex(value: &impl Serialize) -> String {
    codec::encode(value).iter().map(|byte| format!("{byte:02x}")).collect()
}
