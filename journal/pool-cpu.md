# A pool's CPU

**Current.**

**The problem.** In the whole launch on one machine the driver took 5.4 cores of 32, or 28 µs an event.

## The roofline

These are shares of the lanes' samples in that sale, and in half of it for the kernel and the pairings. The last column is our estimate of what any client must do.

| | Share | Least, in µs an event |
|---|---|---|
| signing a third of the events | 16% | 4.5, since the library's code takes 13 µs on a full machine |
| witnesses: parsing and hashing | 15% | 2.5 |
| the kernel's sockets and wake-ups | 11% | 1 |
| pairings, which go by the round | 3% | 0.3 |
| the allocator, copies and fresh pages | 19% | 1 |
| the dispatcher, the users and the record, mostly in cache misses | 36% | 3 |
| all | | **about 12** |

## The changes

The largest is [sending fewer frames](bursts.md), which takes 13% off the driver, and more in an overloaded sale. That page has the method.

| Change | Its gain |
|---|---|
| A frame's requests, and a timer's, are prefetched in three passes before any is handled | 24.3 µs an event to 23.6 |
| All the rows of this table | 29.8 to **27.8** |
| A link's reader is no longer polled whenever its writer is. Each such poll read the thread's CPU clock twice, and cleared 16 KiB | Not measured apart |
| A lane prefetches the whole of each user, and then a caller's pass and nonces | The same |
| A request takes about two allocations fewer, and a user's first call room for one and not four | The same |
| A witness's branch is one direct compression, and its stack is not on the heap. Nodes gain this too | The same |
| *Driver:* looks that shared a proof share its digest | The same |

Every answer is verified as before. With the frames, a calm sale's event went from 33.8 µs to 28.4, and an overloaded one's from 24.1 to 18.4.

**Wrong guess.** We expected 8% from prefetching answers, and got 3%. The misses that it cannot reach are behind pointers that other libraries own, and in the allocator's free lists.

## Reasoned, and not built

| Option | Why not |
|---|---|
| Sign before the sale | It would move the driver's work out of the measure, and not remove it |
| A variable-time signer with a large table, for the driver alone | About 5%, for a second implementation of signing that no user may run |
| Remember the upper branches of a height's witnesses | About 8 of a read's 35 compressions, or 1.5%. A table that outlives a tick is cold, and a miss costs as much as the hash |
| Hash a frame's witnesses side by side | Up to 4%. The library's routine takes one key, and a branch's key has its position |
| Keep a witness as a slice of its frame | 1.5%, but a gateway's cache would then hold whole frames |
| Keys inside a `KeyRange`, and not on the heap | Eight allocations a read, or about 3%, and some on the nodes. It touches some 50 places, and is the next thing to try |

**What stands in the way.** After signing, no function has over 5%, and the allocator has 7%. An event still makes about 30 allocations, most of which live from one wake-up to the next.
