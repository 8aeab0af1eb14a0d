# Bug 3260: no machine could read the plan of a sale on separate machines

**How it showed.** `host` and `drive` said `invalid type: null, expected u64`, for every plan.

**Cause.** A plan holds the nodes' pace as JSON, which writes a missing `idle_ms` as `null`. The check of that setting's limit read a bare number, as TOML has no null. The only test of plans wrote one and never opened it.

**Fix.** The check reads an optional number. `a_plan_reads_back` fails without that.
