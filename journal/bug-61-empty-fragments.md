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
