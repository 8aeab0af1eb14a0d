# Bug 1301: after 128 rejected calls, the rejection was no longer told

**Found by** the tester of the clients, who tried [one record for each call](../one-record-for-each-call.md). No release had it.

**How it showed.** The 129th call to a cell that does not exist waited 30 s and named no reason, also after a restart with that store.

**Cause.** Rejected calls are kept, so since the fix of bug 855 they fill the window. The waiting call sent them again, and dropped what it heard.

**Fix.** When a rejection ends the first call in the way, the calls that were waiting by then end as `Unanswered`, which now has a `rejection`. If a gateway is down, they name what two others said when their wait ends; that has no test.

**Test.** `calls that wait for room are told why ...` in `endings.test.ts`.

**Cost, and what else was considered.** Each such call sends the 128 again. Signing it anyway would keep the error a `NoOutcome`, but the store would grow without bound, which was bug 855.
