//! A site's long poll, and its messages.

use std::time::Duration;

use axum::body::Body;
use tokio::time::sleep;
use wardround_identity::{Name, codec};
use wardround_protocol::{Cursor, News, Poll, SiteMessage};

use super::call::{Call, answer};
use super::failure::{Failure, Reply};
use crate::node::Node;
use crate::refusals;

const LONGEST_HOLD: Duration = Duration::from_secs(30);
const MAX_POLL_BYTES: usize = 64;
/// A release for the largest cohort is the longest.
const MAX_MESSAGE_BYTES: usize = 512 << 10;

pub async fn poll(call: Call, body: Body) -> Reply<Vec<u8>> {
    let site = call.site().await?.name;
    let Poll { after, hold_ms } = call.read(body, MAX_POLL_BYTES).await?;
    let node = &call.node;
    let number = node.ledger().roster().get(&site).map(|enrolment| enrolment.number);
    let _online = number.map(|number| node.presence.polling(number));
    let news = tokio::select! {
        news = next_news(node, &site, after) => news,
        () = node.cut_off() => return Err(Failure::cut_off()),
        () = sleep(Duration::from_millis(hold_ms.into()).min(LONGEST_HOLD)) => {
            // "Nothing new" from a node that would not know would keep the site here.
            node.in_touch().then(|| latest(node, &site, after)).ok_or_else(Failure::cut_off)?
        }
    };
    // It may have been revoked while it waited.
    call.member_even_if_expired().await?;
    Ok(codec::encode(&news))
}

pub async fn message(mut call: Call, body: Body) -> Reply<Vec<u8>> {
    let (sender, message) = call.site_saying(body, MAX_MESSAGE_BYTES, SiteMessage::round).await?;
    if call.judge(|ledger| ledger.screen(&sender, &message)).await? {
        answer(refusals::propose_paced(&call.node, sender, message).await?)?;
    }
    Ok(codec::encode(&()))
}

async fn next_news(node: &Node, site: &Name, after: Cursor) -> News {
    let mut cursor = node.machine.cursor();
    loop {
        if let Some(news) = node.ledger().news(site, after) {
            return news;
        }
        _ = cursor.changed().await;
    }
}

fn latest(node: &Node, site: &Name, after: Cursor) -> News {
    let ledger = node.ledger();
    let nothing = || News { cursor: after.max(ledger.cursor()), notices: Vec::new(), finished: false };
    ledger.news(site, after).unwrap_or_else(nothing)
}
