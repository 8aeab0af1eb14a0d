# Bug 5: liars stopped a subnet with TLS session tickets

**How it showed.** A liar answered a dial with its true link key, and then sent nothing but `NewSessionTicket` messages. Four of 13
stopped their subnet, and one node of another subnet made calls take seconds.

**Cause.** The TLS library reads for as long as the records that it finds hold no data. One poll could take half a second of the
thread that votes, and was charged as one read of 5 µs. Key updates did the same from the dialling end. A handshake could also be sent a
byte at a time, and a handshake that failed after our own dial was charged to nobody.

**Fix.** Rule A4 now reaches beneath TLS (`crates/node/src/link/stream.rs`). The socket follows the records' lengths, and the stream above
it takes off the data that each yields. A link fails once 2 KiB of whole records have held no data, whatever they were, or once its
handshake has taken 32 reads. A handshake's price covers about that much. The peer is then neither read nor dialled for 2 s. A dial waits
for the peer's budget, and is charged even if its handshake fails. The ceremony uses the same stream. Clients' links are
[bug 61](bug-61-empty-fragments.md), and the API's port already measures the CPU time of each connection (K1).

**Tests.** On real processes, `liars_who_send_session_tickets_cannot_stop_a_subnet` and
`one_liar_of_another_subnet_cannot_stop_a_subnet_whose_nodes_are_all_honest`. `crates/node/tests/node/tls_misuse.rs` has key updates from
the dialling end, a handshake in single bytes, and a handshake that is broken off.

**Changed tests.** The two reproducers compared a silent period with a later one. They now run the control beside the attack, in a
second network, so that a busy machine slows both alike. The longest call may be 5 s longer than the control's, where the limit was 5 s.
They also compare the nodes' CPU time, because on a fast machine one liar of four only made calls take 185 ms against 54, which the old
limit allowed.

**Cost.** A few additions for each record. A link on which TLS reports any fault, such as a record damaged on its way, comes back after
2 s and not at once. A handshake that comes in and fails is still a stranger's, under K1 and K9.

**Independent attack.** Nothing was found. The first case was run again with 13 nodes and 4 liars, twice: 391 calls against the control's 390, and on a busier
machine 249 against 218. `a_path_that_cuts_everything_into_small_segments_keeps_its_link` shows that an honest peer trips neither limit when its handshake
and its full records come 36 bytes at a time. By reading, a stranger cannot have a peer paused or charged unless it is on the path or answers at that peer's
address, where it could cut the link anyway. One that crowds a peer's port makes our dials fail, and each costs that peer one handshake of its budget.
