# Bug 852: with a full disk, the TypeScript client ended its program

**Found by** the tester of the clients.

**How it showed.** A program that caught every request's error still died of `ENOSPC` when its gateways restarted.

**Cause.** Each look at the seen height tried the failed write again, also from timers.

**Fix.** `Memory` never throws from a write. A read checks once, in its caller's own promise, that the store can tell the seen height.

**Test.** `each step of a call fails, and so do all later ones ...` in `endings.test.ts`.

**Cost, and what else was considered.** Reads go on while a `folder()` is full, so a restart before there is room begins from an older seen height. Before, those reads failed. That was [bug 1164](bug-1164-a-full-store-let-reads-go-back.md).
