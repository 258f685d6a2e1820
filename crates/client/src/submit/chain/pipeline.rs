//! Decides which package a chain issues next, and which block it confirms. No I/O.
//!
//! A block has one or more packages, of which one is *current*. A child's *link* names the parent by
//! its segments root as soon as that is known, which holds for every package of the parent. Before that
//! it names the hash of the current package, and the child is issued again if another replaces that.
//!
//! Another group than the parent's needs the parent's guarantee. The child waits for that and brings it
//! along, which is faster than that group's lookup.
//!
//! Only current packages are sent, and none behind a refused one: it could only wait for that ancestor,
//! and would compete with it for the guarantors' capacity. Nor is any sent behind one whose program
//! fails, since it would be certified on exports of zeros.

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
    /// The guarantors do not take its anchor any more, or only another core admits its block.
    Stale,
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

/// The guarantors of `core` in one rotation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Group {
    pub core: CoreIndex,
    /// The pipeline's `rotation_count` in that rotation.
    rotation_index: u64,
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
    rotation_count: u64,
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
    group: Group,
    link: Option<RootIdentifier>,
    root: Option<SegmentTreeRoot>,
    is_guaranteed: bool,
    has_failed_program: bool,
    /// Whether a guarantor has refused it or the package that it replaces, and none has admitted it since.
    is_refused: bool,
    /// Whether its group is down or refuses. It is current again if the chain returns to its core.
    is_stalled: bool,
    /// Whether all its ancestors were confirmed when it was issued.
    has_confirmed_ancestors: bool,
    outcome: Option<Outcome>,
}

impl Pipeline {
    pub fn new(first_index: u64, parent: Option<Parent>, core: CoreIndex) -> Self {
        Self {
            oldest_index: first_index,
            blocks: VecDeque::new(),
            confirmed: parent,
            core,
            rotation_count: 0,
        }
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

    /// Returns the group of new packages.
    pub fn get_current_group(&self) -> Group {
        Group { core: self.core, rotation_index: self.rotation_count }
    }

    /// Packages in flight stay on their cores, unless they are stalled.
    pub fn set_core(&mut self, core: CoreIndex) {
        self.core = core;
    }

    /// Notes that new packages go to the next groups.
    pub fn handle_rotation(&mut self) {
        self.rotation_count += 1;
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
        let (has_confirmed_ancestors, rotation_index) =
            (block_index == self.oldest_index, self.rotation_count);
        let packages = self.get_packages(block_index);
        let is_refused = packages.last().is_some_and(|package| package.is_refused);
        packages.retain(|package| package.hash != hash);
        packages.push(Package {
            hash,
            group: Group { core, rotation_index },
            link,
            root: None,
            is_guaranteed: false,
            has_failed_program: false,
            is_refused,
            is_stalled: false,
            has_confirmed_ancestors,
            outcome: None,
        });
    }

    /// The builder's own `root` replaces that of a guarantee, which may be false.
    pub fn handle_computed(&mut self, hash: WorkPackageHash, root: SegmentTreeRoot) {
        self.update_package(hash, |package| package.root = Some(root));
    }

    /// Holds back the descendants of the package until its block is confirmed, or has another package.
    pub fn handle_program_failure(&mut self, hash: WorkPackageHash) {
        self.update_package(hash, |package| package.has_failed_program = true);
    }

    /// Notes that a guarantor has refused the package, or else is working on it.
    pub fn set_refused(&mut self, hash: WorkPackageHash, is_refused: bool) {
        self.update_package(hash, |package| package.is_refused = is_refused);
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
                (package.root, package.is_guaranteed) = (Some(root), true);
            }
        });
    }

    /// Marks the packages of `core` that have no guarantee as stalled, and also `stalled_hash`. One
    /// signer can finish a guaranteed package.
    pub fn handle_stall(&mut self, core: CoreIndex, stalled_hash: Option<WorkPackageHash>) {
        for package in self.blocks.iter_mut().flat_map(|block| &mut block.packages) {
            package.is_stalled |= package.group.core == core && !package.is_guaranteed
                || Some(package.hash) == stalled_hash;
        }
    }

    /// Marks all packages of `core` as stalled. Its group has been silent for so long that a surviving
    /// signer would have finished a guaranteed one.
    pub fn handle_outage(&mut self, core: CoreIndex) {
        let packages = self.blocks.iter_mut().flat_map(|block| &mut block.packages);
        packages.for_each(|package| package.is_stalled |= package.group.core == core);
    }

    /// Returns the group of the package `hash`, if that is in flight and has no guarantee.
    pub fn find_pending_group(&self, hash: WorkPackageHash) -> Option<Group> {
        let mut packages = self.blocks.iter().flat_map(|block| &block.packages);
        Some(packages.find(|package| package.hash == hash && package.is_pending())?.group)
    }

    /// Replaces the packages that `group` has not guaranteed, and returns them. A receipt of one still
    /// counts.
    pub fn abandon_group(&mut self, group: Group) -> Vec<WorkPackageHash> {
        (self.blocks.iter_mut().flat_map(|block| &mut block.packages))
            .filter(|package| package.group == group && package.is_pending())
            .map(|package| {
                package.outcome = Some(Outcome::Stale);
                package.hash
            })
            .collect()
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

    /// Returns the packages that may start attempts. Running attempts of the others continue.
    pub fn list_active_packages(&self) -> Vec<WorkPackageHash> {
        self.iterate_unblocked().filter_map(|(_, current)| Some(current?.hash)).collect()
    }

    /// Finds the first block that lacks a current package, unless it has to wait.
    fn find_missing_package(&self) -> Option<Action> {
        let (position, (parent, _)) =
            self.iterate_unblocked().enumerate().find(|(_, (_, current))| current.is_none())?;
        let block = &self.blocks[position];
        // A block that the guarantors gave up on is tried again once no ancestor can be the cause.
        let is_waiting = position > 0 && block.find_outcome(Outcome::Refused).is_some()
            || block.find_outcome(Outcome::Failed).is_some()
            || block.imports_parent && self.is_parent_out_of_reach(position);
        let link = parent.filter(|_| block.imports_parent).map(Parent::to_link);
        let block_index = self.get_index(position);
        (!is_waiting).then_some(Action::Issue { block_index, core: self.core, link })
    }

    /// Returns whether the block before `position` is with another group, and has no guarantee yet.
    fn is_parent_out_of_reach(&self, position: usize) -> bool {
        let parent =
            position.checked_sub(1).and_then(|index| self.iterate_unblocked().nth(index)?.1);
        parent
            .is_some_and(|parent| !parent.is_guaranteed && parent.group != self.get_current_group())
    }

    /// Iterates over the parent and the current package of each block, up to and including the first
    /// whose package is missing or refused, or has a failed program.
    fn iterate_unblocked(&self) -> impl Iterator<Item = (Option<Parent>, Option<&Package>)> {
        let (mut parent, mut is_blocked) = (self.confirmed, false);
        self.blocks.iter().map_while(move |block| {
            let current = block.find_current(parent, self.core);
            let item = (!is_blocked).then_some((parent, current));
            is_blocked = current.is_none_or(|package| {
                package.has_failed_program || package.is_refused && !package.is_guaranteed
            });
            // The packages of a block have equal exports, unless its program reads the anchor or core.
            let any_root = block.packages.iter().rev().find_map(|other| other.root);
            parent = current
                .map(|package| Parent { hash: package.hash, root: package.root.or(any_root) });
            item
        })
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
            package.outcome.is_none() && (!package.is_stalled || package.group.core == core)
        };
        linked.clone().find(|package| package.is_certified()).or_else(|| linked.rfind(is_live))
    }

    fn find_outcome(&self, outcome: Outcome) -> Option<&Package> {
        self.packages.iter().find(|package| package.outcome == Some(outcome))
    }
}

impl Package {
    fn is_pending(&self) -> bool {
        self.outcome.is_none() && !self.is_guaranteed
    }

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
