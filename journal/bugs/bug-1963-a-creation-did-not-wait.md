# Bug 1963: a member's creation failed where a call would have waited

The tester of the core found it on real processes, in version 14.

**How it showed.** In a rush with no fault, creations whose `init` sent one call failed as `OverQuota`. Under a suspension, one failed though it was the later step of a chain.

**Cause.** `init` runs inside a manager's message, and the fixes of bugs [706](bug-706-outage-fails-a-cells-call.md) and [777](bug-777-half-a-deal.md) reached only cells' own messages.

**Fix.** A cell's request goes through the same function as any call whose handler lacks room. It overdraws, or the creation is undone and the request waits at the manager.
The owner's own `create` still fails, with the reason, since a client can send it again.

**Cost.** The same cell's later requests to that manager, such as for randomness, wait behind it. At first so did all of another subnet's relayed requests, behind one of them, which was [bug 2120](bug-2120-one-creation-holds-up-a-subnets-requests.md).

**Tests.** `creations_whose_init_lacks_room_wait_for_it` and `a_suspension_fails_no_creation_that_follows_an_answer`.
