//! A site that offers two different updates, often enough that its refusals queue for their audit lines.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use wardround_client::{Error, Node};
use wardround_fixtures::zeros;
use wardround_identity::{Digest, Signed};
use wardround_protocol::{Line, Offer, Poll, Receipt, Refusal, SiteEvent, Upload, UploadQuery};
use wardround_trainer::{Failure, Task, Trained, Trainer};

use crate::ward::{STALL, Ward};

const PARAMETERS: usize = 100;
/// More lines than a caller gets at once. From then on, each refusal waits for up to half a second.
const PAST_THE_BURST: usize = 80;
const CALLERS: usize = 8;
const PAUSE: Duration = Duration::from_millis(5);

/// Keeps its site in the cohort, and leaves the upload to the test.
struct Endless;

impl Trainer for Endless {
    async fn samples(&mut self) -> Result<u64, Failure> {
        Ok(10)
    }

    async fn train(&mut self, _: Task) -> Result<Trained, Failure> {
        std::future::pending().await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn bytes_that_are_accepted_while_their_refusal_waits_for_its_line_are_not_refused() {
    timeout(STALL, offer_two_updates()).await.expect("the test stalled");
}

async fn offer_two_updates() {
    let ward = Ward::open(3, PARAMETERS, 1).await;
    let _agents = ward.start_agents(|| Endless);
    let (kit, nodes) = (&ward.alliance.sites[0], Node::all(&ward.alliance.sites[0]));
    let (blank, len) = blank_upload(&ward, &nodes[0]).await;
    let sign = |byte| kit.key.sign(Upload { hash: Digest::of(&vec![byte; len]), ..blank.clone() });
    let (first, second) = (sign(1), sign(2));

    // One node expects the first update, and so refuses the second. Meanwhile another node takes the second.
    while !matches!(nodes[0].offer(&first).await, Ok(Offer::SendFrom(0))) {
        sleep(PAUSE).await;
    }
    let refusals = watch::Sender::new(BTreeSet::new());
    let offers = join_all((0..CALLERS).map(|_| offer_until_accepted(&nodes[0], &second, &refusals)));
    let upload = async {
        refusals.subscribe().wait_for(|lines| lines.len() >= PAST_THE_BURST).await.unwrap();
        deliver(&nodes[1], &second, &vec![2; len]).await
    };
    let (_, receipt) = tokio::join!(offers, upload);

    let accepted = serde_json::from_str::<Line>(&receipt.line).unwrap();
    let last_refusal = *refusals.borrow().last().unwrap();
    assert!(last_refusal < accepted.seq, "line {last_refusal} refuses what line {} accepts", accepted.seq);
}

/// Waits for the cohort. Returns the first site's upload with a made-up hash, and the length that its bytes must have.
async fn blank_upload(ward: &Ward, node: &Node) -> (Upload, usize) {
    let (charter, site) = (ward.charter(), ward.alliance.sites[0].name());
    let poll = Poll { study: charter.digest(), ..Poll::default() };
    let placement = loop {
        let mut events = node.poll(&poll).await.into_iter().flat_map(|site_events| site_events.events);
        if let Some(SiteEvent::Placement(placement)) = events.find(|it| matches!(it, SiteEvent::Placement(_)))
        {
            break placement;
        }
        sleep(PAUSE).await;
    };
    let words = placement.context.encoding(zeros(PARAMETERS).layout(), &charter).unwrap().words();
    let (round, context) = (placement.context.round, placement.context.digest());
    (Upload { study: poll.study, round, site, context, hash: Digest::of(b"") }, 4 * words)
}

/// Notes the audit line of each refusal.
async fn offer_until_accepted(node: &Node, upload: &Signed<Upload>, refusals: &watch::Sender<BTreeSet<u64>>) {
    loop {
        match node.offer(upload).await {
            Ok(Offer::Accepted(_)) => return,
            Err(Error::Refused { reason, seq }) => {
                assert_eq!(reason, Refusal::Duplicate);
                refusals.send_modify(|lines| _ = lines.insert(seq.unwrap()));
            }
            _ => sleep(PAUSE).await,
        }
    }
}

async fn deliver(node: &Node, upload: &Signed<Upload>, bytes: &[u8]) -> Receipt {
    let Upload { study, round, .. } = upload.body;
    loop {
        match node.offer(upload).await {
            Ok(Offer::Accepted(receipt)) => return *receipt,
            Ok(Offer::SendFrom(offset)) => {
                _ = node
                    .upload(UploadQuery { study, round, offset }, bytes[offset as usize..].to_vec())
                    .await;
            }
            _ => sleep(PAUSE).await,
        }
    }
}
