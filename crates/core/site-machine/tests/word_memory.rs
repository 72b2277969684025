//! The memory that masking takes. The test has a process of its own, because it reads that process's peak.

mod play;

use std::fs;

use play::*;
use wardround_identity::Digest;
use wardround_model::Stored;
use wardround_plan::Words;
use wardround_protocol::{SiteEvent, Slice, Stage};
use wardround_site_machine::Effect;

fn status_bytes(key: &str) -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix(key)).unwrap();
    1024 * line.trim_end_matches("kB").trim().parse::<u64>().unwrap()
}

#[test]
fn no_plan_has_a_site_hold_words_of_more_than_three_times_its_model() {
    rayon::ThreadPoolBuilder::new().num_threads(4).build_global().unwrap();
    let mut play = Play::with_parameters(4 << 20);
    play.invite_and_deal();
    let mut formed = play.form();
    (formed.context.plan.words, formed.context.plan.digits) = (Words::Wide, vec![u8::MAX]);
    play.tell(0, Stage::Upload, [SiteEvent::Placement(play.placement(&formed, 0))]);
    let Some(Effect::Mask(job)) = play.step_only(0, play.trained(0.5)).pop() else { panic!("no mask job") };

    fs::write("/proc/self/clear_refs", "5").unwrap();
    let before = status_bytes("VmRSS:");
    let mut effects = play.sites[0].step(job.run(), wardround_identity::Time::now(), &mut rand::rng());
    let Some(Effect::Upload(outgoing)) = effects.pop() else { panic!("no upload") };
    let (words, mut hasher) = (outgoing.words.unwrap(), blake3::Hasher::new());
    while hasher.count() < words.size() {
        hasher.update(&words.piece_at(hasher.count(), 1_000_003).unwrap());
    }
    let slice = Slice::cut(&words, 5_000_000..5_000_100).unwrap();
    let (held, model) = (status_bytes("VmHWM:") - before, play.model.bytes().len() as u64);

    assert_eq!(Digest::from(hasher.finalize()), outgoing.upload.body.hash);
    assert!(slice.open(&outgoing.upload.body.hash, 5_000_000..5_000_100).is_some());
    assert!(words.size() > 6 * model && held < 3 * model, "{held} bytes for {} of words", words.size());
}
