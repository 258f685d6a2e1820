//! The configuration of an S3 client.

use std::{ffi::OsString, time::Duration};

use object_store::{
    ClientConfigKey, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey as Key},
    prefix::PrefixStore,
};

use crate::{OpenError, connector::Connector};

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
        .with_http_connector(Connector)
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
    use std::{
        error::Error,
        io::{BufRead, BufReader, Write},
        net::TcpListener,
        thread,
    };

    use coreguard_client::ArchiveStore;

    use super::*;
    use crate::Store;

    /// Returns a store whose server answers every request with `status` and `body`.
    fn start_server(status: u16, body: Vec<u8>) -> Result<Store, Box<dyn Error>> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let variable =
            ("AWS_ENDPOINT_URL".into(), format!("http://{}", listener.local_addr()?).into());
        thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
                let headers = format!("Connection: close\r\nContent-Length: {}", body.len());
                _ = write!(stream, "HTTP/1.1 {status} Status\r\n{headers}\r\n\r\n");
                _ = stream.write_all(&body);
            }
        });
        Ok(Store::from_bucket(open_bucket("bucket", [variable].into_iter())?))
    }

    #[tokio::test]
    async fn range_is_read_from_a_server_that_sends_the_whole_object() -> Result<(), Box<dyn Error>>
    {
        let object = Vec::from_iter((0..1_000_000).map(|index| (index % 251) as u8));
        let store = start_server(200, object.clone())?;
        for range in
            [0..1, 0..2_000_000, 700_000..700_009, 999_999..2_000_000, 1_000_000..1_000_001]
        {
            let expected = &object[range.start as usize..object.len().min(range.end as usize)];
            assert!(store.get_range("a", range).await?.is_some_and(|bytes| bytes == expected));
        }
        Ok(())
    }

    #[tokio::test]
    async fn long_error_body_is_truncated_and_keeps_its_status() -> Result<(), Box<dyn Error>> {
        let body = ["NoSuchBucket\n", &"é".repeat(1 << 20)].concat().into_bytes();
        let result = start_server(400, body.clone())?.get_range("a", 0..1).await;
        let message = result.err().ok_or("the read has succeeded")?.to_string();
        assert!(message.len() < 2_000, "the message has {} bytes", message.len());
        assert!(message.contains("NoSuchBucket") && !message.contains('\n'), "{message}");
        assert_eq!(start_server(404, body)?.get_range("a", 0..1).await?, None);
        Ok(())
    }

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
