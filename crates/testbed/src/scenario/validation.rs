//! Checks on values and on references between a scenario's tables.

use coreguard_protocol::{BLOCK_MS_RANGE, BYTES_PER_SLOT_RANGE, PACKAGES_PER_SLOT_RANGE};

use super::{
    BottleneckSpec, ClusterSpec, Expectation, Fault, FaultKind, Hardware, Load, Pick, ProgramKind,
    Scenario,
};

/// Returns an error with the formatted message unless the condition holds.
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        let is_met: bool = $condition;
        if !is_met {
            return Err(format!($($message)+));
        }
    };
}

/// Bounds the memory of the plan, which lists every package and read.
const MAX_SLOTS: f64 = 100_000.0;
const MAX_PER_SLOT: f64 = 1_000.0;

impl Scenario {
    /// Returns a description of the first invalid value.
    pub fn validate(&self) -> Result<(), String> {
        check_range("slots", self.slots, 1.0, MAX_SLOTS)?;
        require!(
            (self.hardware == Hardware::Cluster) == self.vms.is_some_and(|count| count > 0),
            "a positive vms is required with hardware = \"cluster\", and only then"
        );
        let parameters = self.get_parameters(0);
        parameters.validate()?;
        validate_cluster(&self.cluster)?;

        let core_count = usize::from(parameters.core_count());
        let rollup_count =
            self.rollups.iter().map(|class| class.count).fold(0, usize::saturating_add);
        require!(rollup_count <= core_count, "{rollup_count} rollups exceed {core_count} cores");
        for (index, class) in self.rollups.iter().enumerate() {
            let name = class.name.as_str();
            require!(
                self.find_class(name) == Some(index) && !["self", "any"].contains(&name),
                "class name `{name}` is repeated or reserved"
            );
            (class.iterate_loads().try_for_each(|load| self.validate_load(load, core_count)))
                .map_err(|error| format!("rollups `{name}`: {error}"))?;
        }
        for (index, fault) in self.faults.iter().enumerate() {
            self.validate_fault(fault).map_err(|error| format!("faults[{index}]: {error}"))?;
        }
        for reads in &self.reads {
            self.check_classes(&reads.classes)?;
            check_range("reads.per_slot", reads.per_slot, 0.0, MAX_PER_SLOT)?;
            require!(
                reads.age.is_some() != reads.written.is_some(),
                "reads in slots {} need either age or written",
                reads.slots
            );
        }
        if let Some(tickets) = &self.tickets {
            check_range("invalid_share", tickets.invalid_share, 0.0, 1.0)?;
            check_range("duplicate_share", tickets.duplicate_share, 0.0, 1.0)?;
            check_range("late_share", tickets.late_share, 0.0, 1.0)?;
        }
        self.expect.iter().try_for_each(|expectation| self.validate_expectation(expectation))
    }

    fn validate_expectation(&self, expectation: &Expectation) -> Result<(), String> {
        match (expectation.holders_slot, expectation.holders_min) {
            (Some(run_slot), Some(min_count)) => {
                check_range("holders_slot", run_slot, 0.0, self.slots)?;
                check_range("holders_min", min_count.into(), 0.0, self.cluster.validators.into())?;
            }
            (None, None) => {}
            _ => return Err("holders_slot and holders_min require each other".into()),
        }
        require!(
            expectation.deadline_ms.is_some() == expectation.offered_in_deadline_min.is_some(),
            "deadline_ms and offered_in_deadline_min require each other"
        );
        self.check_classes(&expectation.classes)
    }

    fn validate_load(&self, load: &Load, core_count: usize) -> Result<(), String> {
        check_range("per_slot", load.per_slot, 0.0, MAX_PER_SLOT)?;
        if let Some(interval_ms) = load.interval_ms {
            let min_interval_ms = self.get_written_slot_ms() / MAX_PER_SLOT;
            check_range("interval_ms", interval_ms, min_interval_ms, 1e9)?;
        }
        check_range("import_zipf", load.import_zipf, 0.0, 100.0)?;
        check_range("fallback_cores", load.fallback_cores as f64, 0.0, (core_count - 1) as f64)?;
        for &probability in load.invalid.values().chain(load.resend.values()) {
            check_range("a probability of invalid or resend", probability, 0.0, 1.0)?;
        }
        check_range("the sum of invalid", load.invalid.values().sum(), 0.0, 1.0 + 1e-9)?;
        self.check_classes(load.import_from.iter().filter(|&name| name != "self" && name != "any"))
    }

    fn validate_fault(&self, fault: &Fault) -> Result<(), String> {
        require!(
            (fault.pick == Pick::All) == fault.count.is_none(),
            "count is required unless pick = \"all\", which takes none"
        );
        check_range("count", fault.count.unwrap_or(0) as f64, 0.0, self.cluster.validators.into())?;
        let mut loads = self.rollups.iter().flat_map(|class| class.iterate_loads());
        require!(
            !matches!(fault.kind, FaultKind::SlowRefine | FaultKind::WrongReport)
                || loads.all(|load| load.program == ProgramKind::Native),
            "{:?} cannot be applied to program = \"pvm\"",
            fault.kind
        );
        match &fault.pick {
            Pick::Systematic(class) | Pick::Guarantors(class) => self.check_classes([class])?,
            Pick::Proxies if self.tickets.is_none() => {
                return Err("pick = \"proxies\" needs [tickets]".into());
            }
            _ => {}
        }
        if let Some(period) = fault.redraw_slots {
            check_range("redraw_slots", period, 0.01, MAX_SLOTS)?;
        }
        match (fault.kind, fault.value) {
            (kind, None) if kind.has_value() => Err(format!("{kind:?} needs a value")),
            (kind, Some(_)) if !kind.has_value() => Err(format!("{kind:?} takes no value")),
            (FaultKind::CorruptReplies | FaultKind::CorruptDisk, Some(value)) => {
                check_range("value", value, 0.0, 1.0)
            }
            (FaultKind::ClockSkew, Some(value)) => check_range("value", value, -1e9, 1e9),
            (FaultKind::Throttle, Some(value)) => check_range("value", value, 0.001, 1e9),
            (_, Some(value)) => check_range("value", value, 0.0, 1e9),
            (FaultKind::Replace, _)
                if fault.slots.start % f64::from(self.cluster.epoch_slots) != 0.0 =>
            {
                Err(format!("replace starts in slot {}, not at an epoch start", fault.slots.start))
            }
            (_, None) => Ok(()),
        }
    }

    fn check_classes<'a>(&self, names: impl IntoIterator<Item = &'a String>) -> Result<(), String> {
        match names.into_iter().find(|name| self.find_class(name).is_none()) {
            Some(name) => Err(format!("no class of rollups is called `{name}`")),
            None => Ok(()),
        }
    }
}

fn validate_cluster(cluster: &ClusterSpec) -> Result<(), String> {
    for (key, cap) in [("cpu_cores", cluster.cpu_cores), ("link_mbit", cluster.link_mbit)] {
        cap.map_or(Ok(()), |value| check_range(key, value, 0.001, 1e9))?;
    }
    for (key, value, range) in [
        ("block_ms", cluster.block_ms, BLOCK_MS_RANGE),
        ("packages_per_slot", cluster.packages_per_slot, PACKAGES_PER_SLOT_RANGE),
        ("bytes_per_slot", cluster.bytes_per_slot, BYTES_PER_SLOT_RANGE),
    ] {
        let (min, max) = range.into_inner();
        value.map_or(Ok(()), |value| check_range(key, value.into(), min.into(), max.into()))?;
    }
    check_range("loss", cluster.loss, 0.0, 1.0)?;
    check_range("jitter_ms", cluster.jitter_ms, 0.0, 1e6)?;
    if let Some(BottleneckSpec { validators, mbit }) = cluster.bottleneck {
        check_range("bottleneck.validators", validators.into(), 1.0, cluster.validators.into())?;
        check_range("bottleneck.mbit", mbit, 0.001, 1e9)?;
    }
    let (shares, rtt_ms) = (&cluster.region_shares, &cluster.rtt_ms);
    shares.iter().try_for_each(|&share| check_range("a region share", share, 0.0, 1.0))?;
    rtt_ms.iter().flatten().try_for_each(|&rtt| check_range("an rtt_ms entry", rtt, 0.0, 1e6))?;
    if !shares.is_empty() {
        check_range("the sum of region_shares", shares.iter().sum(), 0.98, 1.02)?;
    }
    require!(
        rtt_ms.is_empty()
            || (rtt_ms.len() == shares.len() && rtt_ms.iter().all(|row| row.len() == shares.len())),
        "rtt_ms needs one row and one column for each of the {} region_shares",
        shares.len()
    );
    Ok(())
}

fn check_range(key: &str, value: f64, min: f64, max: f64) -> Result<(), String> {
    require!((min..=max).contains(&value), "{key} is {value}, but must be from {min} to {max}");
    Ok(())
}
