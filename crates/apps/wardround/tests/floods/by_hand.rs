//! Plays one site's upload by hand, while its agent keeps it in the cohort.

use std::time::Duration;

use tokio::time::sleep;
use wardround_client::{Error, Node};
use wardround_fixtures::ByHand;
use wardround_identity::{Kit, Signed};
use wardround_protocol::{Offer, Placement, Poll, SiteEvent, Upload, UploadFormat, UploadQuery};
use wardround_trainer::{Failure, Task, Trained, Trainer};

use crate::ward::Ward;

pub const PARAMETERS: usize = 100;
pub const PAUSE: Duration = Duration::from_millis(5);

/// Keeps its site in the cohort, and leaves the upload to the test.
pub struct Endless;

/// A site in the cohort of a round.
pub struct Dealt {
    pub format: UploadFormat,
    placement: Placement,
    kit: Kit,
}

impl Trainer for Endless {
    async fn samples(&mut self) -> Result<u64, Failure> {
        Ok(10)
    }

    async fn train(&mut self, _: Task) -> Result<Trained, Failure> {
        std::future::pending().await
    }
}

impl Dealt {
    /// Waits for the cohort.
    pub async fn wait_for(ward: &Ward, kit: &Kit) -> Self {
        let (charter, node) = (ward.charter(), Node::all(kit).remove(0));
        let poll = Poll { study: charter.digest(), ..Poll::default() };
        loop {
            for event in node.poll(&poll).await.into_iter().flat_map(|site_events| site_events.events) {
                if let SiteEvent::Placement(placement) = event {
                    let format = placement.context.format(ward.model.layout(), &charter).unwrap();
                    return Self { format, placement: Placement::clone(&placement), kit: kit.clone() };
                }
            }
            sleep(PAUSE).await;
        }
    }

    pub fn by_hand(&self) -> ByHand<'_> {
        ByHand { placement: &self.placement, format: &self.format, key: &self.kit.key }
    }
}

/// Offers the upload, and sends what the node lacks of `bytes`, until the node has a verdict or has all of those.
pub async fn send(node: &Node, upload: &Signed<Upload>, bytes: &[u8]) -> Result<Offer, Error> {
    let Upload { study, round, .. } = upload.body;
    loop {
        let answer = match node.offer(upload).await {
            Ok(Offer::SendFrom(offset)) => {
                node.upload(UploadQuery::new(study, round, offset), bytes[offset as usize..].to_vec()).await
            }
            other => other,
        };
        match answer {
            Ok(Offer::Wait) | Err(Error::Unavailable(_)) => sleep(PAUSE).await,
            answer => return answer,
        }
    }
}
