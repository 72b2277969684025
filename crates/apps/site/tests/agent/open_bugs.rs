//! Bugs that are still open. Each test asserts the promise, and `journal/bugs/NAME.md` has the cause.

use tokio::time::sleep;
use wardround_protocol::{Stage, WithdrawalCause};

use crate::aggregators::behind_a_liar;
use crate::fake::Lie;
use crate::play::Play;
use crate::rig::*;

/// A coordinator can craft a model on which an update exceeds its limit only if one particular patient is in the records.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: telling-withdrawal")]
async fn the_coordinator_cannot_tell_that_one_sites_update_was_out_of_range() {
    let mut rig = Rig::new();
    rig.script.send_modify(|script| script.value = Some(1e9 * PLANTED));
    rig.boot();
    rig.invite().await;
    rig.until(|_| rig.script.borrow().begun == 1).await;
    sleep(10 * SECOND).await;
    let is_told = withdrew(&rig.state(), WithdrawalCause::OutOfRange);
    assert!(!is_told, "known issue: telling-withdrawal: the site says so under its name");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: aggregator-holds-its-sites")]
async fn a_forged_invitation_from_an_aggregator_does_not_stop_the_site_at_the_next_true_one() {
    let (mut rig, aggregator) = behind_a_liar(Play::new(), Lie::ForgesInvitations).await;
    rig.invite().await;
    rig.state().nodes[aggregator].lie = None;
    rig.next_round();
    rig.announce(Stage::Keys, [rig.play.invitation()]);
    sleep(60 * SECOND).await;
    let has_stopped = rig.path("evidence.json").exists();
    assert!(!has_stopped, "known issue: aggregator-holds-its-sites: it blames the coordinator");
}
