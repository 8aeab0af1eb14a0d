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

**What remains.** A gate's very first call needs a nonce, which a full tenant is refused before any handler runs. `add-gate` frees room for it, so running that again lets the gate start, unless buyers take the room first. The test that was expected to fail shows this part, and still fails. Tickets that release 13 sold have only the 128 KiB, once an order has followed the upgrade.
