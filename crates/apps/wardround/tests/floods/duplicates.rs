//! A site that offers two different updates, or one update twice.

use std::io;

use futures::channel::mpsc;
use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use wardround_client::{Error, Node};
use wardround_identity::Signed;
use wardround_protocol::{Offer, Operation, Refusal, Upload, UploadQuery};

use crate::by_hand::{Dealt, Endless, PARAMETERS, PAUSE, send};
use crate::ward::{STALL, Ward};

/// How often the second update is offered to the first node before it is sent to another.
const EARLY_OFFERS: usize = 80;
const CALLERS: usize = 8;

#[tokio::test(flavor = "multi_thread")]
async fn of_two_updates_that_a_site_signs_one_is_never_refused_and_the_other_never_accepted() {
    timeout(STALL, offer_two_updates()).await.expect("the test stalled");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_overtaken_upload_is_refused_if_its_site_has_been_revoked_meanwhile() {
    let answer = timeout(STALL, overtake_an_upload_and_revoke_its_site()).await.expect("the test stalled");
    assert!(matches!(answer, Err(Error::Refused { reason: Refusal::Revoked, .. })), "{answer:?}");
}

async fn overtake_an_upload_and_revoke_its_site() -> Result<Offer, Error> {
    let ward = Ward::open(1, PARAMETERS, 1).await;
    let _agents = ward.start_agents(|| Endless);
    let kit = &ward.alliance.sites[0];
    let node = Node::all(kit).remove(0);
    let (upload, _) = Dealt::wait_for(&ward, kit).await.by_hand().upload(1);
    // A second offer takes the upload over. It must come after the first byte, or the request ends too early.
    let (request, body) = loop {
        let Ok(Offer::SendFrom(offset)) = node.offer(&upload).await else { continue };
        let query = UploadQuery::new(upload.body.study, upload.body.round, offset);
        let ((body, pieces), sender) = (mpsc::unbounded::<io::Result<Vec<u8>>>(), node.clone());
        let pieces = wardround_net::reqwest::Body::wrap_stream(pieces);
        let request = tokio::spawn(async move { sender.upload(query, pieces).await });
        body.unbounded_send(Ok(vec![1])).unwrap();
        sleep(20 * PAUSE).await;
        if matches!(node.offer(&upload).await, Ok(Offer::SendFrom(received)) if received > offset) {
            break (request, body);
        }
    };
    ward.alliance.client().operate(&Operation::Revoke(kit.name())).await.unwrap();
    body.unbounded_send(Ok(vec![1])).unwrap();
    drop(body);
    request.await.unwrap()
}

async fn offer_two_updates() {
    let ward = Ward::open(3, PARAMETERS, 1).await;
    let _agents = ward.start_agents(|| Endless);
    let (kit, nodes) = (&ward.alliance.sites[0], Node::all(&ward.alliance.sites[0]));
    let dealt = Dealt::wait_for(&ward, kit).await;
    let [(first, _), (second, body)] = [1, 2].map(|byte| dealt.by_hand().upload(byte));

    // One node expects the first update, and is offered the second too. Meanwhile another node takes the second.
    while !matches!(nodes[0].offer(&first).await, Ok(Offer::SendFrom(0))) {
        sleep(PAUSE).await;
    }
    let answers = watch::Sender::new(0);
    let offers = join_all((0..CALLERS).map(|_| offer_until_accepted(&nodes[0], &second, &answers)));
    let upload = async {
        answers.subscribe().wait_for(|&answers| answers >= EARLY_OFFERS).await.unwrap();
        assert!(matches!(send(&nodes[1], &second, &body).await, Ok(Offer::Accepted(_))));
    };
    tokio::join!(offers, upload);

    let refusal = loop {
        match nodes[0].offer(&first).await {
            Err(Error::Unavailable(_)) => sleep(PAUSE).await,
            answer => break answer.err(),
        }
    };
    assert!(matches!(refusal, Some(Error::Refused { reason: Refusal::Duplicate, .. })), "{refusal:?}");
}

/// Counts the answers that come before the receipt, none of which may be a refusal.
async fn offer_until_accepted(node: &Node, upload: &Signed<Upload>, answers: &watch::Sender<usize>) {
    loop {
        match node.offer(upload).await {
            Ok(Offer::Accepted(_)) => return,
            Ok(_) => answers.send_modify(|answers| *answers += 1),
            Err(Error::Refused { reason, seq }) => panic!("line {seq:?} refuses the bytes as {reason:?}"),
            Err(_) => {}
        }
        sleep(PAUSE).await;
    }
}
