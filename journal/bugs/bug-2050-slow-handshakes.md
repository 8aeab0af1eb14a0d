# Bug 2050: a Rust pool never reached a source whose handshake took over 3 s

**Found by** the author of the last fix of [bug 80](bug-80-distant-subscriptions.md), by reading. That fix helped only on a link that was already open.

**How it showed.** Against a make-believe gateway that answered each handshake after 5 s, a request failed after its whole 60 s.

**Cause.** Every dial was closed after 3 s, and the next began from nothing.

**Fix** (rule `dials.late`). The source is still reported as unreachable after 3 s, so requests move on as before. But one late handshake goes on for 30 s beside the next dials, and whichever opens first is used.
Doubling the limit is simpler. It was rejected, since one connection that a proxy has swallowed would then hold up the link, and any question for that source, for the whole longer time.

**Test.** `a_source_is_reached_though_each_of_its_handshakes_outlasts_a_dial`, seen to fail without the fix.

**Cost.** Two sockets to a source that takes connections and says nothing. TCP itself must still connect within 3 s, and acknowledge within 4 s.
