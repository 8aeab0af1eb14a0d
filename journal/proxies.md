# Proxies, certificates and metrics

**Partly replaced:** closing a browser's hung dial after 1.5 s is now [one way to dial](one-way-to-dial.md).

**The problem.** Fairness goes by address, and ordinary set-ups broke that. A balancer hid every client behind its own address, a pod's address could not be listed, and one IPv6 home had 256 shares.
A renewed certificate was served only after a signal that Kubernetes never sends, and nginx 1.22 could not connect at all. No option below was measured.

| Question | Chosen | Not chosen |
|---|---|---|
| Who may send a PROXY header | Only the addresses under `proxies`, and they must | Detecting the header, which lets anyone claim an address, and which its specification forbids |
| What bounds a proxy's connection until its header has come | It takes an ordinary place, and can be evicted. Then it is admitted again as the client's | A second pool, with a limit and a share of the files of its own |
| What one IPv6 user is | A /48 | A level for the /48 above the /64. That is fairer to phones, thousands of which can share a /48. But every budget by address would need the level too, and those phones now fare as they do behind IPv4's shared addresses |
| How a renewal is noticed | A thread reads the files every 5 s | inotify, which misses the swap of a link that Kubernetes makes unless each folder on the way is watched |
| `10.4.0.7/16` in a list | Refused, with both readings | Taking it for the network, which would trust 65,535 addresses that the writer may not have meant |

Both exporters are now one collector for `prometheus-client`. The pure crates still report a name and a number, since the status carries the same samples to clients.

**Browsers.** A browser opens one WebSocket to an address at a time, so one hung handshake held up all three dials to a balancer for 20 s. The client now closes such a dial after 1.5 s, and doubles that time
until a connection opens, so that a gateway with a long queue is still reached. With a relay that queues dials as a browser does, the first read took 1.5 s. Three ports remain better.

**Firefox** delays a WebSocket to an address at which earlier ones failed, by half as much again each time. After all three gateways had refused connections for 120 s, its first read took 5.0, 9.2 and 5.8 s.
With a plain request before each dial, once three have failed, it took 2.5, 2.6 and 0.6 s, which is the client's own gap between dials. Those are six runs of Debian's Firefox side by side, on a busy machine.
Other browsers do not make that request, since it would double the handshakes when two million buyers return together.

**Commands that only look** no longer make a key, and work in a read-only folder. Where they may write, they still note the heights that they have seen. Writing nothing at all would let a later run show an older state ([bug 8](bugs/bug-08-reads-go-back.md)).
