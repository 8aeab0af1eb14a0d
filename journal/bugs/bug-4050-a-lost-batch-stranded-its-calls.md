# Bug 4050: a short loss of packets stranded the calls that a far node had admitted

**How it showed.** A tester dropped a far node's packets for 0.3 s. The calls of that moment had no word for 10 s, and often for 30, while later ones were answered.

**The cause.** A batch was sent once, and its author's own turn as maker was the only other way in. Datagrams made losses common, and a far node seldom wins a turn.

**The fix** is rule `batches.resend`. It uses the acknowledgements that peers already send, and needs no new message. A copy may go as datagrams again, since a link that keeps losing them turns to TCP by itself.

**The test** is `a_batch_whose_copies_were_lost_is_sent_again_by_a_node_that_wins_no_turn`.

**The cost.** A node looks at its own oldest batches twice a second. A batch that is named within a second is never sent twice.
