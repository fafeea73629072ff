//! The `[archive]` table of `node.toml`, and the object store that it names.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use object_store::aws::AmazonS3Builder;
use object_store::azure::MicrosoftAzureBuilder;
use object_store::gcp::GoogleCloudStorageBuilder;
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreScheme, RetryConfig};
use rivenhall_protocol::{InvalidInput, NodeId};
use rivenhall_storage::ArchiveOptions;
use serde::{Deserialize, Serialize};

use super::environment::{ProviderKey, select_options};

/// Enough for a throttled request. The uploader and the clients repeat a failed operation.
const MAX_RETRIES: usize = 2;

const URL_RULE: &str = "expected file:///DIRECTORY, s3://BUCKET/PREFIX, gs://BUCKET/PREFIX or \
                        az://CONTAINER/PREFIX";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveConfig {
    pub url: String,
    /// The longest time for which a delivered batch waits to be uploaded.
    #[serde(default, with = "crate::config::duration_text")]
    pub flush_interval: Option<Duration>,
    /// A removed node of this firm, whose objects this node continues.
    pub predecessor: Option<NodeId>,
    /// Configuration keys of `object_store`. They override its environment variables.
    #[serde(default)]
    pub options: BTreeMap<String, String>,
}

impl ArchiveConfig {
    pub(crate) fn to_options(&self) -> ArchiveOptions {
        let defaults = ArchiveOptions::default();
        let flush_interval = self.flush_interval.unwrap_or(defaults.flush_interval);
        ArchiveOptions { flush_interval, ..defaults }
    }

    /// The directory of a `file://` archive.
    pub(crate) fn get_directory(&self) -> Option<PathBuf> {
        let (scheme, path) = ObjectStoreScheme::parse(&self.url.parse().ok()?).ok()?;
        (scheme == ObjectStoreScheme::Local).then(|| Path::new("/").join(path.as_ref()))
    }

    /// Sends no request, so that a node also starts while its archive is unreachable.
    pub fn build_store(&self) -> Result<Box<dyn ObjectStore>, InvalidInput> {
        let reject_url = || InvalidInput::new("archive.url", &self.url, URL_RULE);
        let url = self.url.parse().map_err(|_| reject_url())?;
        let (scheme, prefix) = ObjectStoreScheme::parse(&url).map_err(|_| reject_url())?;
        // As in `https://BUCKET.s3.amazonaws.com` and `az://CONTAINER@HOST`.
        let has_server_in_url = url.scheme() == "https" || !url.username().is_empty();

        // The builders have the same methods but no common trait, and `parse_url_opts` would
        // ignore an unknown key.
        macro_rules! build_cloud_store {
            ($builder:ty) => {{
                let retry = RetryConfig { max_retries: MAX_RETRIES, ..RetryConfig::default() };
                let mut builder = <$builder>::new().with_url(&self.url).with_retry(retry);
                for (key, value) in self.collect_options(has_server_in_url)? {
                    builder = builder.with_config(key, value);
                }
                let store = builder.build();
                Box::new(
                    store.map_err(|error| {
                        InvalidInput::new("archive", &self.url, error.to_string())
                    })?,
                )
            }};
        }
        let store: Box<dyn ObjectStore> = match scheme {
            ObjectStoreScheme::Local => match self.options.keys().next() {
                Some(key) => return Err(reject_key(key)),
                // By default, it syncs neither files nor directories.
                None => Box::new(LocalFileSystem::new().with_fsync(true)),
            },
            ObjectStoreScheme::AmazonS3 => build_cloud_store!(AmazonS3Builder),
            ObjectStoreScheme::GoogleCloudStorage => build_cloud_store!(GoogleCloudStorageBuilder),
            ObjectStoreScheme::MicrosoftAzure => build_cloud_store!(MicrosoftAzureBuilder),
            _ => return Err(reject_url()),
        };
        Ok(Box::new(PrefixStore::new(store, prefix)))
    }

    /// The configured options, and those of the environment that leave them in effect.
    fn collect_options<K: ProviderKey>(
        &self,
        has_server_in_url: bool,
    ) -> Result<Vec<(K, String)>, InvalidInput> {
        let options = (self.options.iter())
            .map(|(key, value)| Ok((parse_key(key)?, value.clone())))
            .collect::<Result<Vec<(K, String)>, _>>()?;
        let mut configured_keys = Vec::from_iter(options.iter().map(|(key, _)| *key));
        configured_keys.extend(has_server_in_url.then_some(K::ENDPOINT));
        let variables = std::env::vars_os()
            .filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
        Ok([select_options(variables, &configured_keys), options].concat())
    }
}

fn parse_key<K: FromStr>(key: &str) -> Result<K, InvalidInput> {
    key.to_lowercase().parse().map_err(|_| reject_key(key))
}

fn reject_key(key: &str) -> InvalidInput {
    InvalidInput::new("archive.options key", key, "the store in archive.url has no such option")
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, TcpListener};

    use super::*;

    #[test]
    fn google_and_azure_accept_their_own_options_only() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let google = [("base_url", &*endpoint), ("bearer_token", "test")];
        let azure =
            [("endpoint", &*endpoint), ("account_name", "test"), ("ACCESS_KEY", "dGVzdA==")];
        let find_error = |url: &str, options: &[(&str, &str)]| {
            let options = options.iter().map(|&(key, value)| (key.into(), value.into())).collect();
            let config = ArchiveConfig { url: url.into(), options, ..ArchiveConfig::default() };
            config.build_store().err().map(|error| error.parameter)
        };
        assert_eq!(find_error("gs://history/firm-0", &google), None);
        assert_eq!(find_error("az://history/firm-0", &azure), None);
        let mixed = [&google[..], &azure].concat();
        assert_eq!(find_error("gs://history/firm-0", &mixed), Some("archive.options key"));
    }
}
