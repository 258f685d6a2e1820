//! `coreguard tickets`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use coreguard_client::{Client, ClientConfig, Error};
use coreguard_protocol::{
    EpochIndex, Public, ValIndex, Validator,
    hex::to_hex,
    messages::{LotteryStatus, OwnTicket, TicketBody, TicketOutcome},
};
use serde_json::{Value, json};

use crate::{
    inputs::{NetworkArg, load_seed},
    output::Report,
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: NetworkArg,
    /// The index of the validator to ask
    #[arg(long, value_name = "INDEX", default_value_t = 0)]
    validator: ValIndex,
    /// A validator's key file: asks that validator, which then also reveals its own tickets
    #[arg(long, value_name = "FILE", conflicts_with = "validator")]
    key: Option<PathBuf>,
    /// The epoch in which the tickets are used: the current one, the next, or the last before an outage [default: the next]
    #[arg(long)]
    epoch: Option<EpochIndex>,
}

pub async fn run(args: Args) -> Result<Report> {
    let key = args.key.as_deref().map(load_seed).transpose()?.map(|seed| seed.derive_signing_key());
    let public_key = key.as_ref().map(|key| key.public());
    let config = ClientConfig { connection_key: key, ..args.network.build_client_config()? };
    let client = Client::new(config)?;
    let result = async {
        // The network's time may be ahead of the local clock by whole epochs.
        client.sync_clock().await;
        let current_epoch = client.parameters().get_epoch_index(client.get_current_slot());
        if let Some(epoch) = args.epoch {
            ensure!(
                epoch <= current_epoch + 1,
                "--epoch is {epoch}, but the current epoch is {current_epoch}, and tickets exist only up to the next"
            );
        }
        let (index, validator) =
            find_validator(&client, current_epoch, args.validator, public_key).await?;
        let status = (client.fetch_lottery_status(&validator, args.epoch).await)
            .with_context(|| format!("cannot get the tickets of validator {index}"))?;
        Ok(describe_lottery(index, &status, client.parameters().epoch_slots as usize))
    }
    .await;
    client.close().await;
    result
}

/// Returns the holder of `key` in `epoch_index` or the next, or without a key that of `index`.
async fn find_validator(
    client: &Client,
    epoch_index: EpochIndex,
    index: ValIndex,
    key: Option<Public>,
) -> Result<(ValIndex, Validator)> {
    let mut epoch = client.fetch_epoch(epoch_index).await?;
    let Some(key) = key else {
        let validator_count = client.parameters().validator_count;
        let validator = epoch.roster().validators.get(usize::from(index));
        let error = Error::UnknownValidator { validator: index, validator_count };
        return Ok((index, validator.ok_or(error)?.clone()));
    };
    if epoch.find_validator(&key).is_none() {
        epoch = client.fetch_epoch(epoch_index + 1).await?;
    }
    let index = (epoch.find_validator(&key)).with_context(|| {
        format!("key {} is not a validator's in this epoch or the next", to_hex(&key))
    })?;
    Ok((index, epoch.get_validator(index).clone()))
}

/// The `winner_count` lowest tickets win the slots of their epoch.
fn describe_lottery(validator: ValIndex, status: &LotteryStatus, winner_count: usize) -> Report {
    let LotteryStatus { epoch, pool, own_tickets } = status;
    let lowest = &pool[..winner_count.min(pool.len())];
    let format_ticket =
        |ticket: &TicketBody| format!("  {}  attempt {}", to_hex(&ticket.id), ticket.attempt);
    let mut text = format!(
        "validator {validator} has {} tickets for epoch {epoch}\nlowest {}:\n",
        pool.len(),
        lowest.len()
    );
    text.extend(lowest.iter().map(|ticket| format_ticket(ticket) + "\n"));
    if let Some(own_tickets) = own_tickets {
        text += &format!("own {}:\n", own_tickets.len());
        text.extend(
            own_tickets
                .iter()
                .map(|own| format!("{}  {}\n", format_ticket(&own.body), format_progress(own))),
        );
    }
    let list_tickets =
        |tickets: &[TicketBody]| tickets.iter().map(describe_ticket).collect::<Value>();
    Report::default()
        .with("validator", validator)
        .with("epoch", *epoch)
        .with("pool", list_tickets(pool))
        .with("lowest", list_tickets(lowest))
        .with(
            "own_tickets",
            own_tickets.as_ref().map(|own| own.iter().map(describe_own_ticket).collect::<Value>()),
        )
        .with_text(text)
}

fn describe_ticket(ticket: &TicketBody) -> Value {
    json!({ "id": to_hex(&ticket.id), "attempt": ticket.attempt })
}

fn describe_own_ticket(own: &OwnTicket) -> Value {
    let mut value = describe_ticket(&own.body);
    value["acknowledged_count"] = own.acknowledged_count.into();
    value["outcome"] = match &own.outcome {
        None => "pending",
        Some(TicketOutcome::Delivered { missing }) => {
            value["missing"] = json!(missing);
            "delivered"
        }
        Some(TicketOutcome::Failed(failure)) => {
            value["reason"] = failure.to_string().into();
            "failed"
        }
    }
    .into();
    value
}

fn format_progress(own: &OwnTicket) -> String {
    let outcome = match &own.outcome {
        None => "pending".into(),
        Some(TicketOutcome::Delivered { missing }) if missing.is_empty() => "delivered".into(),
        Some(TicketOutcome::Delivered { missing }) => format!("delivered, except to {missing:?}"),
        Some(TicketOutcome::Failed(failure)) => format!("failed: {failure}"),
    };
    format!("{} acknowledgements  {outcome}", own.acknowledged_count)
}

#[cfg(test)]
mod tests {
    use coreguard_protocol::messages::{TicketFailure, TicketId};

    use super::*;

    #[test]
    fn report_has_the_lowest_tickets_and_each_outcome() {
        let pool = [1, 2, 3].map(|byte| TicketBody { id: TicketId([byte; 32]), attempt: 0 });
        let outcomes = [
            None,
            Some(TicketOutcome::Delivered { missing: [4].into() }),
            Some(TicketOutcome::Failed(TicketFailure::NoProxy)),
        ];
        let own_tickets = (pool.into_iter().zip(outcomes)).map(|(body, outcome)| OwnTicket {
            body,
            acknowledged_count: 5,
            outcome,
        });
        let status =
            LotteryStatus { epoch: 7, pool: pool.into(), own_tickets: Some(own_tickets.collect()) };
        let report = describe_lottery(0, &status, 2);
        assert!(report.to_string().contains("5 acknowledgements  delivered, except to {4}"));
        let json = report.into_json();
        assert_eq!(json["lowest"].as_array().unwrap()[..], json["pool"].as_array().unwrap()[..2]);
        assert_eq!(json["own_tickets"][0]["outcome"], "pending");
        assert_eq!(json["own_tickets"][1]["missing"], json!([4]));
        assert_eq!(json["own_tickets"][2]["reason"], "no proxy accepted the ticket");
    }
}
