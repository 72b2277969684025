//! A site's long poll, and its messages.

use std::time::Duration;

use axum::body::Body;
use tokio::time::sleep;
use wardround_identity::{Name, codec};
use wardround_protocol::{News, Poll, SiteMessage};

use super::call::{Call, answer};
use super::failure::{Failure, Reply};
use crate::node::Node;
use crate::refusals;

const LONGEST_HOLD: Duration = Duration::from_secs(30);
/// A site that is sent away during an election may go to the very node that caused it. Sites allow an answer 1 s.
const REST_OF_AN_ELECTION: Duration = Duration::from_millis(700);
const MAX_POLL_BYTES: usize = 96;
/// A release for the largest cohort is the longest, but for answers to inquests.
const MAX_MESSAGE_BYTES: usize = 512 << 10;

pub async fn poll(call: Call, body: Body) -> Reply<Vec<u8>> {
    let site = call.site().await?.name;
    let poll: Poll = call.read(body, MAX_POLL_BYTES).await?;
    let node = &call.node;
    let number = node.ledger().roster().get(&site).map(|enrolment| enrolment.number);
    let _online = number.map(|number| node.presence.polling(number));
    let news = tokio::select! {
        news = next_news(node, &site, poll) => news,
        () = node.cut_off() => return Err(Failure::cut_off()),
        () = node.isolated() => return Err(Failure::cut_off()),
        () = node.upkeep.until_leaving() => return Err(Failure::leaving()),
        in_touch = hold(node, poll) => in_touch.then(|| latest(node, &site, poll)).ok_or_else(Failure::cut_off)?,
    };
    let news = unless_behind(node, poll, news).await?;
    // It may have been revoked while it waited.
    call.member_even_if_expired().await?;
    let lineup_revision = node.upkeep.lineup.borrow().revision;
    Ok(codec::encode(&News { lineup_revision, ..news }))
}

pub async fn message(mut call: Call, body: Body) -> Reply<Vec<u8>> {
    let max_bytes = MAX_MESSAGE_BYTES + call.node.ledger().answer_allowance();
    let (sender, message) = call.site_saying(body, max_bytes, SiteMessage::round).await?;
    if let SiteMessage::Testify(testimony) = message {
        super::testimony::hear(&call, sender, testimony).await?;
    } else if call.judge(|ledger| ledger.screen(&sender, &message)).await? {
        answer(refusals::propose_paced(&call.node, sender, message).await?)?;
    }
    Ok(codec::encode(&()))
}

/// Says whether the node is in touch by then. "Nothing new" from one that would not know would keep the site here.
async fn hold(node: &Node, poll: Poll) -> bool {
    sleep(Duration::from_millis(poll.hold_ms.into()).min(LONGEST_HOLD)).await;
    node.is_in_touch_within(REST_OF_AN_ELECTION).await
}

async fn next_news(node: &Node, site: &Name, poll: Poll) -> News {
    let mut milestones = node.machine.milestones();
    loop {
        if let Some(news) = node.ledger().news(site, poll) {
            return news;
        }
        _ = milestones.changed().await;
    }
}

fn latest(node: &Node, site: &Name, poll: Poll) -> News {
    let ledger = node.ledger();
    let nothing = || News::nothing(poll.after.max(ledger.cursor()));
    ledger.news(site, poll).unwrap_or_else(nothing)
}

/// A site that has heard of a later round than the cluster's has it from a false node, and would wait here for ever.
async fn unless_behind(node: &Node, poll: Poll, news: News) -> Reply<News> {
    if news.finished || poll.after.round <= node.ledger().cursor().round {
        return Ok(news);
    }
    node.barrier().await?;
    let cursor = node.ledger().cursor();
    Ok(if cursor.round < poll.after.round { News { behind: true, ..News::nothing(cursor) } } else { news })
}
