# Bug 809: an export dropped a deferred answer

**Found by.** The tester of moves and the bridge, on real processes.

**How it showed.** A suspended lottery had an answer with randomness deferred. The export said that it was settled, and the copy never drew again.

**Cause.** A deferred answer is no longer a call in flight, and the export did not read the held queues.

**Fix.** It reads them at its cut, and refuses for any message there but a timer. Deferred timers are carried as overdue ones, in their order. Otherwise a suspension, which defers the timers that it finds in inboxes, could be the very thing that kept a tenant from being exported.

**Test.** `an_export_is_refused_while_an_answer_is_deferred` and `deferred_timers_are_carried_and_run_in_their_order`.

**Cost.** A cell that asks for randomness without a pause cannot be exported until it is upgraded to one that stops, as with any endless chain.

**Rejected.** Carrying deferred answers would put the replicas' encoding of messages, with its typed names, into a file that every later release must read.
