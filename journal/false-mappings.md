# Mappings that nobody verified

A builder that cannot compute its report audits the certified one. An audit reruns refine with the report's own
mappings, and passed if the parent was unknown but may have expired, or if any report of a disputed parent had that
root. The builder took both for a proof (`simulation::false_mappings`).

Refusing every disputed parent would let two guarantors take the receipt from a child that was certified before the
dispute. So the audit also audits the parent's report that has the mapped root. If that fails, the dependency is
*unverified*, and not a fault: the child's guarantors may have seen only the false report. The builder's outcome
stays unknown while a mapping is unverified. That includes an honest package that is resumed after its parent expired.

The Python client always looks the mappings up itself, and fails for an unknown or disputed parent. It was not affected.
