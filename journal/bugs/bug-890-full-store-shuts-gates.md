# Bug 890: a full store shut the gates and stopped `cancel`

**Found by** the tester of the box office.

**How it showed.** With a quota of 1 MiB the sale filled the store. Admissions and `cancel` then failed with `OverQuota`.

**Cause.** Both grow the store, and the sale had kept no room for them.

**Fix.** Orders write padding: 60 bytes for each ticket, and 128 KiB in all for one sweep's refunds. An admission, a refund, `cancel` and `set_gate` each free as much as they may write, so they never grow the store. Later orders make it up again.

**Test.** `a_full_store_stops_the_sale_but_no_admission_or_refund`, which sets the quota to exactly what is stored before each step.

**Cost, and what else was considered.** Each order and each admission rewrites up to 2 KiB more.

| Other option | Why not |
|---|---|
| `deploy` refuses a small quota | Nothing bounds the number of buyers, and the operator can lower a quota later |
| Write in an answer handler, which may overdraw | Adds a round to each admission, and the overdraft ends too |
| Admissions of a fixed size in each order | Converts every stored order, and does nothing for `cancel` |

**What remains.** Tickets that release 13 sold have only the 128 KiB, once an order has followed the upgrade.

## A gate's first call

It needs a nonce of 64 bytes, which a full tenant was refused before any handler ran. `add-gate` freed that room, but buyers could take it first.

**Fix.** Rule `nonces.full`: such a call goes on trial, as calls already do while many wait for room, and is accepted if its handler frees 64 bytes. So the store still never grows past its quota. `set_gate` writes padding for that one gate,
and its first scan removes it. That scan commits even if it refuses the ticket, or a bad first ticket would get no verdict.

| Other option, none built | Why not |
|---|---|
| The gate's page calls as soon as it is added | It shortens the race with buyers, and does not end it |
| Pass holders' nonces use the overdraft | Every buyer has a pass, so they could spend what chains need to finish |
| The office carries a new gate's scans | The gate would admit on the office's word, and not while `serve` is down |

**Tests.** `a_full_store_stops_neither_the_gates_nor_a_cancellation`, which was expected to fail and is otherwise unchanged, `a_full_store_lets_a_gates_first_scan_be_a_refusal`, and `a_full_tenant_takes_a_first_call_only_if_it_frees_the_room_for_its_nonce`.

**Cost.** A newcomer's call to a full tenant now uses that tenant's gas before it is turned away, as it would if there were room. Each scan reads one more row. A gate that version 14 added and that has never scanned needs `add-gate` again.
