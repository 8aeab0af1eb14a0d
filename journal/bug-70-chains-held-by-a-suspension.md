# Bug 70: a suspension holds other tenants' chains (open)

**How it showed.** One tenant calls another, which forwards the call and is then suspended past its grace. The caller gets no answer while the suspension lasts, and its call keeps
its room. The same is true of the suspended tenant's own clients, and of a tenant that has spent its overdraft. The promise was that each call in flight still gets its one answer.

**Cause.** It is the price of [bug 3](bug-03-chains-cut-short.md). Such a step used to fail, which answered the caller and lost what the earlier steps had taken. Now it is held.

**Why it is not fixed.** The callee has committed a first step, and only its own code can say whether the call then succeeds or is undone. A suspension forbids running that code.

| Considered | Why not |
|---|---|
| Fail the held step if another tenant waits for it | the callee keeps half of a deal, which is bug 3 |
| Tell the caller that it failed, and hold the rest of the chain | the caller undoes its part, and the callee may complete the deal once it is resumed |
| Let such chains run without grace | a tenant could then never be stopped, since an endless chain needs only one call from an accomplice |

So every answer that could be given is wrong for some callee, and we chose the delay. Honest chains end within the default grace, and the operator can give more without resuming the
tenant, by suspending it again. A hostile callee could always keep a call for ever. What is new is that a suspension no longer frees its callers.

**Tests.** `suspension::another_tenants_chain_is_answered_while_a_suspension_lasts` is expected to fail.
`another_tenants_chain_is_answered_once_the_suspended_tenant_is_given_more_grace` shows the way out.
