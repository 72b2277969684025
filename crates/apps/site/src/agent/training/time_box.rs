//! Works out how long the trainer may take, if its update is to arrive at the round's deadline.
//!
//! The site allows for its own [uplink and prover](super::uplink), and never for the queue at the nodes. If it did, all sites
//! would stop early together and queue again. The round waits for that queue instead. The coordinator can slow a
//! download or misstate the round's age, so the trainer gets the charter's least training time even if less is left.

use std::time::Duration;

/// One site's view of the round, at the moment at which it has the model.
pub struct TimeBox {
    pub length: Duration,
    /// How long after the box the round's deadline is.
    pub extension: Duration,
    /// The time since the invitation.
    pub age: Duration,
    /// How long the site's download took, queueing included.
    pub download: Duration,
    /// How long its own link needs for the upload.
    pub upload: Duration,
    /// How long it needs for the proof, which it makes during the upload.
    pub proof: Duration,
}

/// Uploads are spread over at most this share of the box.
const LONGEST_SPREAD: f64 = 0.1;
/// An upload is about twice as long as a download, which is usually a compact step.
const UPLOAD_PER_DOWNLOAD: u32 = 2;
/// Leaves time for masking, and for resuming a broken connection.
const MARGIN: f64 = 1.05;

impl TimeBox {
    /// The time left for training, or `None` if the round sets no time. `draw` is random, between 0 and 1.
    ///
    /// A site on a thin link starts its upload just in time. Those on fast links would all start in the last seconds,
    /// so each starts at a random moment of a span that is long enough for the nodes to serve them all. The nodes have
    /// just served everyone's download, so its length gives that span. It is next to nothing if the nodes have room.
    pub fn time_left(&self, draw: f64) -> Option<Duration> {
        let spread = (self.download * UPLOAD_PER_DOWNLOAD).min(self.length.mul_f64(LONGEST_SPREAD));
        let upload_starts_before_end = self.delivery().max(spread.mul_f64(draw));
        (!self.length.is_zero())
            .then(|| (self.length + self.extension).saturating_sub(self.age + upload_starts_before_end))
    }

    /// The time from the end of training until the site has delivered, if the nodes have room.
    pub fn delivery(&self) -> Duration {
        self.upload.max(self.proof).mul_f64(MARGIN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds that are left of a ten-minute box, for the earliest and the latest draw.
    fn seconds_left(download_s: u64, upload_s: u64) -> [u64; 2] {
        seconds_left_with_proof(download_s, upload_s, 0)
    }

    fn seconds_left_with_proof(download_s: u64, upload_s: u64, proof_s: u64) -> [u64; 2] {
        let [length, download, upload] = [600, download_s, upload_s].map(Duration::from_secs);
        let time_box = TimeBox {
            length,
            extension: Duration::ZERO,
            age: download,
            download,
            upload,
            proof: Duration::from_secs(proof_s),
        };
        [1.0, 0.0].map(|draw| time_box.time_left(draw).unwrap().as_secs_f64().round() as u64)
    }

    #[test]
    fn a_thin_link_starts_just_in_time_whatever_its_draw() {
        assert_eq!(seconds_left(30, 200), [360, 360]);
        assert_eq!(seconds_left(30, 6400), [0, 0]);
    }

    #[test]
    fn a_proof_costs_training_time_only_if_it_is_slower_than_the_link() {
        assert_eq!(seconds_left_with_proof(30, 200, 150), [360, 360]);
        assert_eq!(seconds_left_with_proof(30, 10, 200), [360, 360]);
    }

    #[test]
    fn fast_links_spread_out_only_as_far_as_the_nodes_are_busy_and_over_a_tenth_of_the_box_at_most() {
        assert_eq!(seconds_left(1, 0), [597, 599]);
        assert_eq!(seconds_left(20, 0), [540, 580]);
        assert_eq!(seconds_left(200, 0), [340, 400]);
    }
}
