# Bug 883: `gatehouse report` wrote part of the sales, and exited with 0

**Found** by the tester of Gatehouse's reports. The report's file could not grow past 300 bytes.

**Cause.** Node's standard output writes to a file once, and ignores a short count.

**Fix.** A file is written with `writeFileSync`, which goes on until all is written or it gets an error. Pipes keep the stream, since they may not block.

**Test.** `gatehouse/box-office/tests/machine.test.ts`.

**Cost.** None.
