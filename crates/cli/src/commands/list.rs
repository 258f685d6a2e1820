//! `coreguard list`.

use anyhow::{Result, ensure};
use coreguard_protocol::{CoreIndex, Slot, hex::to_hex};

use crate::{inputs::NetworkArg, output::Report};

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
            let (mut packages, mut text) = (
                Vec::new(),
                format!("anchor_slot  export_count  {:66}  segments_root\n", "package_hash"),
            );
            for guarantee in &guarantees {
                packages.push(Report::from_guarantee(client.parameters(), guarantee).into_json());
                text += &format!(
                    "{:<11}  {:<12}  {}  {}\n",
                    guarantee.anchor_slot(),
                    guarantee.export_count(),
                    to_hex(&guarantee.package_hash()),
                    to_hex(&guarantee.segments_root()),
                );
            }
            Ok(Report::default().with("packages", packages).with_text(text))
        })
        .await
}
