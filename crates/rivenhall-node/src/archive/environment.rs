//! Which environment variables may supplement `[archive.options]`.
//!
//! `object_store` has several keys for one setting, and ranks them regardless of their source:
//! `AWS_ENDPOINT_URL_S3` precedes the option `endpoint`. Overriding key by key therefore does not
//! give the file precedence (`journal/decisions/archive-environment.md`).

use std::str::FromStr;

use object_store::aws::AmazonS3ConfigKey;
use object_store::azure::AzureConfigKey;
use object_store::gcp::GoogleConfigKey;

/// The keys that together decide one setting, such as the server or the credentials.
pub(super) struct KeyGroup<K: 'static> {
    /// Mutually exclusive ways to specify the setting, each with the keys that it requires.
    alternatives: &'static [&'static [K]],
    /// Optional keys that alter or replace an alternative.
    modifiers: &'static [K],
}

impl<K: PartialEq> KeyGroup<K> {
    /// Once the file has chosen an alternative, the environment may only complete it.
    fn excludes_key(&self, key: &K, configured_keys: &[K]) -> bool {
        let is_alternative = |key: &&K| self.alternatives.iter().any(|keys| keys.contains(key));
        let chosen_keys = Vec::from_iter(configured_keys.iter().filter(is_alternative));
        let completes_choice = (self.alternatives.iter())
            .any(|keys| keys.contains(key) && chosen_keys.iter().all(|key| keys.contains(key)));
        let is_in_group = is_alternative(&key) || self.modifiers.contains(key);
        is_in_group && !chosen_keys.is_empty() && !completes_choice
    }
}

/// The configuration key of one cloud provider.
pub(super) trait ProviderKey: FromStr + Copy + PartialEq + 'static {
    /// Those of the variables that the builder's `from_env` reads.
    const VARIABLE_PREFIXES: &[&str];
    const ENDPOINT: Self;
    const GROUPS: &[KeyGroup<Self>];
}

/// The provider's options among `variables`, without those that would alter a configured setting.
pub(super) fn select_options<K: ProviderKey>(
    variables: impl IntoIterator<Item = (String, String)>,
    configured_keys: &[K],
) -> Vec<(K, String)> {
    let select_option = |(name, value): (String, String)| {
        K::VARIABLE_PREFIXES.iter().find(|prefix| name.starts_with(**prefix))?;
        let key = name.to_lowercase().parse().ok()?;
        if configured_keys.contains(&key)
            || K::GROUPS.iter().any(|group| group.excludes_key(&key, configured_keys))
        {
            tracing::info!(name, "ignoring an environment variable that [archive] overrides");
            return None;
        }
        Some((key, value))
    };
    variables.into_iter().filter_map(select_option).collect()
}

impl ProviderKey for AmazonS3ConfigKey {
    const VARIABLE_PREFIXES: &[&str] = &["AWS_"];
    const ENDPOINT: Self = Self::Endpoint;
    const GROUPS: &[KeyGroup<Self>] = &[
        KeyGroup {
            alternatives: &[&[Self::Endpoint], &[Self::S3Endpoint]],
            modifiers: &[
                Self::VirtualHostedStyleRequest,
                Self::UseDualstackEndpoint,
                Self::S3Express,
            ],
        },
        KeyGroup { alternatives: &[&[Self::Region], &[Self::DefaultRegion]], modifiers: &[] },
        KeyGroup {
            alternatives: &[
                &[Self::AccessKeyId, Self::SecretAccessKey],
                &[Self::RoleArn, Self::WebIdentityTokenFile],
                &[Self::ContainerCredentialsRelativeUri],
                &[Self::ContainerCredentialsFullUri, Self::ContainerAuthorizationTokenFile],
                &[Self::MetadataEndpoint],
            ],
            modifiers: &[Self::Token, Self::StsEndpoint, Self::SkipSignature],
        },
    ];
}

impl ProviderKey for GoogleConfigKey {
    const VARIABLE_PREFIXES: &[&str] = &["GOOGLE_", "SERVICE_ACCOUNT"];
    const ENDPOINT: Self = Self::BaseUrl;
    const GROUPS: &[KeyGroup<Self>] = &[KeyGroup {
        alternatives: &[
            &[Self::BearerToken],
            &[Self::ServiceAccount],
            &[Self::ServiceAccountKey],
            &[Self::ApplicationCredentials],
        ],
        modifiers: &[Self::SkipSignature],
    }];
}

impl ProviderKey for AzureConfigKey {
    const VARIABLE_PREFIXES: &[&str] = &["AZURE_", "IDENTITY_ENDPOINT"];
    const ENDPOINT: Self = Self::Endpoint;
    const GROUPS: &[KeyGroup<Self>] = &[
        KeyGroup {
            alternatives: &[&[Self::Endpoint]],
            modifiers: &[Self::UseEmulator, Self::UseFabricEndpoint],
        },
        // Without an endpoint, the account name is the first label of the host name.
        KeyGroup {
            alternatives: &[&[Self::AccountName]],
            modifiers: &[Self::Endpoint, Self::UseEmulator, Self::UseFabricEndpoint],
        },
        KeyGroup {
            alternatives: &[
                &[Self::AccessKey],
                &[Self::SasKey],
                &[Self::Token],
                &[Self::ClientId, Self::AuthorityId, Self::ClientSecret],
                &[Self::ClientId, Self::AuthorityId, Self::FederatedTokenFile],
                &[Self::MsiEndpoint, Self::ClientId],
                &[Self::MsiEndpoint, Self::ObjectId],
                &[Self::MsiEndpoint, Self::MsiResourceId],
                &[Self::UseAzureCli],
                &[
                    Self::FabricTokenServiceUrl,
                    Self::FabricWorkloadHost,
                    Self::FabricSessionToken,
                    Self::FabricClusterIdentifier,
                ],
            ],
            modifiers: &[Self::AuthorityHost, Self::CredentialType, Self::SkipSignature],
        },
    ];
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each argument is a list of names, separated by spaces.
    #[track_caller]
    fn check_selection<K: ProviderKey>(options: &str, selected: &str, ignored: &str) {
        let configured_keys: Vec<K> =
            options.split_whitespace().map(|name| name.parse().ok().unwrap()).collect();
        for (names, expected_count) in [(selected, 1), (ignored, 0)] {
            for name in names.split_whitespace() {
                assert!(name.to_lowercase().parse::<K>().is_ok(), "{name} is not a key");
                let options = select_options([(name.into(), String::new())], &configured_keys);
                assert_eq!(options.len(), expected_count, "{name}");
            }
        }
    }

    #[test]
    fn environment_supplies_only_what_the_file_leaves_undecided() {
        let check_s3 = check_selection::<AmazonS3ConfigKey>;
        check_s3("", "AWS_ENDPOINT_URL_S3 AWS_SESSION_TOKEN", "ENDPOINT TOKEN");
        check_s3("endpoint", "AWS_SESSION_TOKEN", "AWS_ENDPOINT_URL AWS_ENDPOINT_URL_S3");
        check_s3("default_region", "AWS_ACCESS_KEY_ID", "AWS_REGION");
        check_s3("access_key_id", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN AWS_SKIP_SIGNATURE");
        check_s3("role_arn", "AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_ACCESS_KEY_ID");

        let check_google = check_selection::<GoogleConfigKey>;
        check_google("base_url", "SERVICE_ACCOUNT", "GOOGLE_BASE_URL");
        check_google("application_credentials", "", "SERVICE_ACCOUNT GOOGLE_BEARER_TOKEN");

        let check_azure = check_selection::<AzureConfigKey>;
        check_azure("endpoint", "AZURE_STORAGE_ACCOUNT_NAME", "AZURE_STORAGE_USE_EMULATOR");
        check_azure("account_name", "AZURE_STORAGE_ACCESS_KEY", "AZURE_STORAGE_ENDPOINT");
        check_azure("client_id", "AZURE_CLIENT_SECRET IDENTITY_ENDPOINT", "AZURE_STORAGE_TOKEN");
        check_azure("client_id client_secret", "AZURE_TENANT_ID", "AZURE_FEDERATED_TOKEN_FILE");
    }
}
