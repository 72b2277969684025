//! A site's answer to an inquest. Its proofs are checked here, and only the finding goes in the log.

use std::sync::Arc;

use wardround_identity::Name;
use wardround_net::blocking;
use wardround_protocol::Testimony;

use super::call::Call;
use super::failure::Reply;

pub async fn hear(call: &Call, sender: Name, testimony: Testimony) -> Reply<()> {
    if !call.judge(|ledger| ledger.examination(&sender, &testimony).map(|wanted| wanted.is_some())).await? {
        return Ok(());
    }
    // The permit goes with the work, which runs on even if its caller hangs up.
    let permit =
        Arc::clone(&call.node.examiners).acquire_owned().await.expect("the semaphore is never closed");
    let node = call.node.clone();
    let examined = blocking(move || {
        let _permit = permit;
        let examination = node.ledger().examination(&sender, &testimony)?;
        examination.map(|examination| examination.run()).transpose()
    });
    match examined.await {
        Ok(Some(finding)) => call.propose(finding).await,
        Ok(None) => Ok(()),
        Err(reason) => Err(call.refuse(reason).await),
    }
}
