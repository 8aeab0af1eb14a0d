# Bug 1163: Node.js warned of a leak when given-up calls were resent

**Found by** the tester of the clients, who tried [one record for each call](../one-record-for-each-call.md). No release had it.

**How it showed.** `MaxListenersExceededWarning` on standard error.

**Cause.** Each of up to 128 resent calls listened to one signal.

**Fix.** All waits for calls share one listener on a signal, in `aborts.ts`.

**Test.** `calls that wait for room are told why ...` in `endings.test.ts` counts the listeners. That file turns the warning off, which is why no test had shown it.

**Cost, and what else was considered.** None. With `AbortSignal.any` for each call, a call could be handed to a sibling whose signal is about to fire.
