//! `coreguard list`.

use anyhow::{Result, ensure};
use coreguard_protocol::{CoreIndex, Slot};

use crate::{
    description::{TABLE_HEADER, format_row},
    inputs::NetworkArg,
    output::Report,
};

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

pub async fn run(args: Args) -> Result<Report> {
    let slots = args.from_slot..args.end_slot.unwrap_or(Slot::MAX);
    ensure!(
        slots.start <= slots.end,
        "--from-slot is {}, but must be at most --end-slot, {}",
        slots.start,
        slots.end
    );
    (args.network)
        .run_with_client(async |client| {
            let guarantees = client.list_guarantees(args.core, slots).await?;
            let certifications = client.check_certified(&guarantees).await?;
            let (mut packages, mut text) = (Vec::new(), format!("{TABLE_HEADER}\n"));
            for (guarantee, is_certified) in guarantees.iter().zip(certifications) {
                let report = Report::from_guarantee(client.parameters(), guarantee)
                    .with_builder(client.find_builder(guarantee).await);
                packages.push(report.with("is_certified", is_certified).into_json());
                text +=
                    &format_row(guarantee, if is_certified { "certified" } else { "guaranteed" });
                text.push('\n');
            }
            Ok(Report::default().with("packages", packages).with_text(text))
        })
        .await
}
