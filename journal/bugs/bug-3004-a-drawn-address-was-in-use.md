# Bug 3004: a new local network drew an address that was in use

**How it showed.** One test of a full run could not start its network: `node 0.0 needs 127.2.58.206:7100, which is in use`.

**Cause, by elimination.** A local network draws one of 16 million loopback addresses, and never looked whether it was free. A run starts about 1,500 networks with 20 or more alive, so about one run in 500 has such a collision.
No test listens on that port on every address, and none could while other networks hold it. The listener was gone when we looked, so the cause is not proven.

**Fix.** An address at which something listens on the first port is drawn again. Two networks can still collide if one is stopped, or both draw before either listens.

**Test.** `an_address_at_which_another_network_listens_is_drawn_again`.
