//! Measures the transport on loopback: `cargo run --release -p wardround-net --example throughput`.

use std::time::Instant;

use axum::Router;
use axum::body::Body;
use axum::routing::get;
use bytes::Bytes;
use futures::future::try_join_all;
use wardround_identity::{Role, Root, Terms};
use wardround_net::{Limits, Pace, PacedBody, client, listen, serve};

const BODY_BYTES: usize = 80_000_000;
const BODIES: usize = 25;
const SITES: usize = 4000;

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (root, terms) = (Root::generate(vec![]), Terms::default());
    let model = Bytes::from(vec![7; BODY_BYTES]);
    let served = model.clone();
    let router = Router::new().route("/", get(async || served).post(discard));
    let listener = listen(([127, 0, 0, 1], 0).into())?;
    let url = format!("https://{}/", listener.local_addr()?);
    tokio::spawn(serve(listener, &root.node_kit(1, &terms), router, Limits::default()));

    let start = Instant::now();
    let mut clients = Vec::new();
    for index in 0..SITES {
        clients.push(client(&root.kit(format!("site-{index}").parse()?, Role::Site, &terms), Some(1)));
    }
    println!("{SITES} kits: {:.2?}", start.elapsed());

    let start = Instant::now();
    try_join_all(clients.iter().map(|client| tokio::spawn(client.post(&url).send())))
        .await?
        .into_iter()
        .try_for_each(|answer| answer.map(drop))?;
    println!("{SITES} first requests at once: {:.2?}", start.elapsed());

    let gigabytes = (BODIES * BODY_BYTES) as f64 / 1e9;
    let start = Instant::now();
    for _ in 0..BODIES {
        clients[0].post(&url).body(model.clone()).send().await?;
    }
    println!("up, one connection: {:.2} GB/s", gigabytes / start.elapsed().as_secs_f64());

    let start = Instant::now();
    for _ in 0..BODIES {
        let mut response = clients[0].get(&url).send().await?;
        while response.chunk().await?.is_some() {}
    }
    println!("down, one connection: {:.2} GB/s", gigabytes / start.elapsed().as_secs_f64());
    Ok(())
}

async fn discard(body: Body) {
    let mut body = PacedBody::new(body, BODY_BYTES, Pace::default());
    while let Ok(Some(_)) = body.next().await {}
}
