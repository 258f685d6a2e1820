//! `coreguard list`.

use std::{mem, ops::Range};

use anyhow::{Context, Result, ensure};
use coreguard_client::{Client, Error};
use coreguard_protocol::{CoreIndex, Slot, VerifiedGuarantee};
use futures::{StreamExt, stream};

use crate::{
    description::{TABLE_HEADER, format_row},
    inputs::NetworkArg,
    output::{Report, write_stdout},
};

/// The JSON description of a package with imports takes one request.
const MAX_CONCURRENT_DESCRIPTIONS: usize = 32;
const INCOMPLETE_MESSAGE: &str = "the listing may be incomplete, because not every validator of the \
    last known schedule record confirms that the schedule has ended";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: NetworkArg,
    /// The core whose packages are listed
    #[arg(long)]
    core: CoreIndex,
    /// The oldest anchor slot to list
    #[arg(long, value_name = "SLOT", default_value_t = 0)]
    from_slot: Slot,
    /// The first anchor slot that is not listed [default: none]
    #[arg(long, value_name = "SLOT")]
    end_slot: Option<Slot>,
}

pub async fn run(args: Args, is_json: bool) -> Result<Report> {
    let slots = args.from_slot..args.end_slot.unwrap_or(Slot::MAX);
    ensure!(
        slots.start <= slots.end,
        "--from-slot is {}, but must be at most --end-slot, {}",
        slots.start,
        slots.end
    );
    let task = async |client: &Client| print_packages(client, args.core, slots, is_json).await;
    args.network.run_with_client(task).await.map(|()| Report::default())
}

/// Prints each page before it lists the next. After an error, the JSON is incomplete.
async fn print_packages(
    client: &Client,
    core: CoreIndex,
    slots: Range<Slot>,
    is_json: bool,
) -> Result<()> {
    let mut text = if is_json { r#"{"packages":["#.into() } else { format!("{TABLE_HEADER}\n") };
    let (mut separator, mut completeness) = ("", Ok(()));
    let mut remaining_slots = Some(slots);
    while let Some(slots) = remaining_slots {
        let mut page = None;
        if completeness.is_ok() {
            match client.list_page(core, slots.clone()).await {
                Err(error @ Error::UnknownEpoch { .. }) => {
                    completeness = Err(error).context(INCOMPLETE_MESSAGE)
                }
                result => page = Some(result?),
            }
        }
        if completeness.is_err() {
            page = client.list_known_page(core, slots).await.ok();
        }
        let Some(page) = page else { return completeness };
        let (guarantees, is_last) = (page.guarantees, page.remaining_slots.is_none());
        remaining_slots = page.remaining_slots;
        let certifications = client.check_certified(&guarantees).await?;
        let mut entries = stream::iter(guarantees.iter().zip(certifications))
            .map(|(guarantee, is_certified)| format_entry(client, guarantee, is_certified, is_json))
            .buffered(MAX_CONCURRENT_DESCRIPTIONS);
        while let Some(entry) = entries.next().await {
            text.extend([separator, &entry]);
            separator = if is_json { "," } else { "" };
        }
        if is_last && is_json && completeness.is_ok() {
            text += "]}\n";
        }
        if !write_stdout(&mem::take(&mut text))? {
            break;
        }
    }
    completeness
}

async fn format_entry(
    client: &Client,
    guarantee: &VerifiedGuarantee,
    is_certified: Option<bool>,
    is_json: bool,
) -> String {
    if !is_json {
        let status = match is_certified {
            Some(true) => "certified",
            Some(false) => "guaranteed",
            None => "unknown",
        };
        return format_row(guarantee, client.find_builder(guarantee).await, status) + "\n";
    }
    let report = Report::from_guarantee(client.parameters(), guarantee)
        .with_description(client.describe_package(guarantee).await);
    report.with("is_certified", is_certified).into_json().to_string()
}
