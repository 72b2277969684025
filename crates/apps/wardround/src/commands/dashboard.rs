//! `wardround dashboard`: serves the page on this machine.

use std::net::Ipv4Addr;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use tokio::net::TcpListener;
use wardround_identity::{Kit, Role};
use wardround_program::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// An operator's or auditor's
    #[arg(long, env = "WARDROUND_KIT", value_name = "DIR")]
    kit: PathBuf,
    /// On this machine's loopback only; from elsewhere use `ssh -L` [default: any that is free]
    #[arg(long)]
    port: Option<u16>,
}

pub async fn run(Args { kit, port }: Args, output: Output) -> Result<()> {
    let kit = Kit::load(kit)?;
    wardround_net::check_proxy(&kit)?;
    let role = kit.role();
    ensure!(
        matches!(role, Role::Operator | Role::Auditor),
        "this is the kit of a {role}; the dashboard needs an operator's or an auditor's"
    );
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port.unwrap_or(0))).await;
    let listener = listener.context("cannot listen on that --port; choose another, or leave it out")?;
    let address = listener.local_addr()?;
    eprintln!("Each link signs one browser in, and then the next is printed. Ctrl-C stops the dashboard.");
    let announce = move |token: &str| {
        let link = format!("http://{address}/#{token}");
        _ = output.print(serde_json::json!({ "link": link }), &link);
    };
    Err(anyhow!(wardround_dashboard::run(&kit, listener, announce).await)
        .context("the dashboard has stopped"))
}
