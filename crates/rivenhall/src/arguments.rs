//! Arguments and value parsers that several commands share.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use rivenhall_client::Client;

/// The resolution of timeouts in the client API.
pub(crate) const MIN_TIMEOUT: Duration = Duration::from_millis(1);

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

pub(crate) fn parse_timeout(text: &str) -> Result<Duration, &'static str> {
    humantime::parse_duration(&text.to_lowercase())
        .ok()
        .filter(|&timeout| timeout >= MIN_TIMEOUT)
        .ok_or("expected a duration of at least 1ms with a unit, such as 500ms, 30s or 5m")
}
