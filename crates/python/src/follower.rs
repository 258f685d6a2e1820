//! Cursors and followers.

use std::{
    collections::BTreeSet,
    fs::File,
    hash::{DefaultHasher, Hash, Hasher},
    path::PathBuf,
    sync::Arc,
};

use coreguard_client::PackageFilter;
use coreguard_protocol::{ChainView, CoreIndex, Slot};
use coreguard_runtime::read_limited;
use pyo3::prelude::*;
use tokio::sync::Mutex;

use crate::{
    call::Call,
    client::Client,
    errors::{Exception, Result},
    network::{Network, convert_read_error},
    values::{Value, convert_guarantee},
};

const MAX_CURSOR_FILE_LEN: usize = 64 << 20;

/// Defines the class of the client's cursor type `$name`.
macro_rules! define_cursor {
    ($(#[$doc:meta])* $name:ident { $($methods:tt)* }) => {
        $(#[$doc])*
        #[pyclass(frozen, eq, module = "coreguard")]
        #[derive(PartialEq)]
        pub struct $name(pub coreguard_client::$name);

        #[pymethods]
        impl $name {
            /// Selects the packages of `cores` from an anchor slot on, optionally of one public key.
            #[staticmethod]
            #[pyo3(signature = (network, cores, *, from_slot = 0, builder = None))]
            fn create(
                network: &Network,
                cores: &Bound<'_, PyAny>,
                from_slot: Slot,
                builder: Option<[u8; 32]>,
            ) -> Result<Self> {
                let cores = cores.try_iter()?.map(|core| network.check_core(core?.extract()?));
                let cores: BTreeSet<_> = cores.collect::<Result<_>>()?;
                if cores.is_empty() {
                    return Err(Exception::from_invalid_argument("cores is empty"));
                }
                let filter = PackageFilter { cores, builder: builder.map(Into::into) };
                Ok(Self(coreguard_client::$name::new(network.0.network(), filter, from_slot)))
            }

            /// Decodes `str(cursor)`.
            #[staticmethod]
            fn parse(text: &str) -> Result<Self> {
                Ok(Self(text.trim_start_matches('\u{feff}').parse()?))
            }

            /// Reads the CLI's `--cursor` file, whose last valid line is the newest cursor.
            #[staticmethod]
            fn load(path: PathBuf) -> Result<Self> {
                let contents = File::open(&path)
                    .and_then(|file| read_limited(file, 0, MAX_CURSOR_FILE_LEN))
                    .map_err(|error| convert_read_error(&path, error))?;
                let text = String::from_utf8_lossy(&contents);
                text.lines().rev().find_map(|line| Self::parse(line).ok()).ok_or_else(|| {
                    Exception::from_invalid_data(format!("{} is not a cursor file", path.display()))
                })
            }

            #[getter]
            fn cores(&self) -> BTreeSet<CoreIndex> {
                self.0.filter().cores.clone()
            }

            #[getter]
            fn builder(&self) -> Option<[u8; 32]> {
                self.0.filter().builder.map(Into::into)
            }

            $($methods)*

            fn __str__(&self) -> String {
                self.0.to_string()
            }

            fn __hash__(&self) -> u64 {
                let mut hasher = DefaultHasher::new();
                self.0.to_string().hash(&mut hasher);
                hasher.finish()
            }

            fn __reduce__(&self, py: Python<'_>) -> PyResult<(Py<PyAny>, (String,))> {
                Ok((py.get_type::<Self>().getattr("parse")?.unbind(), (self.0.to_string(),)))
            }
        }
    };
}

define_cursor! {
    /// Which packages a follower selects, and which it has returned. Save it as `str(cursor)`.
    Cursor {
        /// Returns the oldest anchor slot of any package that a follower can still return.
        fn get_first_open_slot(&self) -> Slot {
            self.0.get_first_open_slot()
        }
    }
}

define_cursor! {
    /// The position of a follower of the final order. Save it as `str(cursor)`.
    LedgerCursor {}
}

#[pyclass(frozen, module = "coreguard._native")]
pub struct Follower {
    client: Py<Client>,
    follower: Arc<Mutex<coreguard_client::Follower>>,
}

#[pymethods]
impl Follower {
    #[new]
    fn new(client: Py<Client>, cursor: &Cursor) -> Result<Self> {
        let follower = client.get().inner.follow(cursor.0.clone())?;
        Ok(Self { client, follower: Arc::new(Mutex::new(follower)) })
    }

    /// Waits until the cursor moves, and returns it, the package if there is one, and its two flags.
    fn advance_cursor(&self) -> PyResult<Call> {
        let follower = self.follower.clone();
        self.client.get().spawn_call(|_| async move {
            let mut follower = follower.lock().await;
            let guarantee = follower.advance_cursor().await?;
            let guarantee = guarantee.map(|guarantee| convert_guarantee(guarantee.guarantee()));
            let cursor = Cursor(follower.cursor().clone());
            Ok(Value::new((
                cursor,
                guarantee,
                follower.is_disputed(),
                follower.is_order_uncertain(),
            )))
        })
    }
}

#[pyclass(frozen, module = "coreguard._native")]
pub struct LedgerFollower {
    client: Py<Client>,
    follower: Arc<Mutex<coreguard_client::LedgerFollower>>,
}

#[pymethods]
impl LedgerFollower {
    #[new]
    fn new(client: Py<Client>, cursor: &LedgerCursor) -> Result<Self> {
        let follower = client.get().inner.follow_ledger(cursor.0.clone())?;
        Ok(Self { client, follower: Arc::new(Mutex::new(follower)) })
    }

    /// Waits until the cursor moves, and returns it, any package's guarantee, height and index, and
    /// whether the last package is disputed.
    fn advance_cursor(&self) -> PyResult<Call> {
        let follower = self.follower.clone();
        self.client.get().spawn_call(|_| async move {
            let mut follower = follower.lock().await;
            let package = follower.advance_cursor().await?.map(|package| {
                (convert_guarantee(package.guarantee.guarantee()), package.height, package.index)
            });
            Ok(Value::new((
                LedgerCursor(follower.cursor().clone()),
                package,
                follower.is_disputed(),
            )))
        })
    }
}
