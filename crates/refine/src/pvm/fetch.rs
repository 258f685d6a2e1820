//! What a program can read of its package: its arguments, and the values of the `fetch` host call.

use std::borrow::Cow;

use coreguard_protocol::{CoreIndex, codec::Encode};
use jam_types::{FetchKind, ProtocolParameters, RefineParamsRef, WorkItemSummary};

use crate::{BuilderAuthorizer, ItemInput, RefineFailure};

/// A package, as one of its items sees it.
pub struct PackageData<'a> {
    core: CoreIndex,
    inputs: Vec<ItemInput<'a>>,
    item_index: usize,
}

impl<'a> PackageData<'a> {
    pub fn new(inputs: Vec<ItemInput<'a>>, item_index: usize) -> Result<Self, RefineFailure> {
        let authorizer = BuilderAuthorizer::parse(inputs[item_index].package.contents())
            .map_err(|reason| RefineFailure(reason.to_string()))?;
        Ok(Self { core: authorizer.core, inputs, item_index })
    }

    pub fn get_input(&self) -> &ItemInput<'a> {
        &self.inputs[self.item_index]
    }

    /// Returns the number of segments that the earlier items export.
    pub fn get_export_offset(&self) -> u64 {
        self.inputs[..self.item_index].iter().map(|input| u64::from(input.item.export_count)).sum()
    }

    pub fn encode_arguments(&self) -> Vec<u8> {
        let ItemInput { package, item, .. } = self.get_input();
        RefineParamsRef {
            core_index: self.core,
            item_index: self.item_index as u32,
            service_id: item.service,
            payload: &item.payload,
            package_hash: &package.hash(),
        }
        .encode()
    }

    /// Returns the value that `kind` and its two index arguments select.
    pub fn get_value(&self, kind: FetchKind, indices: [u64; 2]) -> Option<Cow<'a, [u8]>> {
        use Cow::{Borrowed, Owned};

        let [first, second] = indices.map(|index| usize::try_from(index).unwrap_or(usize::MAX));
        let (own, selected) = (self.get_input(), self.inputs.get(first));
        let package = own.package.contents();
        Some(match kind {
            FetchKind::ProtocolParameters => Owned(ProtocolParameters::full().encode()),
            FetchKind::Entropy => Borrowed(&[0; 32]),
            FetchKind::AuthTrace => Borrowed(&[]),
            FetchKind::AnyExtrinsic => Borrowed(*selected?.extrinsics.get(second)?),
            FetchKind::OurExtrinsic => Borrowed(*own.extrinsics.get(first)?),
            FetchKind::AnyImport => Borrowed(selected?.imports.get(second)?),
            FetchKind::OurImport => Borrowed(own.imports.get(first)?),
            FetchKind::WorkPackage => Borrowed(own.package.encoded()),
            // `jam-pvm-common` 0.1.29 decodes a length prefix, which the Gray Paper does not have.
            FetchKind::AuthConfig => Owned(package.authorizer.config.encode()),
            FetchKind::AuthToken => Borrowed(&package.authorization),
            FetchKind::RefineContext => Owned(package.context.encode()),
            FetchKind::ItemsSummary => {
                Owned(Vec::from_iter(package.items.iter().map(WorkItemSummary::from)).encode())
            }
            FetchKind::AnyItemSummary => Owned(WorkItemSummary::from(selected?.item).encode()),
            FetchKind::AnyPayload => Borrowed(&selected?.item.payload),
            FetchKind::AccumulateItems | FetchKind::AnyAccumulateItem => return None,
        })
    }
}
