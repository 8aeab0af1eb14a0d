# Bug 20: with one distant honest node, four liars stopped finalization for as long as they liked

This page has the design that bugs [22](bug-22-slow-subnets.md) and [23](bug-23-long-timers.md) share. It is rule T4 of
[docs/protocol.md](../../docs/design/time.md), in `crates/consensus/src/pacemaker.rs`.

**How it showed.** One honest node of thirteen was 200 ms from the rest, and four liars withheld their votes to finalize. An idle subnet
finalized nothing for 41 s, and for all 600 s of the run once one honest node had restarted.

**Cause.** The estimate of the round trip leaves out the f slowest peers. By claiming to be far or near, liars set each node's rank delay to
500 ms or to 95 ms, and so had one honest node make a rival block in every round. Only a node that saw a rival before its round ended
lengthened its delay, and the liars could choose who did.

**Fix.** One estimate cannot serve every purpose, since liars can move any estimate one way. So each node measures the *lag* of every node
that it hears, and each use takes the lag that liars cannot turn against it.

| Use | Lag | Liars can | Why that is harmless |
|---|---|---|---|
| the least rank delay | of the quickest quorum | lower it | rounds then fail, and the backoff takes over |
| the most that the backoff gives | four times that | lower it | that still suits f + 1 honest makers |
| the timeout of an uncontested round | of the slowest node | raise it | an honest quorum ends such a round without a timeout |
| the age of a block | of the (f + 1)-th slowest | lower it | it then refuses only the blocks of a minority |

The backoff follows the number of unfinalized rounds, which all nodes see alike, and no longer the rivals that one node has seen. While rounds
fail, the first maker waits a constant 75 ms, where it waited one of its own delays.

**Tests.** `false_distances::` in the simulator. The idle subnet now pauses for 2.4 s, with the restart for 2.5 s, and under load for 1.5 s.
`nor_can_they_stop_one_whose_distant_node_is_a_second_away` is new.

One other test changed. `liars_shares_hold_up_no_certificate_and_are_seldom_checked` demanded that a bad share be tried at least once, which happened only if honest
shares chanced to come over 3 ms apart, and with the new timing they did not. Its four runs keep their limits. That demand has moved to a fifth run, with the same limits, in which one honest share is late.

**Cost.** Heartbeats are two bytes longer, so the peer protocol changes. With over f + 2 rounds unfinalized, a maker that fails costs 500 ms.

**Limits.** Beside liars who claim to be near, a distant maker's round is not finalized, and the next must make up for it.

**Independent attack.** In its first form the backoff rose to suit the slowest node, and a peer's return put it back. That held against the attack under load with the distant node up to a second away,
but liars could leave it long. [Bug 23](bug-23-long-timers.md) tells what replaced it.
