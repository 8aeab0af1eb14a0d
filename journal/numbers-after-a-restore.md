# Cells' numbers after a restore

**Current.**

**The problem.** `tess deploy` counted upwards, and a restore set the count back. So a lost cell's number went to the next cell, and whatever still had that number reached the wrong one ([bug 4280](bugs/bug-4280-resend-ran-orders-in-another-shop.md)).
Two rounds of checks in the bridge each left a narrower case, and did nothing for other clients. But a lost cell must be able to have its number back, since a paid order returns only by the bytes of its call.

The options were judged by cases. Only the last was built.

| Option | Calls | Reads, subscriptions, and ids that cells hold | Cost |
|---|---|---|---|
| The signature covers the cell's identity | only from new clients | no | More bytes or less salt, and a read before a client's first call |
| A new cell's nonces begin at a height that comes from its name | yes | no | "Absent means 0" ends, which every deployed client relies on |
| A new cell refuses calls that may be from the lost chain | a call has no date, so it cannot tell | no | |
| Skip ahead after each restore | yes | yes | The count of restores goes back too, so the skip must be random. Every lost cell then needs its number by hand, after each restore |
| Every number comes from the name, always | yes | yes | None at run time, and it covers snapshots too. But the first cell is no longer `0.1.1`, which the manuals, about 100 lines of tests and presumably users' scripts rely on |
| **Count until the first restore, and then take numbers from names** | yes | yes | Cells that were counted need their numbers from a note or a flag |

The fifth has the fewest rules, and was our first choice. It lost because it breaks everyday use for the sake of a rare event, where the sixth changes only that event.

## The rule

Once `tess realign` has been run on a subnet, `create` takes only one of the 64 numbers that the cell's name and count give, as members have had since version 17. A manager takes no call between a restore and `realign`, so there is no gap. An older `tess` is refused.

`create_at` and orders take any number, as the owner's word. Orders must, or a lost one could not be submitted again. `Manager::create_all` gives that word, since its callers work their numbers out from what each cell is.

`realign` now leaves a row even if the subnet suspected nothing. That is the only record of disks that went back to snapshots, and bridges read it too.

## The trap, and two ways out

An owner who simply deploys a lost cell again would get a new number, and its paid orders could not be resent. Deleting it and trying again raised its count, which changes its payments' keys.

| Option | Verdict |
|---|---|
| Refuse each new name without a flag, on a subnet that has been restored | It stops every tenant's scripts there, though few have lost a cell |
| **The folder notes each number that it has given** | Chosen. The same command then does the right thing, in any order. A note beyond the chain's last number also reveals a snapshot |
| **`--nth` beside `--number`** | Chosen too, for another folder. The bridge holds the cell and names both values, and the mistake can be undone |
| Do not count a deleted cell that has run nothing | Its `init` may have pushed a payment |

## What went, and what it costs

The bridge no longer checks an open call's cell before each sending, which took a module of its own and a wait in five places. `resend-by-number` means `resend`. The order of deployment no longer matters.
It still compares names before it resends, since an owner can give a wrong `--number`, and it still holds a cell that has come back under another number.

A call costs nothing more, and a bridge's resent call one read less. `create` reads two more rows, and `tess deploy` three. Cells that are created on a restored subnet have numbers of ten digits. A program that calls `create` there with a number of its own gets a refusal that names `create_at`.

With a build from before these changes, the two `lost_numbers::no_…` tests failed, as did the four of bug 814 and the four in `bridge/interrupted.rs`. Bug 4280's first script deploys its shops in the other order, and passes unchanged.

A hash can collide, which is [bug 4660](bugs/bug-4660-two-names-pick-one-number.md).
