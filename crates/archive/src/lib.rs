//! Directories and S3 buckets as an [`ArchiveStore`]. It is a crate of its own, so that neither the
//! validator's library nor the client's links an HTTP client. `docs/archive.md` is the manual.

mod connector;
mod s3;

use std::{
    fs::{self, File},
    io,
    ops::Range,
    path::Path,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use coreguard_client::ArchiveStore;
use coreguard_runtime::{UnexpandedPath, check_expanded};
use futures::{FutureExt, TryStreamExt, future::BoxFuture};
use object_store::{
    GetOptions, GetResultPayload, ObjectStore, ObjectStoreExt, PutPayload, local::LocalFileSystem,
};
use tokio::time::timeout;

/// A request fails after this time without a byte.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);
/// The bytes per second that a transfer must reach while its progress is not observable.
const MIN_UNOBSERVED_RATE: u64 = 64 << 10;

/// Returns the timeout of a step that shows no progress while it transfers up to `len` bytes.
fn get_transfer_timeout(len: u64) -> Duration {
    SILENCE_TIMEOUT + Duration::from_secs(len / MIN_UNOBSERVED_RATE)
}

/// Why a store cannot be opened.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum OpenError {
    #[error("the archive's URL must be a directory's path, file:///PATH or s3://BUCKET/PREFIX")]
    Url,
    #[error(transparent)]
    Unexpanded(#[from] UnexpandedPath),
    #[error("cannot open the archive's directory {path}: {source}")]
    Directory { path: String, source: io::Error },
    #[error("cannot open the archive: {0}")]
    Store(#[from] object_store::Error),
}

/// Opens the store at `url`, which is the path of a directory, `file:///PATH` or `s3://BUCKET/PREFIX`.
/// The `AWS_` variables of the environment configure S3. It sends no request.
pub fn open_store(url: &str) -> Result<Arc<dyn ArchiveStore>, OpenError> {
    Ok(Arc::new(match url.strip_prefix("s3://") {
        Some(location) => Store::from_bucket(s3::open_bucket(location, std::env::vars_os())?),
        None => {
            let path = parse_directory(url)?;
            fs::read_dir(path).map_err(describe_directory_error(path))?;
            // By default a successful put is not durable.
            let objects = Box::new(LocalFileSystem::new_with_prefix(path)?.with_fsync(true));
            Store { objects, has_put_timeout: false }
        }
    }))
}

/// As [`open_store`], but it creates a missing directory.
pub fn create_store(url: &str) -> Result<Arc<dyn ArchiveStore>, OpenError> {
    if !url.starts_with("s3://") {
        let path = parse_directory(url)?;
        create_directory(path).map_err(describe_directory_error(path))?;
    }
    open_store(url)
}

fn parse_directory(url: &str) -> Result<&Path, OpenError> {
    let path = url.strip_prefix("file://").filter(|path| path.starts_with('/')).unwrap_or(url);
    if path.is_empty() || path.contains("://") {
        return Err(OpenError::Url);
    }
    check_expanded(Path::new(""), Path::new(path))?;
    Ok(Path::new(path))
}

fn describe_directory_error(path: &Path) -> impl FnOnce(io::Error) -> OpenError {
    |source| OpenError::Directory { path: path.display().to_string(), source }
}

/// Creates `path` and its missing ancestors durably.
fn create_directory(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    fs::create_dir_all(&path)?;
    let mut parents = path.ancestors().skip(1).take(missing_count);
    parents.try_for_each(|parent| File::open(parent)?.sync_all())
}

struct Store {
    objects: Box<dyn ObjectStore>,
    /// Whether `objects` ends a silent put itself. A directory does not, as on a stalled NFS mount.
    has_put_timeout: bool,
}

impl Store {
    fn from_bucket(bucket: impl ObjectStore) -> Self {
        Self { objects: Box::new(bucket), has_put_timeout: true }
    }

    async fn write_object(&self, path: &str, payload: PutPayload) -> io::Result<()> {
        let (path, len) = (path.into(), payload.content_length() as u64);
        let put = self.objects.put(&path, payload);
        match self.has_put_timeout {
            true => put.await?,
            false => timeout(get_transfer_timeout(len), put).await??,
        };
        Ok(())
    }

    async fn read_range(&self, path: &str, range: Range<u64>) -> io::Result<Option<Bytes>> {
        let (path, options) = (path.into(), GetOptions::new().with_range(Some(range.clone())));
        let result = match timeout(SILENCE_TIMEOUT, self.objects.get_opts(&path, options)).await? {
            Ok(result) => result,
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            // A range after the end of a truncated object has no error variant of its own.
            Err(error) => {
                return match timeout(SILENCE_TIMEOUT, self.objects.head(&path)).await {
                    Ok(Ok(object)) if object.size <= range.start => Ok(Some(Bytes::new())),
                    _ => Err(error.into()),
                };
            }
        };
        // A file's stream would take one blocking task for each 8 KiB.
        if let GetResultPayload::File(..) = result.payload {
            let max_duration = get_transfer_timeout(result.range.end - result.range.start);
            return Ok(Some(timeout(max_duration, result.bytes()).await??));
        }
        let len = (result.range.end - result.range.start).min(range.end - range.start) as usize;
        let (mut bytes, mut chunks) = (Vec::with_capacity(len), result.into_stream());
        while let Some(chunk) = timeout(SILENCE_TIMEOUT, chunks.try_next()).await??
            && bytes.len() < len
        {
            bytes.extend_from_slice(&chunk[..chunk.len().min(len - bytes.len())]);
        }
        Ok(Some(bytes.into()))
    }
}

impl ArchiveStore for Store {
    fn get_range<'a>(
        &'a self,
        path: &'a str,
        range: Range<u64>,
    ) -> BoxFuture<'a, io::Result<Option<Bytes>>> {
        self.read_range(path, range).boxed()
    }

    fn put_object<'a>(&'a self, path: &'a str, parts: Vec<Bytes>) -> BoxFuture<'a, io::Result<()>> {
        self.write_object(path, parts.into_iter().collect()).boxed()
    }
}

#[cfg(test)]
mod tests {
    use object_store::{
        memory::InMemory,
        throttle::{ThrottleConfig, ThrottledStore},
    };

    use super::*;

    #[tokio::test]
    async fn directory_clips_a_range_to_its_object() -> Result<(), Box<dyn std::error::Error>> {
        let parent = tempfile::tempdir()?;
        let url = format!("file://{}/new/archive #1", parent.path().display());
        assert!(matches!(open_store(&url), Err(OpenError::Directory { .. })));
        let store = create_store(&url)?;
        store.put_object("a/b", vec!["01".into(), "234".into()]).await?;
        assert_eq!(fs::read(parent.path().join("new/archive #1/a/b"))?, b"01234");
        for (range, expected) in [(1..3, "12"), (3..99, "34"), (5..99, ""), (9..99, "")] {
            assert_eq!(store.get_range("a/b", range).await?, Some(expected.into()));
        }
        assert_eq!(store.get_range("a/c", 0..1).await?, None);
        Ok(())
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_put_to_a_directory_fails() {
        let config =
            ThrottleConfig { wait_put_per_call: 2 * SILENCE_TIMEOUT, ..Default::default() };
        let objects = Box::new(ThrottledStore::new(InMemory::new(), config));
        let store = Store { objects, has_put_timeout: false };
        let error = store.put_object("a", vec!["0".into()]).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::TimedOut);
        store.put_object("a", vec![vec![0; 12 << 20].into()]).await.unwrap();
    }

    #[test]
    fn invalid_url_creates_no_directory() {
        for url in ["", "gs://bucket", "https://localhost/bucket", "file://host/path", "s3://"] {
            assert!(matches!(create_store(url), Err(OpenError::Url)), "{url}");
        }
        assert!(matches!(create_store("~/archive"), Err(OpenError::Unexpanded(_))));
    }
}
