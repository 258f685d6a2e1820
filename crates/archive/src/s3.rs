//! The configuration of an S3 client.

use std::{ffi::OsString, time::Duration};

use object_store::{
    ClientConfigKey, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey as Key},
    prefix::PrefixStore,
};

use crate::OpenError;

/// It includes a put's upload. The default of 30 s would fail every large package below 7 Mbit/s.
const REQUEST_TIMEOUT: &str = "10 min";
/// The callers retry too, and a command should report an outage sooner than the default 3 minutes.
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_RETRY_COUNT: usize = 3;
/// Without any of these, `object_store` would ask the instance-metadata address for credentials.
const CREDENTIAL_KEYS: [Key; 6] = [
    Key::AccessKeyId,
    Key::SecretAccessKey,
    Key::WebIdentityTokenFile,
    Key::ContainerCredentialsRelativeUri,
    Key::ContainerCredentialsFullUri,
    Key::MetadataEndpoint,
];

/// `location` is `BUCKET` or `BUCKET/PREFIX`.
pub(crate) fn open_bucket(
    location: &str,
    variables: impl Iterator<Item = (OsString, OsString)>,
) -> Result<PrefixStore<AmazonS3>, OpenError> {
    let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
    let is_valid = |character: char| character.is_ascii_alphanumeric() || ".-_".contains(character);
    if bucket.is_empty() || !bucket.chars().all(is_valid) {
        return Err(OpenError::Url);
    }
    let prefix = object_store::path::Path::parse(prefix).map_err(object_store::Error::from)?;
    // `reqwest` panics without a default provider. An error means that there is one already.
    #[allow(deprecated, reason = "the validators' TLS has only this provider")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    Ok(PrefixStore::new(configure_client(variables).with_bucket_name(bucket).build()?, prefix))
}

fn configure_client(variables: impl Iterator<Item = (OsString, OsString)>) -> AmazonS3Builder {
    let retry = RetryConfig {
        max_retries: MAX_RETRY_COUNT,
        retry_timeout: RETRY_TIMEOUT,
        ..RetryConfig::default()
    };
    let mut builder = AmazonS3Builder::new()
        .with_retry(retry)
        .with_config(Key::Client(ClientConfigKey::Timeout), REQUEST_TIMEOUT);
    for (name, value) in variables {
        if let (Some(name), Some(value)) = (name.to_str(), value.to_str())
            && name.starts_with("AWS_")
            && let Ok(key) = name.to_ascii_lowercase().parse()
        {
            builder = builder.with_config(key, value);
        }
    }
    let endpoint =
        [Key::S3Endpoint, Key::Endpoint].iter().find_map(|key| builder.get_config_value(key));
    if endpoint.is_some_and(|endpoint| endpoint.starts_with("http://")) {
        builder = builder.with_allow_http(true);
    }
    match CREDENTIAL_KEYS.iter().any(|key| builder.get_config_value(key).is_some()) {
        true => builder,
        false => builder.with_skip_signature(true),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_value(variables: &[(&str, &str)], key: Key) -> Option<String> {
        let variables = variables.iter().map(|&(name, value)| (name.into(), value.into()));
        configure_client(variables).get_config_value(&key)
    }

    #[test]
    fn requests_are_unsigned_only_without_credentials() {
        assert_eq!(get_value(&[("ACCESS_KEY_ID", "a")], Key::SkipSignature), Some("true".into()));
        assert_eq!(
            get_value(&[("AWS_ACCESS_KEY_ID", "a")], Key::SkipSignature),
            Some("false".into())
        );
    }

    #[test]
    fn plain_http_needs_an_endpoint_that_names_it() {
        let key = Key::Client(ClientConfigKey::AllowHttp);
        assert_eq!(get_value(&[], key), Some("false".into()));
        assert_eq!(
            get_value(&[("AWS_ENDPOINT_URL", "http://127.0.0.1")], key),
            Some("true".into())
        );
    }
}
