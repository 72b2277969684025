use proptest::prelude::*;

use super::*;
use crate::{Caller, ClusterKey, Kit, Root, Terms};

const HOUR: Duration = Duration::from_secs(3600);

fn site_of(root: &Root) -> Kit {
    root.kit("site-0".parse().unwrap(), Role::Site, &Terms::default())
}

#[test]
fn the_cluster_key_renews_a_member_but_never_past_its_membership() {
    let root = Root::generate(vec![]);
    let (member, now) = (site_of(&root).membership(), Time::now());
    let renewed = root.cluster.issue(&member, now, HOUR);
    assert_eq!(renewed.verify(&root.public()), Ok(&member.body));
    assert_eq!(renewed.not_after(), now + HOUR);
    assert_eq!(root.cluster.issue(&member, now, Duration::MAX).not_after(), member.body.not_after);
}

#[test]
fn a_stolen_cluster_key_can_invent_no_member_swap_no_key_and_extend_no_membership() {
    let root = Root::generate(vec![]);
    let (member, cluster, thief) =
        (site_of(&root).membership(), &root.cluster, SigningKey::generate().public());
    let forge = |subject: &Signed<Membership>, key, not_after| {
        let issuer = Some(cluster.membership.clone());
        let claims = Claims { subject: subject.clone(), issuer, issued_at: Time::now(), not_after };
        claims.sign(key, &cluster.key).verify(&root.public()).err()
    };
    let invented = cluster.key.sign(Membership { key: thief, ..member.body.clone() });
    let end = member.body.not_after;
    assert_eq!(forge(&member, &member.body.key, end), None);
    assert_eq!(forge(&invented, &thief, end), Some(BadCertificate::ForeignMember));
    assert_eq!(forge(&member, &thief, end), Some(BadCertificate::WrongKey));
    assert_eq!(forge(&member, &member.body.key, end + HOUR), Some(BadCertificate::Outlasting));
}

#[test]
fn a_member_cannot_renew_itself() {
    let root = Root::generate(vec![]);
    let site = site_of(&root);
    for issuer in [None, Some(site.membership()), Some(root.cluster.membership.clone())] {
        let forged = Certificate::issue(&site.key, issuer.as_ref(), &site.membership(), Time::now(), HOUR);
        assert_eq!(forged.verify(&root.public()), Err(BadCertificate::ForeignIssuer));
    }
    let ClusterKey { key, membership } = Root::generate(vec![]).cluster;
    let foreign = Certificate::issue(&key, Some(&membership), &site.membership(), Time::now(), HOUR);
    assert_eq!(foreign.verify(&root.public()), Err(BadCertificate::ForeignIssuer));
}

#[test]
fn clock_skew_is_forgiven_at_the_start_only() {
    let root = Root::generate(vec![]);
    let (now, tick) = (Time::now(), Duration::from_millis(1));
    let certificate = root.issue(&site_of(&root).membership(), now, HOUR);
    assert_eq!(certificate.check_time(now - Certificate::CLOCK_SKEW), Ok(()));
    assert_eq!(
        certificate.check_time(now - Certificate::CLOCK_SKEW - tick),
        Err(BadCertificate::NotYetValid(now))
    );
    assert_eq!(certificate.check_time(now + HOUR), Ok(()));
    assert_eq!(certificate.check_time(now + HOUR + tick), Err(BadCertificate::Expired(now + HOUR)));
}

#[test]
fn survives_both_encodings() {
    let certificate = site_of(&Root::generate(vec![])).certificate();
    assert_eq!(codec::decode(&codec::encode(&certificate)), Ok(certificate.clone()));
    let json = serde_json::to_string(&certificate).unwrap();
    assert_eq!(serde_json::from_str::<Certificate>(&json).unwrap(), certificate);
}

proptest! {
    #[test]
    fn a_damaged_certificate_proves_nothing_new(
        changes in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>()), 1..4),
    ) {
        let root = Root::generate(vec![]);
        let genuine = site_of(&root).certificate();
        let mut der = genuine.der().to_vec();
        for (index, byte) in changes {
            *index.get_mut(&mut der) = byte;
        }
        let caller = |der| Caller::proved_by(der, &root.public());
        prop_assert!(caller(&der) == Caller::Stranger || caller(&der) == caller(genuine.der()));
    }
}
