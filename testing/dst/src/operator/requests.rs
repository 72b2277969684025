//! How the operator or the study's lead reaches the cluster.

use wardround_client::{Client, Download, Error};
use wardround_protocol::Operation;

use crate::env;

/// The operation may make no sense by the time it arrives, or never arrive.
pub async fn operate(operation: Operation) {
    let is_open = matches!(&operation, Operation::Steer { act, .. } if act.is_open_to_a_lead());
    _ = if is_open { client_of_the_lead() } else { client() }.operate(&operation).await;
}

pub async fn whole(mut download: Download) -> Result<Vec<u8>, Error> {
    let mut bytes = Vec::new();
    while let Some(piece) = download.next().await? {
        bytes.extend(piece);
    }
    Ok(bytes)
}

/// It is the operator's if the study has no lead.
pub fn client_of_the_lead() -> Client {
    env::with(|env| env.cast.lead_kit()).map_or_else(client, |kit| Client::new(&kit))
}

pub fn client() -> Client {
    env::with(|env| Client::new(&env.cast.operator_kit()))
}
