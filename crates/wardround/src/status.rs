use anyhow::Result;
use wardround_protocol::{Stage, Status};

use crate::session::Session;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    session: Session,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub async fn run(Args { session, json }: Args) -> Result<()> {
    let client = session.client()?;
    let status = client.status().await?;
    session.remember(&client);
    println!("{}", if json { serde_json::to_string(&status)? } else { describe(&status) });
    Ok(())
}

fn describe(status: &Status) -> String {
    let study = match &status.study {
        Some(name) => format!("{name}, version {} of {}", status.version, status.rounds),
        None => "none yet; start one with `wardround study start`".into(),
    };
    let rows = [
        ("study", Some(study)),
        ("now", status.study.is_some().then(|| activity(status))),
        ("model", quality(status)),
        ("sites", Some(format!("{} online of {} enrolled", status.sites_online, status.sites_enrolled))),
        ("cluster", Some(cluster(status))),
    ];
    let rows = rows.into_iter().filter_map(|(label, text)| Some(format!("{label:<8} {}", text?)));
    rows.collect::<Vec<_>>().join("\n")
}

fn activity(status: &Status) -> String {
    let Status { round, invited, accepted, quorum, .. } = status;
    match status.stage {
        _ if status.finished => "finished".into(),
        Stage::Keys | Stage::Deal => format!("round {round}: {invited} sites are exchanging keys"),
        Stage::Upload => format!("round {round}: {accepted} updates from {invited} sites, {quorum} needed"),
        Stage::Confirm | Stage::Unmask => format!("round {round}: unmasking the sum of {accepted} updates"),
        Stage::Ended if status.retry_blocked => {
            "stopped, since another retry could expose a site; see `wardround study allow-retry --help`"
                .into()
        }
        Stage::Ended if status.paused => "paused; go on with `wardround study resume`".into(),
        Stage::Ended => format!("between rounds; the next needs {quorum} sites online"),
    }
}

fn quality(status: &Status) -> Option<String> {
    let metrics = status.metrics.as_ref()?;
    let figures = [
        ("AUROC", metrics.auroc_millionths.map(u64::from)),
        ("AUPRC", metrics.auprc_millionths.map(u64::from)),
        ("loss", metrics.loss_millionths),
    ];
    let figures: String = figures
        .into_iter()
        .filter_map(|(name, value)| Some(format!("{name} {:.4}, ", value? as f64 / 1e6)))
        .collect();
    Some(format!("{figures}evaluated on {} records at {} sites", metrics.records, metrics.sites))
}

fn cluster(status: &Status) -> String {
    match status.leader {
        Some(leader) if status.in_touch => format!("node {leader} leads"),
        _ => format!("node {} hears from no majority, so this may be out of date", status.node),
    }
}
