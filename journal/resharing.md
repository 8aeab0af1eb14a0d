# New shares of an old key

**Current.**

**The problem.** Clients trust one certifying key for each subnet, for good. A member who leaves, or whose share leaks, must stop counting without that key changing, without a dealer, and without the leaver's help.

| Option | Verdict |
|---|---|
| Resharing inside consensus, with encrypted dealings in blocks, as the Internet Computer does | Not built. It needs no operator, but it needs publicly verifiable encryption in the replicas, and its cost falls on the rounds |
| The library's own way past a silent member, which publishes that member's share | Not built. [The founding refuses it](key-generation.md) too: f liars who make an honest member look silent would gain its share |
| **The founding's rounds, beside the running nodes** | Chosen. A silent or lying member stops the ceremony and is named, and nothing changes. The governors then replace that member too |

Members who stay deal a polynomial whose constant is their share, which everyone checks against the share's public key. Newcomers deal only for the beacon, which gets a fresh key.
The rounds, the pledges and the blame are the founding's code.

**What the library needs, and we had thrown away.** It reshares from its record of the last ceremony, which holds the public polynomial. Network files have only the public shares, and dealt keys never had a ceremony.
So we interpolate the polynomial in the exponent from n - f public shares, and check that it gives back the key and all n.

**Seats.** The library numbers shares in the order of their holders' keys, so a newcomer's voting key would renumber those who stay. Each member instead draws keys until one begins with the byte of its seat,
which takes 256 tries on average. That key is also its nonce for the attempt, so no round is added.

**Ports.** The running node has the peer port. Passing the ceremony's connections through the node would need no new opening in a firewall, but would put a second protocol behind the port that votes depend on,
and a newcomer has no node yet. The ceremony listens 10,000 above the peer port, as Redis's cluster bus does.

**The order.** Dealing to a false roster gives the key away. So `tess reshare` takes no roster from its user: it reads the pending order and the present members in one certified read, at the newest height that 2f + 1 replicas show.

**Tests.** Four ceremonies replace all 13 seats of a dealt key, and a fifth only renews the shares. Nine new shares sign under the first key, while eight do not, and nor do five old ones with four new.
The library combines only the first n - f dealings, so one test has a later dealer cheat. It is named all the same.
