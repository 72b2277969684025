//! The free space with which a round may start.

use wardround_fixtures::CurrentStudy;
use wardround_protocol::{Room, Settings};

use crate::rig::*;

#[test]
fn a_round_of_few_sites_starts_only_with_the_room_to_take_its_last_upload() {
    const UPLOAD: u64 = 1 << 30;
    let rig = Rig::new();
    let study = rig.ledger.study().unwrap();
    let charter = &study.charter.body;
    for invite in [3, 4, 18, 30] {
        let settings = Settings { invite, ..study.settings.clone() };
        let room = Room::for_study(charter, &settings, charter.tensors.fixed_bytes + UPLOAD, None);
        let before_the_last = room.round_bytes.saturating_sub(u64::from(invite - 1) * UPLOAD);
        assert!(before_the_last >= (1 + Room::SPARE_UPLOADS) * UPLOAD, "{invite} sites");
    }
}
