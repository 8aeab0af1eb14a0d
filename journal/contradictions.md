# Where the documents disagreed

**A record** of a review of the documents' promises, and not a decision.

At commit 9ec18d6 some documents promised less than others, and some statements were false. The stronger wording was taken as the promise, and the system was
changed to keep it wherever it could be. What is left is in the README's [known issues](../README.md#known-issues), unless it says otherwise.

## Contradictions

| About | The weaker wording | Now | Left |
|---|---|---|---|
| Who is faulty | A node that began to lie after a wiped one was repaired could have a second block finalized | A third vote prevents that ([bug 28](bugs/bug-28-later-liar.md)) | A liar still counts until its keys are replaced, since a key that was once taken can sign for ever. That is in the fault assumption, and is no known issue |
| Stopped nodes | Only P1 and P2 held with any number stopped | [promises.md](../docs/reference/promises.md) says that only progress is lost. One restart no longer blocks an upgrade's stop ([bug 26](bugs/bug-26-upgrade-stop.md)) | |
| Progress within 5 s | The checker allowed 7 s, and excused a quorum with slow nodes | Slow nodes count as connected, and timers follow their lag ([bug 20](bugs/bug-20-false-distances.md), [bug 22](bugs/bug-22-slow-subnets.md)). The gauntlet allows 5 s. An on-sale's checker still adds the 2 s by which block time may be off | [bug 24](bugs/bug-24-hoarded-batches.md), [bug 29](bugs/bug-29-finalizing-waits-for-a-download.md), [bug 92](bugs/bug-92-long-replays.md) |
| Exceptions to progress | A restart at a stop, a module that does not compile, reads from the disk, a full allowance for outcomes, a slice that cannot be decoded, a value too large to store | The first four are fixed ([bug 26](bugs/bug-26-upgrade-stop.md), [bug 2](bugs/bug-02-compiler-refusals.md), [bug 44](bugs/bug-44-unpaid-disk.md), [bug 79](bugs/bug-79-one-message-waits-for-the-disk.md), [bug 48](bugs/bug-48-outcome-allowance.md)). No honest subnet of one release sends such a slice, and it stops only its own stream. A cell's values and modules are limited to less than the state can store, and routing's rows that can outgrow a value take several ([bug 111](bugs/bug-111-rows-too-large-to-store.md)) | Part of [bug 48](bugs/bug-48-outcome-allowance.md). On a disk that is slower than gas assumes, the limit of [bug 79](bugs/bug-79-one-message-waits-for-the-disk.md), which has no test |
| Silence | A replica could end its wait without a word | Every wait ends with an answer, `Unavailable` or the end of the connection ([bug 25](bugs/bug-25-requests-that-vanish.md)) | |
| Block time | One page gave it up past f wrong clocks, and others at half | All say half of the nodes that are heard. Slow clocks do not stop a bare quorum ([bug 13](bugs/bug-13-slow-clocks.md)) | [bug 23](bugs/bug-23-long-timers.md). A node cannot count clocks that it has never heard ([bug 13](bugs/bug-13-slow-clocks.md)) |
| `busy` | The README allowed it on starved nodes | A call waits for room, and is told `busy` only if its subnet is in trouble ([bug 39](bugs/bug-39-undeserved-busy.md)) | The delay of [bug 42](bugs/bug-42-stuck-chains.md) |
| Outcomes | They were kept for 90 s, or for 60 | P11 says 90 s, and none is pruned before it is certified ([bug 15](bugs/bug-15-outcome-pruned-uncertified.md)). The checker judges resends for 60 s after the certificate | |
| Old states | A state could be 2 s old, or 5, or any age | 5 s is what a replica serves ([bug 27](bugs/bug-27-old-states.md)), and 2 s is when a client marks it. No shipped client goes below a height that it has seen ([bug 4](bugs/bug-04-stale-write-back.md), [bug 8](bugs/bug-08-reads-go-back.md)) | [bug 94](bugs/bug-94-old-states-on-slow-subnets.md) |
| Retained heights | A stranger could make long reads fail | Addresses share the 16 heights ([bug 68](bugs/bug-68-stale-mark-and-renewed-heights.md)), and none goes early ([bug 91](bugs/bug-91-retained-heights-go-early.md), [bug 98](bugs/bug-98-late-pages.md)) | |
| Quotas | Strangers could get a tenant's callers refused, and liars could skip passes | Every replica checks passes ([bug 45](bugs/bug-45-liar-skips-passes.md)). Addresses share a tenant's new keys and outcomes ([bug 47](bugs/bug-47-nonces-fill-storage.md), [bug 48](bugs/bug-48-outcome-allowance.md)) | [bug 48](bugs/bug-48-outcome-allowance.md), [bug 78](bugs/bug-78-endless-chains-store-for-ever.md), [bug 107](bugs/bug-107-turned-away-below-the-quota.md) |

## False statements

| Where | What was false | Now |
|---|---|---|
| README.md | `busy` needed a starved node | The sentence is gone, and so is the cause ([bug 39](bugs/bug-39-undeserved-busy.md)) |
| protocol.md | Delays grew until they were long enough | They do, by rule T4 ([bug 22](bugs/bug-22-slow-subnets.md)) |
| operations.md, versions.md | One protocol version meant one format, and no recording was replaced | A list holds each version's recording ([bug 38](bugs/bug-38-one-version-one-format.md)) |
| operations.md | Machines could be replaced in a group of any size | It says f at most |
| operations.md | The commands for backup, restore and status worked as written | They do, and a test runs them ([bug 37](bugs/bug-37-operators-procedures.md)) |
| routing.md, operations.md | A lowered quota or a suspension let calls under way finish | They do ([bug 3](bugs/bug-03-chains-cut-short.md)) |
| onsale.md | A user could hold only so many seats, though any key could hold them | Gatehouse requires passes ([bug 46](bugs/bug-46-strangers-hold-seats.md)) |
| promises.md | Liars could starve clients, and a round with wrong dates waited for its date | Both sentences are gone, as those rules were |
| drills.md | `overload` had run once | It names the later runs |
