# Bug 4090: a test let go of a port, and bound it later

**Fixed.** Found by a run of CI from a fresh clone, in which all 16 tests of `organiser.test.ts` failed with `EADDRINUSE`.

**The cause.** `freeOrigin` asked the system for any port, closed it, and wrote it into the event's file. `gatehouse serve` bound it seconds later, and again after each kill. Meanwhile every connection and every other test drew from the same range.

| Option | Verdict |
|---|---|
| Hand the open socket to `serve` | A feature, and the tests kill the server, so its port must refuse connections meanwhile |
| A loopback address for each test, as nodes have | Passkeys and the pages' other secure features need the name `localhost` |
| **A port below the system's range** | Chosen. The system never gives one out. Rehearsals in other processes keep away by an abstract Unix socket that is named after the port, which ends with its process |

**The same mistake elsewhere.** `Site::free_address`, in the tests of `tess`, also closed a port that it had asked for. Its address was the test's own, but two calls could get one port, and so could a server on every address. It now counts up from 17,000. No other test or tool closes a port that it will use.

**The test.** "a reserved port is given neither by the system nor to another process", in `ports.test.ts`. The former function fails it on the range.

**The cost.** None to the product.
