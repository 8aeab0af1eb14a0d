# Bug 716: an owner's call got no word at all

**Who found it.** The tester who recorded clients' requests, on four real nodes.

**How it showed.** A node was cut off just as an owner deployed a large module through it. It said nothing of the owner's next call for 140 s.

**Cause.** Owners' calls never expired from the admission queue, since they are first in line. But a node that is cut off with its batches unfinalized takes nobody from the line.

**Fix.** They are refused as `Overloaded` after 30 s.

**Test.** `an_owners_call_that_finds_no_room_for_two_minutes_is_told_so` is no longer expected to fail.

**Cost.** On a subnet that takes no call for 30 s, an owner's client must send its call again, as others do.
