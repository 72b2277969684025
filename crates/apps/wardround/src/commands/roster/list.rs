//! `wardround roster list`.

use std::collections::BTreeMap;

use anyhow::Result;
use futures::future::join_all;
use wardround_client::{Client, Node};
use wardround_identity::{Membership, Name};
use wardround_program::output::Output;
use wardround_protocol::{Absence, AbsenceCause, Participation, SiteFailure, SiteStatus, Standing};

use crate::session::{Session, obvious_study, warn_if_stale};

pub async fn run(session: &Session, study: Option<Name>, only_offline: bool, output: Output) -> Result<()> {
    let client = study.iter().fold(session.client()?, Client::about);
    let status = client.status().await?;
    warn_if_stale(&status);
    if let (None, Some(shown), 2..) = (&study, &status.study, status.unfinished.len()) {
        if only_offline {
            obvious_study(&status)?;
        }
        eprintln!(
            "Who is online and how often each was counted is for {shown}. Choose another study with --study."
        );
    }
    let mut sites = client.sites().await?;
    if sites.iter().any(|site| !site.online) {
        hear_every_node(&client, &mut sites).await;
    }
    sites.retain(|site| !(only_offline && site.online));
    if output.json {
        println!("{}", serde_json::to_string(&sites)?);
        return Ok(());
    }
    let width = sites.iter().map(|site| site.membership.name.as_str().len()).max().unwrap_or(0);
    for SiteStatus {
        membership: Membership { name, key, region, not_after, .. },
        standing,
        online,
        absence,
        participation,
        failure,
        release,
        ..
    } in &sites
    {
        let standing = match standing {
            Standing::Clear => format!("until {not_after}"),
            Standing::BenchedForValidation => "in every rejected sum".into(),
            Standing::BenchedForStrikes => "benched after strikes".into(),
            Standing::Suspended => "suspended by an inquest".into(),
            Standing::Suspect => "suspended as a suspect".into(),
            Standing::Expired => format!("ended {not_after}"),
            Standing::Convicted | Standing::Revoked | Standing::Unapproved => standing.word().into(),
        };
        let Participation { invited, counted, wasted_ms, .. } = participation;
        let (online, wasted_min) = (if *online { "online" } else { "offline" }, wasted_ms / 60_000);
        let region = region.as_ref().map_or("-", Name::as_str);
        // An old withdrawal does not explain why a site is offline now.
        let absence = absence.filter(|_| !matches!(failure, Some(SiteFailure::Start { .. })));
        let why = absence.map(in_words).into_iter().chain(failure.map(|failure| failure.to_string()));
        let why = why.reduce(|first, second| format!("{first}; {second}"));
        let why = why.map_or(String::new(), |why| format!("  {why}"));
        let release = release.as_deref().unwrap_or("-");
        println!(
            "{name:width$}  {standing:26}  {online:7}  counted in {counted:4} of {invited:4}  {wasted_min:4} min wasted  {key}  release {release:6}  {region}{why}"
        );
    }
    never_counted(sites.iter().map(|site| site.participation)).for_each(|advice| eprintln!("{advice}"));
    Ok(())
}

/// A sentence for each cause for which invited sites were never counted.
fn never_counted(sites: impl Iterator<Item = Participation>) -> impl Iterator<Item = String> {
    let uncounted = sites.filter(|it| it.invited > 0 && it.counted == 0);
    let (left_out, others): (Vec<_>, Vec<_>) = uncounted.partition(|it| it.left_out_in_a_row > 0);
    let causes = [
        (
            left_out.len(),
            "Versions were saved without them while they took part. If they are slow, time-box their training, or raise \
             `inclusion`",
        ),
        (
            others.len(),
            "They withdrew or did not answer, or their rounds were aborted. `wardround audit export --site NAME` shows \
             which, and the log of a site's agent says why it withdrew",
        ),
    ];
    let causes = causes.into_iter().filter(|&(sites, _)| sites > 0);
    causes.map(|(sites, cause)| format!("{sites} invited site(s) were never counted. {cause}."))
}

/// A node knows why a site is offline only from the calls that it has had itself, so the latest call to any node counts.
async fn hear_every_node(client: &Client, sites: &mut [SiteStatus]) {
    let ask = async |node: &Node| {
        tokio::time::timeout(client.timing().delayed_answer(), node.sites()).await.ok()?.ok()
    };
    let answers = join_all(client.nodes().into_iter().map(ask)).await;
    let mut offline = BTreeMap::from_iter(
        sites.iter_mut().filter_map(|site| Some((&site.membership.name, site.absence.as_mut()?))),
    );
    for SiteStatus { membership, absence, .. } in answers.into_iter().flatten().flatten() {
        if let Some((known, theirs)) = offline.get_mut(&membership.name).zip(absence)
            && theirs.last_call > known.last_call
        {
            **known = theirs;
        }
    }
}

fn in_words(Absence { cause, last_call }: Absence) -> String {
    match (cause, last_call) {
        (AbsenceCause::ShutOut, _) => "the nodes refuse its calls".into(),
        (AbsenceCause::NotInStudy, _) => "the study's charter does not name it".into(),
        (AbsenceCause::Resting, _) => {
            "its agent calls, but its policy or its trainer lets it join no round now".into()
        }
        (AbsenceCause::OtherStudy, _) => "its agent calls only for another study".into(),
        (AbsenceCause::Silent, Some(at)) => format!("its agent last called at {at}"),
        (AbsenceCause::Silent, None) => {
            "no call since the nodes started; have the hospital run `wardround doctor`".into()
        }
    }
}
