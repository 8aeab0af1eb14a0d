# Bug 17: a callee could keep its caller's clean-up from running

**How it showed.** A cell took 10 from a balance, called another, and put the 10 back in its answer handler. A well-formed reply of 16,004 bytes made that
handler trap with "memory allocation of 2047488 bytes", and the 10 were lost.

**Cause.** The SDK decodes an answer before the handler starts, and a list can be over a hundred times larger in memory than on the wire. The SDK coped
only with bytes that did not decode.

**Fix.** An answer handler that traps or runs out of gas on a reply or a refusal is undone, and run once more with the failure `Unreadable` (rule I6 of
docs/routing.md). A limit in the SDK's decoder would have been narrower: a callee can also choose an answer that leaves too little memory, or that costs too much gas
to go through. `Unreadable` already meant that the callee has answered and may have committed. The first failure goes to the cell's log, and it is what the caller is
told if the second run fails too.

**Test.** `lost_work::a_callee_cannot_keep_its_callers_clean_up_from_running`, with the cell that first showed it.

**Cost.** Such a message can take twice a message's gas. The ABI has one more failure, 7, which cells built with the SDK already read as `Unreadable`. A handler that
panics on purpose at a reply is now run again, so it must not take `Unreadable` to mean that the callee did nothing.

**Independent attack.** By reading, the second run starts from a clean store, with its sends given back, and cannot be run a third time. Gatehouse's wallet takes `Unreadable` to mean that
nothing happened, but no reply of its own cells can make its handlers trap or run out of gas. Only a faulty upgrade could bring that about.
A later attack ran 500 answer handlers that wrote, sent and set a timer, with their gas rising past the limit. Eight failed only in their first run. Each took effect once or not at all, and no room leaked.
