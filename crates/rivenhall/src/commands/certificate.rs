//! `rivenhall certificate`: fetches the proof for one message, and verifies one offline.

use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use clap::Subcommand;
use rivenhall_api::read_text;
use rivenhall_client::{DisclosedCertificate, DisclosedContent};
use rivenhall_protocol::{Committee, MessageCertificate, MessageKey};

use crate::arguments::{CommitteeArguments, ProfileArgument};
use crate::input::{Framing, PayloadReader};
use crate::output::{format_table, print_line};

/// Fetch or verify the proof that a quorum certified a message
#[derive(Subcommand)]
pub(crate) enum Command {
    /// Print a message's certificate as JSON
    ///
    /// The certificate holds the payload's digest, not the payload, and discloses no other message.
    Get {
        #[command(flatten)]
        profile: ProfileArgument,
        /// Include the payload. For a private message, that is a key to this message alone
        #[arg(long)]
        disclose: bool,
        /// The message, such as 0:17 or firm-0/payments/3
        #[arg(value_name = "ID|FIRM/PRODUCER/NUMBER")]
        id: MessageKey,
    },
    /// Verify a certificate offline; the exit status is 0 only if it is valid
    Verify {
        #[command(flatten)]
        committee: CommitteeArguments,
        /// Also verify that this file is the certified payload or the disclosed plaintext, byte for byte
        #[arg(long, value_name = "FILE")]
        payload: Option<PathBuf>,
        /// The output of `rivenhall certificate get`
        certificate_file: PathBuf,
    },
}

pub(super) async fn run(command: Command) -> Result<()> {
    match command {
        Command::Get { profile, disclose, id } => {
            let client = profile.connect_client().await?;
            let certificate = match disclose {
                true => client.disclose_message(&client.get_message(id).await?).await?,
                false => client.get_certificate(id).await?.into(),
            };
            print_line(serde_json::to_string_pretty(&certificate)?)
        }
        Command::Verify { committee, payload, certificate_file } => {
            let committee = committee.load_committee()?;
            verify_certificate(&committee, &certificate_file, payload.as_deref())
        }
    }
}

fn verify_certificate(
    committee: &Committee,
    path: &Path,
    payload_path: Option<&Path>,
) -> Result<()> {
    let document = DisclosedCertificate::from_json(&read_text(path)?).with_context(|| {
        format!("{} is not a certificate from `rivenhall certificate get`", path.display())
    })?;
    let content =
        document.open(committee).with_context(|| format!("{} is invalid", path.display()))?;
    let certificate = &document.certificate;
    let (latest, committee) = (committee, certificate.get_committee(committee)?);
    let payload_result = match payload_path {
        Some(payload_path) => {
            // Flattened to text, because an oversized payload is no refused publish here.
            verify_payload_file(committee, certificate, content.as_ref(), payload_path)
                .map_err(|error| anyhow!("--payload {}: {error:#}", payload_path.display()))?;
            "matches"
        }
        None if content.is_some() => "disclosed",
        None => "not checked; pass --payload FILE",
    };
    let requires: Vec<_> = certificate.requires.iter().map(ToString::to_string).collect();
    let fields = format_table([
        format!("Firm:\t{}", certificate.firm),
        format!("Producer:\t{}", certificate.producer),
        format!("Producer sequence:\t{}", certificate.producer_sequence),
        format!("Subject:\t{}", certificate.subject),
        format!("Requires:\t{}", if requires.is_empty() { "-".into() } else { requires.join(" ") }),
        format!("Headers:\t{:?}", certificate.headers),
        format!("Fingerprint:\t{}", certificate.fingerprint),
        format!("Committee:\t{}", certificate.committee_digest),
        format!("Epoch:\t{}", committee.epoch()),
        format!("History:\tup to epoch {}, with digest {}", latest.epoch(), latest.digest()),
        format!("Keys:\t{}", describe_keys(certificate, committee.epoch(), latest)),
        format!("Payload:\t{payload_result}"),
    ]);
    let (id, quorum, size) = (certificate.id, committee.quorum(), committee.voter_count());
    print_line(format_args!("valid: {quorum} of {size} nodes certified message {id}\n{fields}"))?;
    content.map_or(Ok(()), print_content)
}

fn print_content(DisclosedContent { plaintext, readers }: DisclosedContent) -> Result<()> {
    let readers = readers.map_or("every firm".into(), |firms| firms.join(", "));
    // The sender chooses the text, which must not rewrite the lines above it.
    let is_printable = |text: &&str| text.chars().all(|it| !it.is_control() || "\n\t".contains(it));
    let (format, text) = match str::from_utf8(&plaintext).ok().filter(is_printable) {
        Some(text) => ("text", text.to_owned()),
        None => ("Base64", BASE64_STANDARD.encode(&plaintext)),
    };
    print_line(format_args!("\nThe payload for {readers}, as {format}:\n{text}"))
}

/// M14: what the verdict assumes about the keys of `epoch`.
fn describe_keys(certificate: &MessageCertificate, epoch: u64, latest: &Committee) -> String {
    match &certificate.endorsements[..] {
        [] if latest.has_lost_voters(epoch) => {
            "more than f have been removed, and must not have leaked".to_owned()
        }
        [] => "at most f have been removed".to_owned(),
        all @ [first, ..] => format!("endorsed by {} voters of epoch {}", all.len(), first.epoch),
    }
}

fn verify_payload_file(
    committee: &Committee,
    certificate: &MessageCertificate,
    content: Option<&DisclosedContent>,
    path: &Path,
) -> Result<()> {
    let (file, limits) = (BufReader::new(File::open(path)?), committee.max_limits());
    let payload =
        PayloadReader::new(file, Framing::Whole, limits.max_payload_bytes).read_payload()?;
    let payload = payload.unwrap_or_default();
    match content {
        Some(content) => {
            ensure!(content.plaintext == payload, "it differs from the disclosed payload")
        }
        None if certificate.headers.get_envelope_epoch()?.is_some() => {
            certificate.verify_payload(&payload).context(
                "the message is private, so its plaintext needs `certificate get --disclose`",
            )?
        }
        None => certificate.verify_payload(&payload)?,
    }
    Ok(())
}
