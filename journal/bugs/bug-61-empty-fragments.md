# Bug 61: one lying replica stalled a gateway with empty fragments

**How it showed.** A replica began a WebSocket message, and continued it for ever with empty fragments. The gateway's one thread was busy with
them, and its reads on other subnets slowed or failed.

**Cause.** A link's budget was charged when a message was whole, and the libraries read for as long as none is. Session tickets from a
replica with TLS, and handshakes, were free in the same way. Answers to pings could also pile up without bound.

**Fix** (`crates/client/src/link_socket.rs`). The libraries get 16 KiB at a time, from the handshake on, and the link pays for the CPU time
that they took. A message costs that or its price, whichever is more. A link lets other tasks run after 0.5 ms, and waits for its budget
before it dials again. Unsent answers to pings are bounded. Every Rust client has this code. The TypeScript client leaves framing to its
platform, and cannot see fragments.

**Test.** `replicas_that_send_empty_fragments_cannot_stall_a_gateway_for_another_subnet`.

**Changed test.** It runs its control beside the attack, in a second network, and excuses failed reads only if the control had some. It also
compares the gateways' CPU time, because on a fast machine the attack only took reads from 1 to 31 ms, which the old limit allowed. Without the fix the gateway
used 16.4 s of CPU in 20 s, against 0.65 s.

**Cost.** Two readings of the thread's CPU clock each time that a link is polled. A liar can still have a tenth of the thread, as its budget allows.

**Independent attack.** The budgets added up. Every subnet may have four liars, and each had a tenth of the gateway's one thread. With 13 of them sending fragments to a real
gateway, the median read on a healthy subnet went from 2 to 179 ms. Now the busy links of one pool share three tenths in equal parts, and the same run gives 14 ms.
`the_liars_of_four_subnets_together_get_under_a_third_of_the_thread_and_cost_no_link_its_part` failed before. The cost is that a pool reads at most about 150 MB a second
beyond what its requests pay for, and an honest link gets only its equal part while liars flood.

**A gateway that is short of CPU.** The budget was a share of the clock. With ten busy threads to a core, one liar's tenth was all that the gateway got, and the test above failed: its median read took 102 and 154 ms, against 15 and 10.
Now a pool reads its thread's scheduler statistics once a second (`cpu_share.rs`), and its budgets are parts of the CPU time that the thread can get. Three such runs gave 11 to 16 ms, against 2 to 10. The test is unchanged, and
`a_liar_gets_a_tenth_of_what_a_starved_thread_gets_and_not_a_tenth_of_a_core` shows the rule without a busy machine. The cost is that a starved pool also reads honest sources' large answers and updates more slowly, down to a sixteenth.

**Independent attack on that.** The test passed twice with 12 busy loops on its 3 cores. By reading, where the statistics cannot be read, or two samples come from different threads, the budget is a share of the clock as before. So a pool on
a runtime of several threads mostly lacks this protection. A gateway has one thread.
