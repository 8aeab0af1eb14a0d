# Bug 4084: slow UDP was preferred to quick TCP

**How it showed.** A tester delayed UDP by 1.5 s between nodes that were 4 ms apart by TCP. Every link turned to datagrams, and calls took 8 to 21 s.

**The cause.** A path was judged only by its own least round trip, so a slow one counted as a long one.

**The fix.** Each report is compared with the kernel's round trip for the link's TCP connection. Datagrams are not used if they take a quarter and 100 ms more. Probes over TCP would have needed a new kind of frame.

**The test** is `a_path_that_is_much_slower_than_the_stream_is_not_used`.

**The cost.** Five system calls a second on a long link. One whose TCP ends at a nearby proxy does without datagrams.
