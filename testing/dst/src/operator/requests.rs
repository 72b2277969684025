//! How the operator reaches the cluster.

use wardround_client::{Client, Download, Error};
use wardround_protocol::Operation;

use crate::env;

/// The operation may make no sense by the time it arrives, or never arrive.
pub async fn operate(operation: Operation) {
    _ = client().operate(&operation).await;
}

pub async fn whole(mut download: Download) -> Result<Vec<u8>, Error> {
    let mut bytes = Vec::new();
    while let Some(piece) = download.next().await? {
        bytes.extend(piece);
    }
    Ok(bytes)
}

pub fn client() -> Client {
    env::with(|env| Client::new(&env.cast.operator_kit()))
}
