//! The receipt of a file: a header, a table of its parts, the builder's signature over both, and
//! then each part's own receipt. A file of one part has only that.

use std::{
    borrow::Borrow,
    fmt::Debug,
    fs::File,
    io::{self, Read, Write},
    ops::Range,
    os::unix::fs::FileExt,
    panic::RefUnwindSafe,
    path::{Path, PathBuf},
    sync::Arc,
};

use coreguard_protocol::{
    CoreIndex, Network, NetworkId, Parameters, Public, Receipt, ReceiptError, Schedule, Signature,
    SignedMessage, SigningKey, Slot, VerifiedReceipt, WorkPackageHash, WorkReport, WorkReportHash,
    codec::{self, Decode, Encode},
    messages::MAX_RECORD_LIST_LEN,
};
use coreguard_refine::BuilderAuthorizer;
use futures::FutureExt;
use jam_std_common::hash_encoded;

use super::FileError;
use crate::{
    Error, PackageBuilder, file_lock::LockedFile, files::AtomicFile, is_published_file,
    read::get_output_len,
};

const MAGIC: &[u8] = b"coreguard-file-receipt";
const FORMAT_VERSION: u8 = 1;
/// The lengths of the encodings.
const HEADER_LEN: u32 = 76;
const PART_LEN: u32 = 74;
const SIGNATURE_LEN: u32 = 64;
/// Its schedule records are all of a receipt that can be large.
pub(super) const MAX_PART_RECEIPT_LEN: u32 = 2 * MAX_RECORD_LIST_LEN as u32;

/// A range of bytes in a receipt file or a journal.
#[derive(Clone, Copy, Debug)]
pub(super) struct Extent {
    pub offset: u64,
    pub len: u32,
}

impl Extent {
    pub fn get_end(self) -> u64 {
        self.offset + u64::from(self.len)
    }

    pub fn read_from(self, file: &File) -> io::Result<Vec<u8>> {
        let mut contents = vec![0; self.len as usize];
        file.read_exact_at(&mut contents, self.offset).map(|()| contents)
    }
}

#[derive(Clone, Copy, Debug, Encode, Decode)]
pub(super) struct Header {
    pub network_id: NetworkId,
    pub builder: Public,
    pub file_len: u64,
    /// The length of every part but the last.
    pub part_len: u32,
}

impl Header {
    /// An empty file has one empty part.
    pub fn count_parts(self) -> usize {
        self.file_len.div_ceil(self.part_len.into()).max(1) as usize
    }

    /// Returns the bytes of the file that part `index` has.
    pub fn locate_part(self, index: usize) -> Range<u64> {
        let start = index as u64 * u64::from(self.part_len);
        start..self.file_len.min(start.saturating_add(self.part_len.into()))
    }

    fn get_signed_message(self, parts: &[FilePart]) -> Vec<u8> {
        (b"coreguard_file", FORMAT_VERSION, self, hash_encoded(&parts)).encode()
    }
}

/// The package that published one part of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[allow(missing_docs)]
pub struct FilePart {
    pub package_hash: WorkPackageHash,
    pub report_hash: WorkReportHash,
    pub core: CoreIndex,
    pub anchor_slot: Slot,
    receipt_len: u32,
}

impl FilePart {
    pub(super) fn new(report: &WorkReport, receipt_len: u32) -> Self {
        Self {
            package_hash: report.package_spec.hash,
            report_hash: report.hash(),
            core: report.core_index,
            anchor_slot: report.context.anchor_slot,
            receipt_len,
        }
    }
}

/// A receipt file, or a locked journal.
trait ReceiptSource: Borrow<File> + Debug + RefUnwindSafe + Send + Sync {}

impl ReceiptSource for File {}
impl ReceiptSource for LockedFile {}

/// An open receipt of a file of any size. Only its table of parts is in memory, and the receipt of
/// a part is read and verified when that is used. Cloning is cheap, and all other methods may block.
#[derive(Clone, Debug)]
pub struct FileReceipt {
    path: Arc<PathBuf>,
    file: Arc<dyn ReceiptSource>,
    pub(super) header: Header,
    parts: Arc<[FilePart]>,
    /// Where each part's receipt starts in `file`.
    offsets: Arc<[u64]>,
    /// It is `None` for the receipt of one package, which does not name its builder's key.
    signature: Option<Signature>,
}

impl FileReceipt {
    /// The number of bytes that [`Self::has_multiple_parts`] needs.
    pub const PREFIX_LEN: usize = MAGIC.len();

    /// Returns whether `prefix` starts the receipt of a file of several parts.
    pub fn has_multiple_parts(prefix: &[u8]) -> bool {
        prefix.starts_with(MAGIC)
    }

    /// Signs `parts`, each with the offset of its receipt in `file`.
    pub(super) fn sign(
        header: Header,
        parts: Vec<(FilePart, u64)>,
        (path, file): (&Path, Arc<LockedFile>),
        key: &SigningKey,
    ) -> Self {
        let (parts, offsets): (Vec<_>, Vec<_>) = parts.into_iter().unzip();
        let signature = (parts.len() > 1).then(|| key.sign(&header.get_signed_message(&parts)));
        let (path, parts, offsets) = (Arc::new(path.into()), parts.into(), offsets.into());
        Self { path, file, header, parts, offsets, signature }
    }

    /// Opens the regular file at `path`, and verifies the builder's signature. It also accepts the
    /// receipt of one package that published a file.
    pub fn open(path: &Path, network: &Network) -> Result<Self, FileError> {
        let (to_error, to_invalid) = (FileError::from_io(path), |reason| build_error(path, reason));
        let metadata = path.metadata().map_err(to_error)?;
        if !metadata.is_file() {
            return Err(to_invalid("it is not a regular file"));
        }
        let (file, receipt_len) = (Arc::new(File::open(path).map_err(to_error)?), metadata.len());
        let mut offset = 0;
        let mut read_next = |len: u32| {
            let extent = Extent { offset, len };
            offset = extent.get_end();
            match offset <= receipt_len {
                true => extent.read_from(&file).map_err(to_error),
                false => Err(to_invalid("it is truncated or altered")),
            }
        };
        match read_next(MAGIC.len() as u32 + 1)?.strip_prefix(MAGIC) {
            Some([FORMAT_VERSION]) => {}
            Some(version) => return Err(build_error(path, ReceiptError::Version(version[0]))),
            None => return Self::open_single_part(path, file, receipt_len, network),
        }
        let header = (codec::decode::<Header>(&read_next(HEADER_LEN)?).ok())
            .filter(|header| {
                (1..=PackageBuilder::max_file_len()).contains(&(header.part_len as usize))
                    && header.count_parts() as u64 <= receipt_len / u64::from(PART_LEN)
            })
            .ok_or_else(|| to_invalid("it is truncated or altered"))?;
        let mut parts = Vec::new();
        for _ in 0..header.count_parts() {
            let part = codec::decode::<FilePart>(&read_next(PART_LEN)?).ok();
            let part = part.filter(|part| (1..=MAX_PART_RECEIPT_LEN).contains(&part.receipt_len));
            parts.push(part.ok_or_else(|| to_invalid("its table of parts is altered"))?);
        }
        let message = header.get_signed_message(&parts);
        let signature = (codec::decode(&read_next(SIGNATURE_LEN)?).ok())
            .filter(|&signature| {
                SignedMessage { signer: header.builder, message, signature }.is_valid()
            })
            .ok_or_else(|| {
                to_invalid("the builder's signature does not match its table of parts")
            })?;
        if header.network_id != network.id() {
            let (expected, actual) = (network.id(), header.network_id);
            return Err(build_error(path, ReceiptError::WrongNetwork { expected, actual }));
        }
        let offsets = Arc::from_iter(parts.iter().map(|part| {
            let end = offset + u64::from(part.receipt_len);
            std::mem::replace(&mut offset, end)
        }));
        if offset != receipt_len {
            let reason = format!("it has {receipt_len} bytes, but its table requires {offset}");
            return Err(build_error(path, reason));
        }
        let (path, parts) = (Arc::new(path.into()), parts.into());
        Ok(Self { path, file, header, parts, offsets, signature: Some(signature) })
    }

    fn open_single_part(
        path: &Path,
        file: Arc<File>,
        receipt_len: u64,
        network: &Network,
    ) -> Result<Self, FileError> {
        let len = receipt_len.min(MAX_PART_RECEIPT_LEN.into()) as u32;
        let contents = Extent { offset: 0, len }.read_from(&file).map_err(FileError::from_io(path));
        let receipt = Receipt::from_bytes(&contents?).map_err(|error| build_error(path, error))?;
        let report = &receipt.guarantee.report;
        let file_len = get_output_len(report).ok_or(Error::NotAFile(report.package_spec.hash))?;
        let header = Header {
            network_id: network.id(),
            builder: [0; 32].into(),
            file_len: file_len as u64,
            part_len: file_len.max(1) as u32,
        };
        let (path, parts) = (Arc::new(path.into()), [FilePart::new(report, len)].into());
        Ok(Self { path, file, header, parts, offsets: [0].into(), signature: None })
    }

    /// Returns the length of the published file.
    pub fn file_len(&self) -> u64 {
        self.header.file_len
    }

    /// Returns the key that signed the table and every package, if the file has several parts.
    pub fn builder(&self) -> Option<Public> {
        self.signature.map(|_| self.header.builder)
    }

    /// Returns the one or more parts, in the file's order.
    pub fn parts(&self) -> &[FilePart] {
        &self.parts
    }

    /// Returns the slot in which the retention of the oldest part ends.
    pub fn get_expiry_slot(&self, parameters: &Parameters) -> Slot {
        let anchor_slot = self.parts.iter().map(|part| part.anchor_slot).min();
        parameters.get_expiry_slot(anchor_slot.expect("there is at least one part"))
    }

    /// Writes the contents of the receipt file.
    pub fn write_to(&self, mut output: impl Write) -> io::Result<()> {
        if let Some(signature) = self.signature {
            let (header, table) = (self.header.encode(), codec::encode_sequence(&*self.parts));
            output.write_all(
                &[MAGIC, &[FORMAT_VERSION], &header, &table, &signature.encode()].concat(),
            )?;
        }
        (0..self.parts.len()).try_for_each(|index| output.write_all(&self.read_contents(index)?))
    }

    /// Writes the receipt to `path`, atomically replacing any regular file there.
    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        let save = || {
            let output = AtomicFile::create(path)?;
            self.write_to(output.open_writer()?)?;
            output.commit()
        };
        save().map_err(FileError::from_io(path))
    }

    /// Verifies every part's receipt offline, as [`Receipt::verify_with_schedule`] does. With `file`,
    /// it also checks that exactly those bytes were published.
    pub fn verify(&self, known: &Schedule, file: Option<impl Read>) -> Result<(), FileError> {
        let verify = async |part_index, receipt: Receipt| {
            (receipt.verify_with_schedule(known))
                .map_err(|source| FileError::PartReceipt { part_index, source })
        };
        self.verify_with(file, verify).now_or_never().expect("verify does not wait")
    }

    /// As [`Self::verify`], with a function that verifies the receipt of the part with an index.
    pub async fn verify_with<E: From<FileError>>(
        &self,
        mut file: Option<impl Read>,
        mut verify: impl AsyncFnMut(usize, Receipt) -> Result<VerifiedReceipt, E>,
    ) -> Result<(), E> {
        for index in 0..self.parts.len() {
            let receipt = verify(index, self.read_part(index)?).await?;
            let Some(file) = &mut file else { continue };
            let (range, is_last) = (self.header.locate_part(index), index + 1 == self.parts.len());
            // One more byte reveals a file that is too long.
            let max_len = range.end - range.start + u64::from(is_last);
            let mut part = Vec::with_capacity(max_len as usize);
            (file.take(max_len).read_to_end(&mut part))
                .map_err(FileError::from_io(Path::new("the file")))?;
            if !is_published_file(receipt.guarantee(), &part) {
                return Err(FileError::OtherFile(range.start).into());
            }
        }
        Ok(())
    }

    /// Returns the unverified receipt of part `index`, if its report is the one in the table and says
    /// that the builder published as many bytes as that part has. `index` must be below the part count.
    pub fn read_part(&self, index: usize) -> Result<Receipt, FileError> {
        let contents = self.read_contents(index).map_err(FileError::from_io(&self.path))?;
        let receipt = Receipt::from_bytes(&contents)
            .map_err(|source| FileError::PartReceipt { part_index: index, source })?;
        let (report, part) = (&receipt.guarantee.report, self.parts[index]);
        let range = self.header.locate_part(index);
        if FilePart::new(report, part.receipt_len) != part
            || get_output_len(report) != Some((range.end - range.start) as usize)
            || self.builder().is_some_and(|builder| !is_built_by(report, builder))
        {
            let reason =
                format!("part {index} has another report, length or builder than its table");
            return Err(build_error(&self.path, reason));
        }
        Ok(receipt)
    }

    fn read_contents(&self, index: usize) -> io::Result<Vec<u8>> {
        Extent { offset: self.offsets[index], len: self.parts[index].receipt_len }
            .read_from((*self.file).borrow())
    }
}

pub(super) fn is_built_by(report: &WorkReport, builder: Public) -> bool {
    report.authorizer_hash == BuilderAuthorizer { core: report.core_index, builder }.hash()
}

fn build_error(path: &Path, reason: impl ToString) -> FileError {
    FileError::InvalidReceipt { path: path.into(), reason: reason.to_string() }
}
