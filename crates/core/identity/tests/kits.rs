use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use tempfile::{TempDir, tempdir};
use wardround_identity::{
    Admission, Anchor, EnrolmentRequest, Kit, KitError, NodeAddress, Role, Root, Terms, Time,
};

const HOUR: Duration = Duration::from_secs(3600);
const ANCHOR: Anchor = Anchor { size: 1, root: wardround_merkle::Hash([1; 32]) };

fn root() -> Root {
    Root::generate(vec![NodeAddress { id: 1, url: "https://one.example.org:443".into(), voter: true }])
}

fn site(root: &Root) -> Kit {
    root.kit("site-0".parse().unwrap(), Role::Site, &Terms::default())
}

fn saved(kit: &Kit) -> TempDir {
    let dir = tempdir().unwrap();
    kit.save(&dir).unwrap();
    dir
}

#[test]
fn only_nodes_hold_the_cluster_key_nobody_holds_the_root_key_and_keys_are_private() {
    let root = root();
    let (site, node) = (saved(&site(&root)), saved(&root.node_kit(1, &Terms::default())));
    assert!(Kit::load(&node).unwrap().cluster.is_some());
    assert!(!site.path().join("cluster.key").exists());
    assert!(Root::load(&node).is_err());
    for key in ["identity.key", "cluster.key"] {
        assert_eq!(fs::metadata(node.path().join(key)).unwrap().permissions().mode() & 0o777, 0o600);
    }
}

#[test]
fn a_renewal_is_due_at_half_life_reaches_every_clone_and_outlasts_a_restart() {
    let root = root();
    let dir = saved(&site(&root));
    let kit = Kit::load(&dir).unwrap();
    let (clone, start) = (kit.clone(), kit.certificate().issued_at());
    assert!(!kit.renewal_due(start + 11 * HOUR) && kit.renewal_due(start + 12 * HOUR));

    let renewed = root.cluster.issue(&kit.membership(), start + 12 * HOUR, 24 * HOUR);
    kit.renewed(renewed.clone()).unwrap();
    assert_eq!(clone.certificate(), renewed);
    assert_eq!(Kit::load(&dir).unwrap().certificate(), renewed);
}

#[test]
fn no_renewal_is_due_once_the_certificate_ends_with_the_membership() {
    let terms = Terms { not_after: Time::now() + HOUR, ..Terms::default() };
    assert!(!root().node_kit(1, &terms).renewal_due(terms.not_after));
}

#[test]
fn a_kit_keeps_its_certificate_when_offered_anothers() {
    let root = root();
    let kit = site(&root);
    let own = kit.certificate();
    assert!(matches!(kit.renewed(site(&root).certificate()), Err(KitError::NotOurs)));
    let foreign = Root::generate(vec![]).issue(&kit.membership(), Time::now(), HOUR);
    assert!(matches!(kit.renewed(foreign), Err(KitError::Unfit(_))));
    assert_eq!(kit.certificate(), own);
}

#[test]
fn a_renewal_holds_in_memory_when_it_cannot_be_stored() {
    let root = root();
    let dir = saved(&site(&root));
    let kit = Kit::load(&dir).unwrap();
    // Permissions would not stop a test that runs as root.
    fs::remove_file(dir.path().join("certificate.pem")).unwrap();
    fs::create_dir(dir.path().join("certificate.pem")).unwrap();
    let renewed = root.cluster.issue(&kit.membership(), Time::now(), HOUR);
    kit.renewed(renewed.clone()).unwrap();
    assert_eq!(kit.certificate(), renewed);
}

#[test]
fn no_key_is_ever_overwritten() {
    let root = root();
    let dir = saved(&site(&root));
    assert!(matches!(site(&root).save(&dir), Err(KitError::Occupied { .. })));
    let dir = tempdir().unwrap();
    root.save(&dir).unwrap();
    assert!(matches!(Root::create(&dir, vec![]), Err(KitError::Occupied { .. })));
    assert_eq!(Root::load(&dir).unwrap().public(), root.public());
}

#[test]
fn each_damaged_file_is_named() {
    let kit = root().node_kit(1, &Terms::default());
    let whole = saved(&kit);
    for file in fs::read_dir(&whole).unwrap() {
        let (name, dir) = (file.unwrap().file_name(), saved(&kit));
        fs::write(dir.path().join(&name), "nonsense").unwrap();
        let error = Kit::load(&dir).unwrap_err().to_string();
        assert!(error.contains(name.to_str().unwrap()), "{error}");
    }
}

#[test]
fn an_admission_completes_only_the_kit_that_asked_for_it() {
    let (root, ours, theirs) = (root(), tempdir().unwrap(), tempdir().unwrap());
    let request = EnrolmentRequest::create(ours.path(), "mercy".parse().unwrap()).unwrap();
    let mut altered = EnrolmentRequest::create(theirs.path(), "mercy".parse().unwrap()).unwrap();
    altered.body.key = request.body.key;
    assert!(Admission::grant(&root, &altered, &Terms::default()).is_err());

    let admission = Admission::grant(&root, &request, &Terms::default()).unwrap();
    assert!(matches!(admission.clone().accept(theirs.path()), Err(KitError::NotOurs)));
    let kit = admission.accept(ours.path()).unwrap();
    assert_eq!((kit.role(), kit.key.public(), kit.nodes), (Role::Site, request.body.key, root.nodes));
}

#[test]
fn a_copy_of_a_new_cluster_key_opens_only_for_the_node_that_it_was_made_for() {
    let mut root = root();
    let [kept, stolen] = [1, 2].map(|id| root.node_kit(id, &Terms::default()));
    let rotation = root.rotate([1], ANCHOR);
    // Even with the root's signature on the swap, the other node's copy is of no use.
    let mut swapped = rotation.body.clone();
    swapped.copies[0].node = 2;
    for offered in [&rotation, &root.sign(swapped)] {
        stolen.accept_rotation(offered).unwrap();
        assert!(stolen.cluster_key().is_none() && stolen.certificate().epoch() == 1);
    }
    kept.accept_rotation(&rotation).unwrap();
    assert_eq!(kept.cluster_key().unwrap().key.public(), rotation.body.membership.body.key);
    assert_eq!(Kit::load(saved(&kept)).unwrap().certificate().epoch(), 2);
}

#[test]
fn a_kit_never_goes_back_to_an_older_cluster_key() {
    let mut root = root();
    let dir = saved(&site(&root));
    let [one, another] = [(); 2].map(|()| Kit::load(&dir).unwrap());
    let (second, third) = (root.rotate([1], ANCHOR), root.rotate([1], ANCHOR));
    one.accept_rotation(&third).unwrap();
    for kit in [&one, &another] {
        kit.accept_rotation(&second).unwrap();
    }
    let kit = Kit::load(&dir).unwrap();
    assert_eq!((one.epoch(), kit.epoch()), (3, 3));
    let from_the_thief = root.cluster.issue(&kit.membership(), Time::now(), HOUR);
    assert!(matches!(kit.renewed(from_the_thief), Err(KitError::Unfit(_))));
}

#[test]
fn the_roots_round_trip_reaches_every_kit_and_outlasts_a_change_of_addresses() {
    let (mut root, root_dir, hospital) = (root(), tempdir().unwrap(), tempdir().unwrap());
    let slow = 600.try_into().unwrap();
    root.round_trip = slow;
    root.save(&root_dir).unwrap();
    let root = Root::load(&root_dir).unwrap();
    assert_eq!(Kit::load(saved(&root.node_kit(1, &Terms::default()))).unwrap().round_trip, slow);

    let request = EnrolmentRequest::create(hospital.path(), "mercy".parse().unwrap()).unwrap();
    let mut admission = Admission::grant(&root, &request, &Terms::default()).unwrap();
    admission.nodes.push(NodeAddress { id: 2, url: "https://two.example.org".into(), voter: true });
    admission.accept(hospital.path()).unwrap().store_addresses(|known| known[1..].to_vec());
    let kit = Kit::load(&hospital).unwrap();
    assert_eq!((kit.nodes.len(), kit.round_trip), (1, slow));
}

#[test]
fn a_node_replaces_a_certificate_that_a_wrong_clock_dated_in_the_future() {
    let (root, now, hour) = (Root::generate(vec![]), Time::now(), Duration::from_secs(3600));
    for hours_ahead in [13, 25, 20_000] {
        let kit = root.node_kit(1, &Terms::default());
        kit.renew_with_cluster_key(now + hours_ahead * hour).unwrap();
        assert!(kit.certificate().check_time(now).is_err());
        kit.renew_with_cluster_key(now).unwrap();
        assert_eq!((kit.certificate().issued_at(), kit.certificate().lifetime()), (now, 24 * hour));
    }
}
