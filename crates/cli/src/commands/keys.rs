//! `coreguard keygen` and `coreguard show-key`.

use std::path::PathBuf;

use anyhow::Result;
use coreguard_client::{authority::prove_possession, files::SECRET_MODE};
use coreguard_protocol::{CoreIndex, HostPort, Seed, Validator, hex::to_hex};
use coreguard_refine::BuilderAuthorizer;

use crate::{
    inputs::load_seed,
    output::{Report, create_output},
};

#[derive(clap::Args)]
pub struct GenerateArgs {
    /// The key file to create, with mode 0600. An existing file is never overwritten
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    format: FormatArgs,
}

#[derive(clap::Args)]
pub struct ShowArgs {
    /// The key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    format: FormatArgs,
}

#[derive(clap::Args)]
struct FormatArgs {
    /// Print a [[validators]] entry for the desired-state file, with this public address
    #[arg(long, value_name = "HOST:PORT")]
    address: Option<HostPort>,
    /// Print a [[rollups]] entry for the desired-state file, with these cores
    #[arg(long, value_name = "CORE", value_delimiter = ',', conflicts_with = "address")]
    cores: Vec<CoreIndex>,
    /// Print the lines for the top of the desired-state file that hand the authority to this key
    #[arg(long, conflicts_with_all = ["address", "cores"])]
    next_authority: bool,
}

pub fn generate(args: GenerateArgs) -> Result<Report> {
    let seed = Seed::generate();
    create_output(&args.output, &seed.to_key_file(), SECRET_MODE)?;
    Ok(describe_key(&seed, args.format))
}

pub fn show(args: ShowArgs) -> Result<Report> {
    let seed = load_seed(&args.key)?;
    anyhow::ensure!(
        !(args.format.next_authority && coreguard_protocol::development::is_well_known(&seed)),
        "{} is a well-known development key; create the authority's key with `coreguard keygen`",
        args.key.display()
    );
    Ok(describe_key(&seed, args.format))
}

fn describe_key(seed: &Seed, format: FormatArgs) -> Report {
    let keyset = seed.derive_keyset();
    let (ed25519, bandersnatch) =
        (to_hex(&keyset.ed25519.public()), to_hex(&keyset.bandersnatch.public()));
    let report = Report::default().with("ed25519", &*ed25519).with("bandersnatch", &*bandersnatch);
    let FormatArgs { address, cores, next_authority } = format;
    if next_authority {
        let proof = to_hex(&prove_possession(&seed.derive_signing_key()));
        let lines = format!("next_authority = \"{ed25519}\"\nnext_authority_proof = \"{proof}\"\n");
        return report.with("next_authority_proof", proof).with_text(lines);
    }
    if !cores.is_empty() {
        let entry = format!("\n[[rollups]]\nbuilder = \"{ed25519}\"\ncores = {cores:?}\n");
        let builder = keyset.ed25519.public();
        let hashes = cores.iter().map(|&core| to_hex(&BuilderAuthorizer { core, builder }.hash()));
        return report
            .with("authorizer_hashes", Vec::from_iter(hashes))
            .with("cores", cores)
            .with_text(entry);
    }
    let Some(address) = address else { return report };
    let peer =
        address.to_literal().map(|address| Validator::new(seed, address).to_peer().to_string());
    report.with("address", address.to_string()).with("peer", peer).with_text(format!(
        "\n[[validators]]\ned25519 = \"{ed25519}\"\nbandersnatch = \"{bandersnatch}\"\naddress = \"{address}\"\n"
    ))
}
