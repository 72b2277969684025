//! Whether the nodes can be reached, what time they have, and whether they will have this member.

use std::error::Error as _;
use std::iter;
use std::time::{Duration, SystemTime};

use futures::future::join_all;
use wardround_client::{Client, Error};
use wardround_identity::{Kit, Role, Time};
use wardround_net::reqwest::{self, Response, header};
use wardround_protocol::{Refusal, Status, route};

use super::{Finding, Level};

/// Certificates bear 15 minutes, which leaves time to act.
const NOTABLE_SKEW: Duration = Duration::from_secs(60);
const SET_THE_CLOCK: &str =
    "Set this machine's clock, as with `timedatectl set-ntp true`. If it is right, tell the operator.";
const SET_THE_PASSWORD: &str = "The proxy's user name or password is missing or wrong. Set HTTPS_PROXY=http://USER:PASSWORD@HOST:PORT, \
     and percent-encode any punctuation in the password.";

/// The libraries tell these failures apart only in words. The first that matches counts.
const CAUSES: [(&str, &str, &str); 11] = [
    ("proxy authorization required", "route_proxy_password", SET_THE_PASSWORD),
    ("the proxy answered 401", "route_proxy_password", SET_THE_PASSWORD),
    (
        "the proxy answered 5",
        "route_proxy_cannot_connect",
        "The proxy could not reach this address. Check it in the kit's cluster.toml. If it is right, the node may be down: tell the operator.",
    ),
    (
        "tunnel error: failed to create",
        "route_proxy_unreachable",
        "The proxy does not answer. Correct HTTPS_PROXY, or unset it.",
    ),
    (
        "tunnel error",
        "route_proxy_refuses",
        "Have the proxy allow CONNECT to this host and port, or ask the alliance for an address on port 443.",
    ),
    (
        "dns error",
        "route_unknown_name",
        "Check the name in the kit's cluster.toml. If only a proxy can look up outside names, set HTTPS_PROXY.",
    ),
    ("is in the future", "clock_behind", SET_THE_CLOCK),
    ("expired at", "clock_ahead", SET_THE_CLOCK),
    (
        "certificate",
        "route_impostor",
        "Something else answered. Exempt this address from TLS inspection, and check it in the kit's cluster.toml.",
    ),
    (
        "handshake",
        "route_impostor",
        "Something else answered. Exempt this address from TLS inspection, and check it in the kit's cluster.toml.",
    ),
    (
        "timed out",
        "route_silent",
        "Have the firewall allow outbound TCP to this host and port, or set HTTPS_PROXY.",
    ),
];

/// Checks the way to each node. It returns the findings, and the cluster's status if a node gave one.
pub async fn check(kit: &Kit, timeout: Duration) -> (Vec<Finding>, Option<Status>) {
    if let Err(bad) = wardround_net::check_proxy(kit) {
        let fix = "Correct that variable, or unset it. Nothing is sent until then.";
        return (vec![Finding::problem("route_proxy_address", bad, fix)], None);
    }
    let http = &wardround_net::client(kit, None);
    let visits = kit.nodes.iter().map(async |node| {
        let answer = http.get(format!("{}{}", node.url, route::STATUS)).timeout(timeout).send().await;
        match answer {
            Ok(response) => (Finding::ok("route_ok", format!("{} answers", node.url)), skew(&response)),
            Err(error) => (diagnose(kit, &node.url, &error, timeout).await, None),
        }
    });
    let (mut findings, skews): (Vec<_>, Vec<_>) = join_all(visits).await.into_iter().unzip();
    let mut status = None;
    if findings.iter().any(|finding| finding.level == Level::Ok) {
        // One node is enough to work with.
        for finding in findings.iter_mut().filter(|finding| finding.level == Level::Problem) {
            finding.level = Level::Warning;
        }
        findings.extend(skews.into_iter().flatten().min_by_key(|skew| skew.size).map(judge_clock));
        // It asks for the status only. A poll would make the site count as online, and get it invited.
        let answer = Client::new(kit).with_timeout(timeout).with_ticket(kit.founding_ticket()).status().await;
        findings.push(standing(kit, &answer));
        status = answer.ok();
    }
    (findings, status)
}

async fn diagnose(kit: &Kit, url: &str, error: &reqwest::Error, timeout: Duration) -> Finding {
    let causes: Vec<_> =
        iter::successors(error.source(), |&cause| cause.source()).map(ToString::to_string).collect();
    let mut last_cause = causes.last().cloned().unwrap_or(error.to_string());
    if last_cause == "tunnel error: unsuccessful"
        && let Ok(Ok(status)) = tokio::time::timeout(timeout, wardround_net::proxy_answer(kit, url)).await
    {
        last_cause = format!("the proxy answered {status}");
    }
    let (story, found) =
        (format!("{}: {last_cause}", causes.join(": ")).to_lowercase(), format!("{url}: {last_cause}"));
    match CAUSES.into_iter().find(|(words, ..)| story.contains(words)) {
        Some((_, code, fix)) => Finding::problem(code, found, fix),
        None => Finding::problem(
            "route_closed",
            found,
            "Check the address in the kit's cluster.toml, and that the firewall allows it. If so, the node is down: tell the operator.",
        ),
    }
}

/// How far this machine's clock is from a node's.
struct Skew {
    size: Duration,
    is_ahead: bool,
}

fn skew(response: &Response) -> Option<Skew> {
    let theirs = httpdate::parse_http_date(response.headers().get(header::DATE)?.to_str().ok()?).ok()?;
    Some(match SystemTime::now().duration_since(theirs) {
        Ok(size) => Skew { size, is_ahead: true },
        Err(behind) => Skew { size: behind.duration(), is_ahead: false },
    })
}

fn judge_clock(Skew { size, is_ahead }: Skew) -> Finding {
    let seconds = size.as_secs();
    match is_ahead {
        _ if size < NOTABLE_SKEW => {
            Finding::ok("clock_ok", format!("within {} s of the coordinator's", seconds + 1))
        }
        true => {
            Finding::warning("clock_ahead", format!("{seconds} s ahead of the coordinator's"), SET_THE_CLOCK)
        }
        false => {
            Finding::warning("clock_behind", format!("{seconds} s behind the coordinator's"), SET_THE_CLOCK)
        }
    }
}

fn standing(kit: &Kit, answer: &Result<Status, Error>) -> Finding {
    const OPERATORS: &str = "Nothing is wrong here. Tell the operator.";
    match answer {
        Ok(status) if status.in_touch => Finding::ok("cluster_ok", "it has a majority, and accepts this kit"),
        Ok(_) => Finding::warning("cluster_no_majority", "too few of its nodes are in touch", OPERATORS),
        Err(Error::Refused { reason: Refusal::NotEnrolled, .. }) => Finding::problem(
            "cluster_not_enrolled",
            "this site is not on its roster",
            "Ask the operator to run `wardround roster add` with this site's admission.",
        ),
        Err(Error::Refused { reason: Refusal::MembershipEnded, .. })
            if kit.role() == Role::Site && kit.membership().body.not_after > Time::now() =>
        {
            Finding::problem(
                "cluster_not_renewed",
                "its roster has an earlier membership of this site, which has ended",
                "Ask the operator to run `wardround roster add` with this site's newest admission.",
            )
        }
        Err(refusal @ Error::Refused { .. }) => {
            Finding::problem("cluster_refuses", refusal, "Ask the operator; the audit log says why.")
        }
        Err(trouble) => {
            let fix =
                "If this names two versions, install the alliance's release. Otherwise tell the operator.";
            Finding::warning("cluster_no_majority", trouble, fix)
        }
    }
}
