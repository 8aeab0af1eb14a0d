# What an answer handler does when it has no room to send

**Partly replaced:** the bound at which a handler fails is now [overdrafts that slow down](overdrafts-that-slow-down.md).

The manual promised that no quota or suspension fails an answer handler, but its `send` still needed room ([bug 777](bugs/bug-777-half-a-deal.md)). Any fix must keep three other things: memory is bounded,
circles of calls do not deadlock, and each pair of cells keeps its order. The options were compared by reasoning, and only the last was built.

| Option | Why, or why not |
|---|---|
| Run the handler again with `Unreadable` | It can clean up, but a quota has still cut the deal short. Kept as the last resort. |
| Let every send of an answer handler overdraw | `has_room` would lie to handlers that can do without their call, so they would lose their protection against a slow subnet. |
| Always wait for room | The callers on the return stack hold room meanwhile, so circles deadlock. A suspension would leave calls unanswered. |
| Overdraw, and count each such call as storage | `quota.held` would then bound it. But each message would have to carry its size, which changes the streams' format, and a default quota of 32 GiB allows hundreds of millions of calls. |
| **Wait while nobody waits for it, and otherwise overdraw** | Chosen. |

The handler is first told that there is no room, as before. Only if it then does not commit is it deferred, or run again with room. A deferred answer holds no room, and stops waiting as soon as anything that does hold room is behind it.
So nothing holds room while it waits for room, and [the old argument](quotas.md#why-the-rules-are-enough) against deadlock stands. A loop of `send_then` is slowed by the quota, and stopped by a suspension.

An answer waits only if it fits in the tenant's storage. Otherwise waiting answers could fill the storage, which would itself deny them room for ever.

**The bound.** Handlers that each send two calls whose handlers do the same need unbounded memory, so at some point they must fail or wait for ever. They fail once the tenant has overdrawn four whole quotas and 16,384 calls.
New chains stop at two quotas, so an honest tenant gets there only if the chains that are then under way send that many more.

**Revised.** The wrong guess above was that new chains stop before callbacks pile up. Deferred ones held no room, so nothing stopped them. They now wait as cells' calls do: see [bug 1501](bugs/bug-1501-callbacks-dropped.md).
