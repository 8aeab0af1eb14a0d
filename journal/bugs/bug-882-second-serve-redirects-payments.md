# Bug 882: a refused second `serve` sent the first one's payments elsewhere

**Found** by the tester of Gatehouse's reports. It showed once the first one's bridge restarted.

**Cause.** Both wrote the bridge's settings to one file, before the bridge could refuse.

**Fix.** Each start of a bridge writes a file with a random name, and removes it once that bridge is ready or has stopped. Writing the one file again before each start would have left a race.

**Test.** `gatehouse/box-office/tests/machine.test.ts`.

**Cost.** A server that is killed during a start leaves that small file behind.
