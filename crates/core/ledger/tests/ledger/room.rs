//! The free space with which a round may start.

use wardround_protocol::Room;

const UPLOAD: u64 = 1 << 30;

#[test]
fn a_round_starts_only_with_the_room_to_take_its_last_upload_and_to_work_on_the_sum() {
    for (sites, to_spare) in (3..=40).flat_map(|sites| (0..40).map(move |uploads| (sites, uploads * UPLOAD)))
    {
        let room = Room::of_sizes(sites as u32, UPLOAD / 2, UPLOAD, 0);
        let at_first = room.for_versions(1) + to_spare;
        let is_kept_whole = room.can_keep_whole(at_first, UPLOAD, sites, 0);
        // One node gets every upload, or else the sums of itself, of two peers and of one that has died.
        let kept = |accepted: u64| if is_kept_whole { accepted } else { accepted.min(4) };
        for accepted in 0..sites {
            let free = at_first - kept(accepted) * UPLOAD;
            assert!(free >= Room::for_an_upload(UPLOAD, is_kept_whole, kept(accepted)), "{sites} sites");
            assert!(!is_kept_whole || room.can_keep_whole(free, UPLOAD, sites, accepted));
        }
        assert!(at_first - kept(sites) * UPLOAD > Room::WORKING_UPLOADS * UPLOAD + room.version_bytes);
    }
}
