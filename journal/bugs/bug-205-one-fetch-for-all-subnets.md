# Bug 205: a dead subnet held up a TypeScript client's reads and calls on a healthy one

**How it showed.** A tester of the clients found it, on real nodes. Two cells on two subnets ran one module, and one subnet was paused while the client fetched the module from it. Every read and call of the other cell then failed, for the 60 s that were watched.

**Cause.** All who needed a module waited for one fetch, whichever subnet that had gone to. It came with the fix of [bug 144](bug-144-decoded-by-another-module.md).

**Fix.** A fetch is shared only by the cells of one tenant on one subnet.

**Test.** "a module's fetch from a subnet that is down does not hold up its fetch from another".

**Cost.** A client that meets a module on several subnets at once fetches it from each.

**Independent attack.** The first case passed twice, and the fix held.
