# Every payment is named by its author

**Current.**

**The problem.** [Causes](causes.md) gave `push` a default key, which was wrong in four of that page's eight rows, and silently. A tester was asked to break its argument that no default is right.

**The argument holds, but its conclusion does not.** Two runs that push `(7, 500)` and `(8, 500)` may be one payment or two, and the platform cannot tell. It follows that there should be no default, not that a wrong one must be kept.

| Option | Verdict |
|---|---|
| Keep the default, and refuse it after a walk or a draw | Ends the rows with a sweep over a map. A payee who is read by key still gets another's key, and a sweep over a list in one `Value` does too |
| Keep it only where the handler has read nothing | That is provably right. But `examples/checkout` reads who its bridge is, so nearly every old `push` would compile and then trap |
| The bridge remembers each key's value, and holds an entry that differs | It has the platform's question: an order's number differs in the commonest right case. It would need a store as old as the oldest backup, shared by all bridges, and a way to release entries. It sees no second charge |
| Names, with causes kept for sends and timers | A send's cause is its position, so a list that has changed still moves it. Which call sets a recurring timer depends on the state. Refusing only a second send, or a second tick, would pass a developer's test and fail in use |
| **Names, and `cell::new_id(purpose)` only in a client's own call** | Chosen. An old `push` no longer compiles, so its author has to choose. Deployed modules run as before |

Only the last was built. The others were judged by cases.

| A second run | With names |
|---|---|
| an order has another number | same id |
| a customer's timer, or a send, has another number or time | `new_id` traps there. The call makes the id and passes it on |
| a sweep meets other rows, has a counter, or is another tick | `new_id` traps. The name is the customer and the month |
| a lost draw picks another winner | `new_id` traps. The author says whether the name has the winner in it |
| a row that is read by its key names someone else | the purpose differs, so the id does |
| a basket is added up by a walk | the id is made before the walk |

**What went.** Causes in sends, timers' rows, exports and members' creations; labels in the return stack; adoption; substitutes for other tenants; and the rows that named version 15's messages. One flag is left.
A send or a timer is 17 bytes smaller and needs no hash. The flag also stops another tenant from forwarding one call to a shop twice and paying once.

**A restored sender beside an unrestored payments cell.** The second entry used to be dropped, and its order stayed unpaid. The order's name now travels with it, so the second entry equals the first and one answer serves both.
If they differ, the handler fails and nothing of it is stored. We tried on paper to keep both under two ids with one key, but Gatehouse's stored ids use every bit, so the bridge could not tell such ids from those.

**A wrong guess.** We first let a name be any value. But the first thing that an author would write is `push(&order, ..)`, which is [bug 2100](bugs/bug-2100-a-new-order-got-a-lost-orders-key.md). A bare number no longer compiles.

**What is left.** An author can still put a counter in a tuple. That is a stated name and not a default, and [SECURITY.md](../SECURITY.md#limits) has the assumption. The bridge cannot notice it, for the reason in the table.
The bridge's key also covered the cell's id, which was [bug 3073](bugs/bug-3073-a-cell-with-another-number.md).

**Tests.** `causes::` in the kit.
