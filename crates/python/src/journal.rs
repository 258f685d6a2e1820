//! The file that lets a submission resume after its process has ended.

use std::{
    path::{PathBuf, absolute},
    sync::Arc,
};

use coreguard_client::JournalEntry;
use parking_lot::Mutex;
use pyo3::{prelude::*, types::PyTuple};

use crate::{
    errors::{Exception, Result},
    values::Value,
};

/// The packages signed for one piece of data. Use it as `with Journal(path)`.
///
/// The file is created if it is absent. Raises `BlockingIOError` while another `Journal` has it
/// open, and `InvalidDataError`, without changing it, if it is not a journal.
#[pyclass(frozen, module = "coreguard")]
pub struct Journal {
    #[pyo3(get)]
    path: PathBuf,
    /// `None` once it is closed.
    file: Mutex<Option<coreguard_client::Journal>>,
    /// Concurrent submissions would each find the journal empty, and each sign a package.
    pub submission_lock: Arc<tokio::sync::Mutex<()>>,
}

impl Journal {
    pub fn get_file(&self) -> Result<coreguard_client::Journal> {
        self.file.lock().clone().ok_or_else(|| {
            Exception::from_invalid_argument(format!("journal {} is closed", self.path.display()))
        })
    }
}

#[pymethods]
impl Journal {
    #[new]
    fn new(py: Python<'_>, path: PathBuf) -> Result<Self> {
        let path = absolute(path).map_err(PyErr::from)?;
        let file = py.detach(|| coreguard_client::Journal::open(&path))?;
        Ok(Self { path, file: Mutex::new(Some(file)), submission_lock: Arc::default() })
    }

    fn __enter__(this: Py<Self>) -> Py<Self> {
        this
    }

    #[pyo3(signature = (*_exception))]
    fn __exit__(&self, _exception: &Bound<'_, PyTuple>) {
        self.file.lock().take();
    }

    /// The packages that may have been sent, oldest first.
    #[getter]
    fn entries(&self) -> Result<Vec<Value>> {
        let convert_entry = |JournalEntry { core, anchor_slot, package_hash }| {
            Value::from_class("JournalEntry", (core, anchor_slot, package_hash.0))
        };
        Ok(self.get_file()?.list_entries().into_iter().map(convert_entry).collect())
    }

    /// Call it once the receipt is saved: without the file, the data is published again.
    fn remove_file(&self, py: Python<'_>) -> Result<()> {
        let file = self.get_file()?;
        py.detach(|| file.remove())?;
        self.file.lock().take();
        Ok(())
    }
}
