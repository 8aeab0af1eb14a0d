# Names that are slow or have many addresses, and logs that nobody reads

**Current.**

## Names

A node allowed 1.2 s for a peer's look-up and all of its addresses together, and each try began afresh. The C library waits 5 s before it
asks its second name server, so with the first one down no node ever linked, and none said why. An IPv6 address that dropped packets
did the same, since Tokio tries addresses in turn. The client, `tess`, the ceremony and backups each had their own dial, with the
same faults at other timeouts, and every listener took only a name's first address.

| Option | Why not |
|---|---|
| Longer timeouts | The 1.2 s keeps the kernel from backing off, so that the end of a partition is noticed at once. |
| `hyper-util`'s `HttpConnector` | It races the two families, but tries one family's addresses in turn, and divides the timeout between them. A name with eight addresses would give each 150 ms. Read, not built. |
| `hickory-resolver` | It replaces the system's resolver, so `nsswitch.conf` and mDNS would stop working. Read, not built. |
| **The system's resolver on a thread, and a race (RFC 8305), in `crates/net`** | Chosen. |

- A look-up has a thread of its own, not one of Tokio's blocking pool. A runtime waits for that pool when it is dropped, so a slow name
  would have delayed a node's stop and the exit of `tess`.
- A name keeps its last good addresses, so a running network outlives its name servers.
- The first plan was to remember the address that won. But one that accepts connections and then hangs would win for ever. Each dial now begins
  one address further on, which costs some dials 200 ms for each silent address.
- A backup opens a connection for each piece, so it keeps the address that answered first.
- Browsers and Node.js resolve and race by themselves. The TypeScript client spares a dial for 20 s, which covers a slow look-up.

## Logs

Lines were written to standard error by the thread that served. Once a pipe was full, a gateway froze at its next warning, and ignored SIGTERM.

Lines now go through `tracing-appender`'s queue of 4,096, and are dropped and counted when it is full. That was not enough to stop: the writing
thread holds the lock on standard error, so a panic's report and the last error would wait behind it, and a node with a dead worker would look alive.
So a process that has decided to end does so within 3 s, whatever it is still trying to print.

The price is that SIGKILL loses the lines of the last moment.
