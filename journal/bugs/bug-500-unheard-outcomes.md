# Bug 500: calls that ran unheard made the checker report violations

**How it showed.** Two sales on machines far short of CPU failed the checker, with violations of P3, P4 and P19: [one with separate buyers](../separate-buyers.md), and `drill hostile`. Neither record was kept, so we could not tell a lost call from a hole in the record.

**Reproducing it.** Each of these sales had two cores of a busy machine, `--nodes 4 --cell-kib 0 --seconds 100`, and the driver of 2aa230a9.

| Sale | Unanswered at 30 s | Never answered | Violations |
|---|---|---|---|
| `--subnets 1 --scale 0.3 --users 100000 --seed 50001` | 1,271,439 | | 0 |
| `--subnets 2 --scale 0.02 --buyers --seed 50002` | 76,631 | 59 | 33, which is as many as are listed for three promises |

**Cause.** A starved buyer loses the connection on which it sent a call, and needs minutes to get another: buyers dialled 22 times each. The call runs, and its outcome is pruned after 90 s. The record then has steps that no outcome explains.
The system kept its promises, since it owes no outcome after 90 s. The checker's verdict was false because the record was not whole.

**Options.**
- *Keep outcomes longer.* Any limit can be outlasted, and it costs every node memory.
- *Excuse gaps in the checker when some call has no outcome.* That would also excuse a message that ran twice.
- *Always follow the certified log,* as the driver does for bots. That proves each outcome a second time, in every sale that is measured.
- *Follow it only while some call has waited 15 to 30 s.* This was built. It costs a calm sale one insertion and removal in a table for each call.

**Result.** The same sale with the new driver left 555 calls unheard. The log had all 555, run between seconds 12 and 134, so each outcome was gone before the backlog ended at 271 s. With them the record passes: every cell replays to its final state.
A first version reported P7, because the checker took the mark of an unheard outcome for a time.

The two original records are gone, so that they had this cause is an inference from their symptoms. `hostile` uses pools, and our pooled sale did not show it.

**What a real client sees.** It stops after 30 s and reports the call as unknown, which is true, and only the cell's state can then tell ([`end.nonce-used`](../../docs/design/client-policy.md#what-a-call-ends-with)).

**Test.** `calls_that_ran_unheard_are_unanswered_but_break_no_promise_and_hide_no_loss` sends a sale through a proxy that drops every answer.
