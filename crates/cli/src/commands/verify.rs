//! `coreguard verify`.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use coreguard_client::{
    Client, FileReceipt, PackageBuilder, RosterState, is_program_input, is_published_file,
    may_have_program_input,
};
use coreguard_ledger::{FinalityProof, ProofError, VerifiedFinality};
use coreguard_protocol::{
    ChainView, Epoch, EpochIndex, Package, Receipt, ReceiptError, Schedule, VerifiedBundle,
    VerifiedGuarantee, VerifiedReceipt,
};
use coreguard_runtime::{Clock, SystemClock};

use super::proof::describe_proof;
use crate::{
    inputs::{
        NetworkArg, is_file_receipt, load_records, open_input, parse_receipt, read_bytes,
        read_receipt_bytes,
    },
    output::{Report, print_progress},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: NetworkArg,
    /// The receipt file, or a finality proof
    receipt: PathBuf,
    /// Also check that the package published this file. For the input of a PVM program, that needs
    /// --bundle or a connection to the validators
    #[arg(long, value_name = "FILE")]
    file: Option<PathBuf>,
    /// The package's bundle from `fetch bundle`, which has its builder, imports and extrinsics
    #[arg(long, value_name = "FILE")]
    bundle: Option<PathBuf>,
    /// A copy of the authority's records file, which confirms later validators without a connection
    #[arg(long, value_name = "FILE")]
    records: Option<PathBuf>,
    /// Ask the validators for their schedule records, and for the package or the proof's event
    #[arg(long)]
    online: bool,
    /// Never connect. Retired keys could have forged a file whose is_authority_confirmed or
    /// are_signers_confirmed is then false
    #[arg(long, conflicts_with = "online")]
    offline: bool,
}

fn get_roster_state(schedule: &Schedule, signer_epochs: &[Arc<Epoch>]) -> RosterState {
    RosterState::new(schedule, signer_epochs, get_current_epoch_index(schedule))
}

fn get_current_epoch_index(schedule: &Schedule) -> EpochIndex {
    let parameters = schedule.parameters();
    parameters.get_epoch_index(parameters.get_slot(SystemClock.now()))
}

/// The sources that a receipt is checked against.
struct Verifier<'a> {
    args: &'a Args,
    /// The records of `--network` and `--records`.
    schedule: Schedule,
    /// Created on first use, so that an offline check binds no socket.
    client: Option<Client>,
    /// Whether validators have been asked for the current record. The parts of a file share one search.
    has_searched_records: bool,
    /// Whether all signers so far are current validators, or confirmed by those.
    are_signers_confirmed: bool,
}

impl<'a> Verifier<'a> {
    fn load(args: &'a Args) -> Result<Self> {
        let schedule = Schedule::new(args.network.network_file.load()?);
        if let Some(path) = &args.records {
            load_records(&schedule, path)?;
        }
        Ok(Self {
            args,
            schedule,
            client: None,
            has_searched_records: false,
            are_signers_confirmed: true,
        })
    }

    fn get_client(&mut self) -> Result<&Client> {
        match self.client {
            Some(ref client) => Ok(client),
            None => {
                let config = self.args.network.bind_network(self.schedule.network().clone())?;
                let client = Client::new(config)?;
                // The file comes first, so that a retired key's validators cannot replace it.
                client.schedule().extend(self.schedule.get_records(0, usize::MAX))?;
                Ok(self.client.insert(client))
            }
        }
    }

    /// Asks validators for the current record only if the known records leave the state unknown.
    async fn fetch_roster_state(&mut self, signer_epochs: &[Arc<Epoch>]) -> Result<RosterState> {
        let state = get_roster_state(&self.schedule, signer_epochs);
        if state == RosterState::Current || self.args.offline {
            return Ok(state);
        }
        let has_searched = std::mem::replace(&mut self.has_searched_records, true);
        let client = self.get_client()?;
        if !has_searched
            && let Err(error) = client.fetch_epoch(get_current_epoch_index(client.schedule())).await
        {
            print_progress(format_args!("warning: {error}"));
        }
        Ok(get_roster_state(client.schedule(), signer_epochs))
    }

    fn mark_unconfirmed(&mut self, reason: &str) {
        if std::mem::take(&mut self.are_signers_confirmed) {
            let path = self.args.receipt.display();
            print_progress(format_args!(
                "warning: retired keys could have signed {path}: {reason}"
            ));
        }
    }

    /// Returns the receipt, and whether a source other than itself names its validators.
    async fn verify_receipt(&mut self, receipt: Receipt) -> Result<(VerifiedReceipt, bool)> {
        let (receipt, is_authority_confirmed) = self.verify_signatures(receipt).await?;
        let epochs = RosterState::list_signer_epochs(&self.schedule, &receipt)?;
        match self.fetch_roster_state(&epochs).await? {
            RosterState::Current => {}
            RosterState::Retired if !self.args.offline => {
                self.confirm_report(receipt.guarantee()).await?
            }
            // A receipt verifies without a connection.
            _ => self.mark_unconfirmed("no current validator has confirmed it"),
        }
        Ok((receipt, is_authority_confirmed))
    }

    /// Fails unless the current validators have certified `guarantee`, or its retention has ended.
    async fn confirm_report(&mut self, guarantee: &VerifiedGuarantee) -> Result<()> {
        let (path, client) = (self.args.receipt.display(), self.get_client()?);
        match client.confirm_report(guarantee).await {
            Ok(true) => {}
            Ok(false) => self.mark_unconfirmed("its anchor slot has expired"),
            Err(coreguard_client::Error::DeniedReceipt(_)) => {
                bail!(
                    "the validators deny the report of {path}, so retired keys may have forged it"
                )
            }
            Err(error) => {
                return Err(error).context(format!(
                    "cannot confirm {path}, whose signers are retired; retry, or pass --offline"
                ));
            }
        }
        Ok(())
    }

    /// Returns whether the current validators prove the event of `proof`. It fails if they have
    /// its anchor slot's events, and do not.
    async fn confirm_event(&mut self, proof: &VerifiedFinality) -> Result<bool> {
        let path = self.args.receipt.display();
        let result = self.get_client()?.confirm_finality(proof).await.with_context(|| {
            format!("cannot confirm the event of {path}; without a connection, pass --offline")
        })?;
        ensure!(
            result != Some(false),
            "the validators do not confirm the event of {path}, so retired keys may have forged it"
        );
        Ok(result.is_some())
    }

    /// As [`Self::verify_receipt`], but its validators may be retired.
    async fn verify_signatures(&mut self, receipt: Receipt) -> Result<(VerifiedReceipt, bool)> {
        let (args, path) = (self.args, self.args.receipt.display());
        let result = match receipt.clone().verify_with_schedule(&self.schedule) {
            _ if args.online => match self.get_client()?.verify_receipt_online(receipt).await {
                Err(coreguard_client::Error::Receipt(error)) => Err(error),
                result => Ok(result?),
            },
            Err(error @ ReceiptError::UnconfirmedValidators(_)) if args.offline => {
                print_progress(format_args!("warning: {error}"));
                return Ok((receipt.verify_unconfirmed(&self.schedule)?, false));
            }
            Err(ReceiptError::UnconfirmedValidators(_)) => {
                match self.get_client()?.verify_receipt_signatures(receipt).await {
                    Err(coreguard_client::Error::Receipt(error)) => Err(error),
                    result => Ok(result.with_context(|| {
                        format!(
                            "{path} needs validators that network.json does not name; \
                             without a connection, pass --records or --offline"
                        )
                    })?),
                }
            }
            result => result,
        };
        let verdict = match result {
            Err(ReceiptError::UnconfirmedValidators(_)) => "is not confirmed by any validator",
            _ => "is not a valid receipt",
        };
        Ok((result.with_context(|| format!("{path} {verdict}"))?, true))
    }

    /// Verifies the receipt of a file of several parts.
    async fn verify_parts(&mut self) -> Result<Report> {
        let (args, path) = (self.args, self.args.receipt.display());
        ensure!(
            args.bundle.is_none(),
            "--bundle needs the receipt of one package, but {path} has several"
        );
        let receipt = FileReceipt::open(&args.receipt, self.schedule.network())?;
        let (file, mut is_authority_confirmed) =
            (args.file.as_deref().map(open_input).transpose()?, true);
        let verify_part = async |index, part| {
            // Lets a signal end the command.
            tokio::task::yield_now().await;
            let result = self.verify_receipt(part).await;
            let (part, is_confirmed) = result.with_context(|| format!("part {index}"))?;
            is_authority_confirmed &= is_confirmed;
            anyhow::Ok(part)
        };
        receipt.verify_with(file, verify_part).await?;
        let parameters = self.schedule.parameters();
        let is_expired =
            parameters.get_slot(SystemClock.now()) >= receipt.get_expiry_slot(parameters);
        Ok(Report::from_file_receipt(parameters, &receipt)
            .with("is_valid", true)
            .with("is_authority_confirmed", is_authority_confirmed)
            .with("are_signers_confirmed", self.are_signers_confirmed)
            .with("is_expired", is_expired)
            .with_part_hashes(&receipt))
    }

    async fn verify_proof(&mut self, proof: FinalityProof) -> Result<Report> {
        let (args, path) = (self.args, self.args.receipt.display());
        ensure!(
            args.file.is_none() && args.bundle.is_none(),
            "--file and --bundle need a receipt, but {path} is a finality proof"
        );
        let describe_error = || format!("{path} is not a valid finality proof");
        let mut verified = proof.verify(&self.schedule).with_context(describe_error)?;
        if args.offline && !verified.are_voters_confirmed {
            print_progress("warning: only the proof's own records name its voters");
        } else if args.online || !verified.are_voters_confirmed {
            let (client, epoch) = (self.get_client()?, verified.header.voter_epoch);
            client.fetch_epoch(epoch).await.with_context(|| {
                format!("cannot confirm the voters of {path}; without a connection, pass --records or --offline")
            })?;
            verified = proof.verify(client.schedule()).with_context(describe_error)?;
            ensure!(verified.are_voters_confirmed, "{path} is not confirmed by any validator");
        }
        let signed = self.schedule.merge_excerpt(&proof.records)?;
        let voters = [signed.get_latest_epoch(verified.header.voter_epoch)];
        let needs_event =
            args.online || self.fetch_roster_state(&voters).await? != RosterState::Current;
        let is_event_confirmed =
            needs_event && !args.offline && self.confirm_event(&verified).await?;
        // A forger chooses the anchor slot, so a deleted event is no excuse.
        ensure!(
            is_event_confirmed || !args.online,
            "the validators have deleted the events of the anchor slot of {path}; omit --online to check only its signatures"
        );
        if needs_event && !is_event_confirmed {
            self.mark_unconfirmed(match args.offline {
                true => "no current validator has confirmed it",
                false => "the validators have deleted the events of its anchor slot",
            });
        }
        Ok(describe_proof(&proof, &verified)
            .with("is_event_confirmed", is_event_confirmed)
            .with("is_valid", true)
            .with("is_authority_confirmed", verified.are_voters_confirmed)
            .with("are_signers_confirmed", self.are_signers_confirmed))
    }

    /// Returns the receipt's package from `--bundle`, or else from validators if they may be asked.
    async fn find_package(&mut self, guarantee: &VerifiedGuarantee) -> Result<Option<Package>> {
        let args = self.args;
        if let Some(path) = &args.bundle {
            let describe_error =
                || format!("{} is not the bundle of the receipt's package", path.display());
            let encoded = read_bytes(path, jam_std_common::max_bundle_size())?;
            let package = Package::decode_from_bundle(&encoded).with_context(describe_error)?;
            ensure!(package.hash() == guarantee.package_hash(), describe_error());
            let mappings = guarantee.report().sr_lookup.clone();
            let bundle =
                VerifiedBundle::verify(package, mappings, encoded).with_context(describe_error)?;
            return Ok(Some(bundle.package().clone()));
        }
        let is_needed = args.online || args.file.is_some() && may_have_program_input(guarantee);
        if args.offline || !is_needed {
            return Ok(None);
        }
        Ok(self.get_client()?.find_package(guarantee).await)
    }
}

pub async fn run(args: Args) -> Result<Report> {
    let mut verifier = Verifier::load(&args)?;
    let result = check_files(&args, &mut verifier).await;
    if let Some(client) = verifier.client {
        client.close().await;
    }
    result
}

async fn check_files(args: &Args, verifier: &mut Verifier<'_>) -> Result<Report> {
    if is_file_receipt(&args.receipt) {
        return verifier.verify_parts().await;
    }
    let contents = read_receipt_bytes(&args.receipt)?;
    match FinalityProof::from_bytes(&contents) {
        Err(ProofError::Magic) => {}
        proof => {
            let describe_error =
                || format!("{} is not a valid finality proof", args.receipt.display());
            return verifier.verify_proof(proof.with_context(describe_error)?).await;
        }
    }
    let (receipt, is_authority_confirmed) =
        verifier.verify_receipt(parse_receipt(&args.receipt, &contents)?).await?;
    let package = verifier.find_package(receipt.guarantee()).await?;
    if let Some(path) = &args.file
        && may_have_program_input(receipt.guarantee())
    {
        let package = package.as_ref().context(
            "the receipt is valid, but no validator sent its package, which has the hash of the \
             program's input; retry, or pass --bundle",
        )?;
        ensure!(
            is_program_input(package, &read_bytes(path, PackageBuilder::max_input_len())?),
            "the receipt is valid, but {} is not the input of its program",
            path.display()
        );
    } else if let Some(path) = &args.file {
        let file = read_bytes(path, PackageBuilder::max_file_len())?;
        ensure!(
            is_published_file(receipt.guarantee(), &file),
            "the receipt is valid, but its package did not publish {}",
            path.display()
        );
    }
    let parameters = verifier.schedule.parameters();
    let is_expired =
        receipt.guarantee().is_expired(parameters, parameters.get_slot(SystemClock.now()));
    Ok(Report::from_receipt(parameters, &receipt)
        .with_package(package.as_ref())
        .with("is_valid", true)
        .with("is_authority_confirmed", is_authority_confirmed)
        .with("are_signers_confirmed", verifier.are_signers_confirmed)
        .with("is_expired", is_expired))
}
