//! Answers the calls about aggregators' sums.

use std::io;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use wardround_identity::codec;
use wardround_protocol::{RoundId, Stage};

use super::aggregator::{Quotas, Work};
use super::call::Call;
use super::failure::{Failure, Reply};
use super::peer::promise;
use crate::intake::Intake;
use crate::intake::relay::receive::Receiver;
use crate::peers::SumLabel;
use crate::peers::chunk_transfer::{Reader, pieces_of};

pub async fn take_sum(
    State(intake): State<Arc<Intake>>,
    State(quotas): State<Arc<Quotas>>,
    call: Call,
    body: Body,
) -> Reply<()> {
    let (aggregator, _) = call.peer().await?;
    call.insist_on_being_a_replica()?;
    promise(&call)?;
    if call.access.lifecycle.is_leaving() {
        return Err(Failure::leaving());
    }
    let SumLabel { study, round: number, head_bytes } = call.query().await?;
    let (round, _turn) = (RoundId { study, number }, quotas.turn(aggregator, Work::Sum).await);
    let format = intake.formats.of_round(round).await?;
    let body = call.body_of_length(body, head_bytes.saturating_add(format.word_bytes() as usize));
    let receiver = Receiver { log: &call.log, intake: &intake, aggregator, round, format };
    tokio::select! {
        taken = receiver.take(head_bytes, Reader::new(pieces_of(body))) => taken.map_err(Failure::unavailable),
        () = call.log.past(round, Stage::Upload) => Ok(()),
        () = call.log.cut_off() => Err(Failure::cut_off()),
    }
}

pub async fn show_row(State(intake): State<Arc<Intake>>, call: Call) -> Reply<Vec<u8>> {
    call.replica().await?;
    match intake.show_row(call.query().await?).await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Err(Failure::Missing),
        slices => Ok(codec::encode(&slices?)),
    }
}
