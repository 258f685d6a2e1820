//! Decides which package a chain issues next, and which block it confirms. No I/O.
//!
//! A block has one or more packages, of which one is *current*. A child's *link* names the parent by
//! its segments root as soon as that is known, which holds for every package of the parent. Before that
//! it names the hash of the current package, and the child is issued again if another replaces that.

use std::collections::VecDeque;

use coreguard_protocol::{
    CoreIndex, RootIdentifier, SegmentTreeRoot, VerifiedGuarantee, WorkPackageHash,
};

/// What the driver must do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Action {
    /// Sign and send a package of this block, and call [`Pipeline::add_package`].
    Issue { block_index: u64, core: CoreIndex, link: Option<RootIdentifier> },
    /// The oldest block is confirmed with the receipt of this package.
    Confirm(WorkPackageHash),
    /// The chain ends at its oldest block, with the error of this package.
    Fail(WorkPackageHash),
}

/// How the submission of a package ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    Certified(SegmentTreeRoot),
    /// No guarantor would sign its anchor any more.
    Unsignable,
    /// The guarantors refuse it, possibly for lack of an ancestor.
    Refused,
    /// Another package would fail too, or the caller must learn of this failure.
    Failed,
}

/// The current package of a block, as its child sees it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Parent {
    hash: WorkPackageHash,
    root: Option<SegmentTreeRoot>,
}

#[derive(Debug)]
pub(super) struct Pipeline {
    /// The index of `blocks[0]`.
    oldest_index: u64,
    /// The blocks in flight.
    blocks: VecDeque<Block>,
    /// The last confirmed block.
    confirmed: Option<Parent>,
    /// Where new packages go.
    core: CoreIndex,
}

#[derive(Debug)]
struct Block {
    imports_parent: bool,
    /// Oldest first.
    packages: Vec<Package>,
}

#[derive(Debug)]
struct Package {
    hash: WorkPackageHash,
    core: CoreIndex,
    link: Option<RootIdentifier>,
    root: Option<SegmentTreeRoot>,
    is_guaranteed: bool,
    /// Whether its group is down or refuses. It keeps running, and counts again if the chain returns.
    is_stalled: bool,
    /// Whether all its ancestors were confirmed when it was issued.
    has_confirmed_ancestors: bool,
    outcome: Option<Outcome>,
}

impl Pipeline {
    pub fn new(first_index: u64, parent: Option<Parent>, core: CoreIndex) -> Self {
        Self { oldest_index: first_index, blocks: VecDeque::new(), confirmed: parent, core }
    }

    /// Returns the index of the oldest block that is not confirmed.
    pub fn oldest_index(&self) -> u64 {
        self.oldest_index
    }

    /// Returns the current package of the oldest block.
    pub fn find_oldest_package(&self) -> Option<WorkPackageHash> {
        Some(self.blocks.front()?.find_current(self.confirmed, self.core)?.hash)
    }

    /// Returns the core of new packages.
    pub fn core(&self) -> CoreIndex {
        self.core
    }

    /// Packages in flight stay on their cores, unless they are stalled.
    pub fn set_core(&mut self, core: CoreIndex) {
        self.core = core;
    }

    /// Appends a block, and returns its index.
    pub fn add_block(&mut self, imports_parent: bool) -> u64 {
        self.blocks.push_back(Block { imports_parent, packages: Vec::new() });
        self.get_index(self.blocks.len() - 1)
    }

    /// Notes a package that is being sent. It replaces an ended one with the same `hash`.
    pub fn add_package(
        &mut self,
        block_index: u64,
        hash: WorkPackageHash,
        core: CoreIndex,
        link: Option<RootIdentifier>,
    ) {
        let has_confirmed_ancestors = block_index == self.oldest_index;
        let packages = self.get_packages(block_index);
        packages.retain(|package| package.hash != hash);
        packages.push(Package {
            hash,
            core,
            link,
            root: None,
            is_guaranteed: false,
            is_stalled: false,
            has_confirmed_ancestors,
            outcome: None,
        });
    }

    /// The builder's own `root` replaces that of a guarantee, which may be false.
    pub fn handle_computed(&mut self, hash: WorkPackageHash, root: SegmentTreeRoot) {
        self.update_package(hash, |package| package.root = Some(root));
    }

    pub fn handle_guarantee(&mut self, hash: WorkPackageHash, root: SegmentTreeRoot) {
        self.update_package(hash, |package| {
            package.is_guaranteed = true;
            package.root.get_or_insert(root);
        });
    }

    /// Two blocks of equal content can have the same `hash`, and each has its own submission.
    pub fn handle_outcome(&mut self, block_index: u64, hash: WorkPackageHash, outcome: Outcome) {
        let packages = self.get_packages(block_index).iter_mut();
        packages.filter(|package| package.hash == hash).for_each(|package| {
            package.outcome = Some(match outcome {
                Outcome::Refused if package.has_confirmed_ancestors => Outcome::Failed,
                outcome => outcome,
            });
            if let Outcome::Certified(root) = outcome {
                package.root = Some(root);
            }
        });
    }

    /// Marks the packages of `core` that have no guarantee as stalled, and also `stalled_hash`. One
    /// signer can finish a guaranteed package.
    pub fn handle_stall(&mut self, core: CoreIndex, stalled_hash: Option<WorkPackageHash>) {
        for package in self.blocks.iter_mut().flat_map(|block| &mut block.packages) {
            package.is_stalled |= package.core == core && !package.is_guaranteed
                || Some(package.hash) == stalled_hash;
        }
    }

    /// Returns the next action. Call it until it returns `None` or `Fail`, after each input.
    pub fn poll_action(&mut self) -> Option<Action> {
        let oldest = self.blocks.front()?;
        let current = oldest.find_current(self.confirmed, self.core);
        if let Some(package) = current.filter(|package| package.is_certified()) {
            let hash = package.hash;
            self.confirmed = Some(Parent { hash, root: package.root });
            self.oldest_index = self.get_index(1);
            self.blocks.pop_front();
            return Some(Action::Confirm(hash));
        }
        if let Some(package) = oldest.find_outcome(Outcome::Failed) {
            return Some(Action::Fail(package.hash));
        }
        self.find_missing_package()
    }

    /// Finds the first block without a current package.
    fn find_missing_package(&self) -> Option<Action> {
        let mut parent = self.confirmed;
        for (position, block) in self.blocks.iter().enumerate() {
            let Some(current) = block.find_current(parent, self.core) else {
                // A refused block is tried again once no missing ancestor can be the cause.
                let is_refused = block.find_outcome(Outcome::Refused).is_some();
                if position > 0 && is_refused || block.find_outcome(Outcome::Failed).is_some() {
                    return None;
                }
                let link = parent.filter(|_| block.imports_parent).map(Parent::to_link);
                let block_index = self.get_index(position);
                return Some(Action::Issue { block_index, core: self.core, link });
            };
            // The packages of a block have equal exports, unless its program reads the anchor or core.
            let root = current.root.or(block.packages.iter().rev().find_map(|other| other.root));
            parent = Some(Parent { hash: current.hash, root });
        }
        None
    }

    fn get_index(&self, position: usize) -> u64 {
        self.oldest_index.wrapping_add(position as u64)
    }

    /// The block must be in flight.
    fn get_packages(&mut self, block_index: u64) -> &mut Vec<Package> {
        &mut self.blocks[block_index.wrapping_sub(self.oldest_index) as usize].packages
    }

    /// A package of a confirmed block is ignored.
    fn update_package(&mut self, hash: WorkPackageHash, update: impl Fn(&mut Package)) {
        let packages = self.blocks.iter_mut().flat_map(|block| &mut block.packages);
        packages.filter(|package| package.hash == hash).for_each(update);
    }
}

impl Block {
    /// Returns the first package on `parent` that has a receipt, or else the last that may get one.
    fn find_current(&self, parent: Option<Parent>, core: CoreIndex) -> Option<&Package> {
        let mut linked = self.packages.iter().filter(|package| {
            package.link.is_none_or(|link| parent.is_some_and(|parent| parent.is_named_by(link)))
        });
        let is_live = |package: &&Package| {
            package.outcome.is_none() && (!package.is_stalled || package.core == core)
        };
        linked.clone().find(|package| package.is_certified()).or_else(|| linked.rfind(is_live))
    }

    fn find_outcome(&self, outcome: Outcome) -> Option<&Package> {
        self.packages.iter().find(|package| package.outcome == Some(outcome))
    }
}

impl Package {
    fn is_certified(&self) -> bool {
        matches!(self.outcome, Some(Outcome::Certified(_)))
    }
}

impl Parent {
    fn to_link(self) -> RootIdentifier {
        self.root.map_or(RootIdentifier::Indirect(self.hash), RootIdentifier::Direct)
    }

    /// An unknown root may still turn out to match. That of a confirmed block is known.
    fn is_named_by(self, link: RootIdentifier) -> bool {
        match link {
            RootIdentifier::Direct(root) => self.root.is_none_or(|own_root| own_root == root),
            RootIdentifier::Indirect(hash) => self.hash == hash,
        }
    }
}

impl From<&VerifiedGuarantee> for Parent {
    fn from(guarantee: &VerifiedGuarantee) -> Self {
        Self { hash: guarantee.package_hash(), root: Some(guarantee.segments_root()) }
    }
}

#[cfg(test)]
mod tests;
