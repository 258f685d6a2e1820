//! Detects that another process has not finished writing a file. Its contents cannot show that,
//! since a prefix of a desired state is often valid.

#[cfg(target_os = "linux")]
pub(super) use linux::WriterDetector;

#[cfg(not(target_os = "linux"))]
#[derive(Default)]
pub(super) struct WriterDetector {}

#[cfg(not(target_os = "linux"))]
impl WriterDetector {
    pub fn read_events(&mut self, _path: &std::path::Path) {}

    pub async fn has_writer(&mut self, _path: &std::path::Path) -> bool {
        false
    }
}

#[cfg(target_os = "linux")]
mod linux {
    use std::{
        fs, io,
        mem::MaybeUninit,
        os::{fd::OwnedFd, unix::ffi::OsStrExt},
        path::{Path, PathBuf},
    };

    use coreguard_runtime::{Pool, run_blocking};
    use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

    /// `/proc` shows writers that began before this process, but only those of its own user unless it
    /// is privileged. inotify shows those of every user, but only from now on.
    #[derive(Default)]
    pub struct WriterDetector {
        watch: Option<Watch>,
    }

    struct Watch {
        /// The file's path without symbolic links.
        path: PathBuf,
        events: OwnedFd,
        /// Whether the file has been modified since a writer last closed it.
        is_modified: bool,
    }

    impl WriterDetector {
        /// Watches the file at `path` from now on, and empties the kernel's bounded queue of events.
        pub fn read_events(&mut self, path: &Path) {
            if let Ok(path) = path.canonicalize()
                && self.watch.as_ref().is_none_or(|watch| watch.path != path)
            {
                self.watch = Watch::start(path)
                    .inspect_err(|error| tracing::debug!(%error, "cannot watch the desired state"))
                    .ok();
            }
            self.watch.take_if(|watch| !watch.read_events());
        }

        /// Returns whether a process is known to have the file at `path` open for writing.
        pub async fn has_writer(&mut self, path: &Path) -> bool {
            self.read_events(path);
            let path = path.to_owned();
            let scan = move || path.canonicalize().is_ok_and(|path| has_write_descriptor(&path));
            self.watch.as_ref().is_some_and(|watch| watch.is_modified)
                || run_blocking(Pool::Short, scan).await
        }
    }

    impl Watch {
        /// It watches the directory, since a writer may delete the file and create a new one.
        fn start(path: PathBuf) -> io::Result<Self> {
            let events = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
            let flags = WatchFlags::MODIFY | WatchFlags::CLOSE_WRITE | WatchFlags::MOVED_TO;
            inotify::add_watch(&events, path.with_file_name("."), flags | WatchFlags::EXCL_UNLINK)?;
            Ok(Self { path, events, is_modified: false })
        }

        /// Returns whether the watch still works, and has lost no event.
        fn read_events(&mut self) -> bool {
            let mut buffer = [MaybeUninit::uninit(); 4_096];
            let mut reader = inotify::Reader::new(&self.events, &mut buffer);
            let file_name = self.path.file_name().map(OsStrExt::as_bytes);
            while let Ok(event) = reader.next() {
                if event.events().intersects(ReadFlags::IGNORED | ReadFlags::QUEUE_OVERFLOW) {
                    return false;
                }
                if event.file_name().map(|name| name.to_bytes()) == file_name {
                    self.is_modified = event.events().contains(ReadFlags::MODIFY);
                }
            }
            true
        }
    }

    /// Processes that have exited or belong to another user are skipped.
    fn has_write_descriptor(path: &Path) -> bool {
        let list_entries =
            |directory: PathBuf| fs::read_dir(directory).into_iter().flatten().flatten();
        list_entries("/proc".into())
            .flat_map(|process| list_entries(process.path().join("fd")))
            .filter(|link| fs::read_link(link.path()).is_ok_and(|target| target == path))
            // The link's own permissions are the descriptor's access mode.
            .any(|link| link.metadata().is_ok_and(|metadata| !metadata.permissions().readonly()))
    }

    #[cfg(test)]
    mod tests {
        use std::io::Write;

        use super::*;

        #[test]
        fn both_methods_detect_a_writer_until_it_closes_the_file() {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().canonicalize().unwrap().join("state");
            let mut watch = Watch::start(path.clone()).unwrap();
            let mut detect_writer = || {
                assert!(watch.read_events());
                [watch.is_modified, has_write_descriptor(&path)]
            };
            let mut writer = fs::File::create(&path).unwrap();
            let _reader = fs::File::open(&path).unwrap();
            writer.write_all(b"prefix").unwrap();
            fs::write(path.with_file_name("other"), "text").unwrap();
            assert_eq!(detect_writer(), [true; 2]);
            drop(writer);
            assert_eq!(detect_writer(), [false; 2]);
        }
    }
}
