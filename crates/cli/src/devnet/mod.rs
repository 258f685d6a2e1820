//! A network of validator processes on loopback, with its authority.

mod children;
mod layout;
mod ports;

use std::{
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Result, bail};
use children::Children;
use coreguard_client::{Client, authority::Authority};
use coreguard_protocol::ValIndex;
use layout::Layout;
use ports::Ports;
use tokio::time::sleep;

use crate::{
    inputs::{ParameterArgs, parse_validator_count},
    output::print_progress,
};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// How a new network is made. A resumed network must match the options that are given.
#[derive(clap::Args, Default)]
pub struct DevnetOptions {
    /// The number of validators: a multiple of 3 from 6 to 1,023 [default: 6]
    #[arg(long, value_name = "COUNT", value_parser = parse_validator_count)]
    pub validators: Option<ValIndex>,
    /// Validator I listens on this port plus I, with QUIC and HTTP [default: a free range]
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    pub base_port: Option<u16>,
    #[command(flatten)]
    pub parameters: ParameterArgs,
}

/// A running network. Dropping it stops the validators.
pub struct Devnet {
    // Fields drop in order: the validators exit before the directory's lock is released.
    children: Children,
    layout: Layout,
    _ports: Ports,
    client: Client,
    authority: Authority,
}

impl Devnet {
    /// Creates or resumes the network in `directory`, and waits until it would certify a package.
    pub async fn start(directory: &Path, options: &DevnetOptions) -> Result<Self> {
        let layout = Layout::lock(directory)?;
        let is_resumed = layout.get_network_path().exists();
        let (network, ports) =
            if is_resumed { layout.load_network(options) } else { layout.create_network(options) }?;
        let client = Client::connect(network)?;
        let mut authority =
            Authority::open(client.clone(), layout::get_planner(), layout.get_records_path())?;
        let desired_state_path = layout.get_desired_state_path();
        authority.load_target(&desired_state_path)?;
        let mut children = Children::spawn(&layout, client.parameters().validator_count)?;
        tokio::select! {
            biased;
            exit = children.wait_for_exit() => {
                let (index, status) = exit?;
                bail!("validator {index} ended ({status}): {}", layout.read_last_log_line(index));
            }
            result = wait_until_ready(&client) => result?,
            // After a long pause the schedule has ended, and validators sign nothing until it is extended.
            Err(error) = authority.run(&desired_state_path), if is_resumed => return Err(error.into()),
        }
        Ok(Self { children, layout, _ports: ports, client, authority })
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Sends SIGKILL to a validator.
    pub fn kill_validator(&mut self, index: ValIndex) -> Result<()> {
        self.children.kill(index)
    }

    /// Runs the authority and reports validators that end, which are not restarted. It returns
    /// only on an error.
    pub async fn supervise(&mut self) -> Result<()> {
        let desired_state_path = self.layout.get_desired_state_path();
        let report_exits = async {
            loop {
                let (index, status) = self.children.wait_for_exit().await?;
                print_progress(format_args!("validator {index} ended ({status})"));
            }
        };
        tokio::select! {
            biased;
            Err(error) = self.authority.run(&desired_state_path) => Err(error.into()),
            result = report_exits => result,
        }
    }
}

/// Waits until every validator signs packages that are anchored at the current slot.
///
/// Validators are asked one at a time, which adds little load while they connect to each other.
async fn wait_until_ready(client: &Client) -> Result<()> {
    let (parameters, mut first_anchor) = (client.parameters(), 0);
    let mut last_progress_time = Instant::now();
    for (index, validator) in client.network().first_record().roster.validators.iter().enumerate() {
        loop {
            let epoch_index = parameters.get_epoch_index(client.get_current_slot());
            if let Ok(status) = client.fetch_node_status(validator).await
                && let Some(anchor) = status.first_signable_anchor
                && status.schedule_end_epoch > epoch_index
            {
                first_anchor = anchor.max(first_anchor);
                break;
            }
            if last_progress_time.elapsed() >= PROGRESS_INTERVAL {
                print_progress(format_args!(
                    "waiting for validator {index} of {}",
                    parameters.validator_count
                ));
                last_progress_time = Instant::now();
            }
            sleep(POLL_INTERVAL).await;
        }
    }
    client.wait_for_slot(first_anchor).await;
    Ok(())
}
