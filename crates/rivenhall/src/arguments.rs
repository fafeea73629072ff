//! Arguments and value parsers that several commands share.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use clap::Args;
use humantime::Timestamp;
use rivenhall_api::{CommitteeFile, read_text};
use rivenhall_client::{Client, NodeTime};
use rivenhall_node::provision::FirmDirectory;
use rivenhall_protocol::{Committee, HistoryFile};

/// The resolution of timeouts in the client API.
pub(crate) const MIN_TIMEOUT: Duration = Duration::from_millis(1);

const MAX_VALIDITY: Duration = Duration::from_hours(36_525 * 24);

#[derive(Args)]
pub(crate) struct ProfileArgument {
    /// Client profile with endpoints and credentials, such as DIR/firm-0/client.toml
    #[arg(long, value_name = "FILE")]
    profile: PathBuf,
}

impl ProfileArgument {
    pub(crate) async fn connect_client(&self) -> Result<Client> {
        Ok(Client::connect(&self.profile).await?)
    }
}

#[derive(Args)]
pub(crate) struct CommitteeArguments {
    /// The committee file, from a source that you trust
    #[arg(long, value_name = "FILE")]
    committee: PathBuf,
    /// The output of `rivenhall committee export`, for the changes after the committee file; confirm its last digest with the firms
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
}

impl CommitteeArguments {
    /// The latest committee that the files prove.
    pub(crate) fn load_committee(&self) -> Result<Arc<Committee>> {
        let known = Arc::new(CommitteeFile::load_with_committee(&self.committee)?.1);
        let Some(path) = &self.history else { return Ok(known) };
        let history: HistoryFile = serde_json::from_str(&read_text(path)?).with_context(|| {
            format!("{} is not a history from `rivenhall committee export`", path.display())
        })?;
        history.verify(&known).with_context(|| format!("--history {} is invalid", path.display()))
    }
}

#[derive(Args)]
pub(crate) struct FirmArgument {
    /// The firm's directory, from `keygen firm`
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
}

impl FirmArgument {
    pub(crate) fn open_directory(&self) -> Result<FirmDirectory> {
        let firm = FirmDirectory::open(&self.directory)?;
        ensure!(
            firm.member_path().exists(),
            "--dir {} has no member.toml; expected the directory from `rivenhall keygen firm`",
            self.directory.display()
        );
        Ok(firm)
    }
}

#[derive(Args)]
pub(crate) struct ValidityArgument {
    /// How long the TLS certificate is valid, such as 90days
    #[arg(long, value_name = "DURATION", default_value = "365days", value_parser = parse_validity)]
    validity: Duration,
}

impl ValidityArgument {
    pub(crate) fn get_expiry(&self) -> Timestamp {
        // A certificate has a resolution of one second.
        let seconds = (UNIX_EPOCH.elapsed().unwrap_or_default() + self.validity).as_secs();
        (UNIX_EPOCH + Duration::from_secs(seconds)).into()
    }
}

fn parse_validity(text: &str) -> Result<Duration, &'static str> {
    let validity = rivenhall_node::parse_duration(text)?;
    let is_in_range = (Duration::from_secs(1)..=MAX_VALIDITY).contains(&validity);
    is_in_range.then_some(validity).ok_or("expected a duration from 1s to 100years")
}

pub(crate) fn parse_node_time(text: &str) -> Result<NodeTime, String> {
    if let Ok(time) = chrono::DateTime::parse_from_rfc3339(text) {
        return Ok(NodeTime::At(time.into()));
    }
    rivenhall_node::parse_duration(text).map(NodeTime::Ago).map_err(|cause| {
        format!("{cause}, or a time with its offset, such as 2027-01-10T09:30:00Z")
    })
}

/// A blank command exits with status 0, which would commit lines that nothing has read.
pub(crate) fn parse_shell_command(text: &str) -> Result<String, &'static str> {
    if text.trim().is_empty() { Err("expected a shell command") } else { Ok(text.to_owned()) }
}

pub(crate) fn parse_timeout(text: &str) -> Result<Duration, &'static str> {
    humantime::parse_duration(&text.to_lowercase())
        .ok()
        .filter(|&timeout| timeout >= MIN_TIMEOUT)
        .ok_or("expected a duration of at least 1ms with a unit, such as 500ms, 30s or 5m")
}

#[cfg(test)]
mod tests {
    use super::parse_shell_command;

    #[test]
    fn blank_shell_command_is_refused() {
        assert!(["", " ", "\t\r\n"].into_iter().all(|text| parse_shell_command(text).is_err()));
        assert_eq!(parse_shell_command(" cat ").as_deref(), Ok(" cat "));
    }
}
