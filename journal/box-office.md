# A Gatehouse that runs an event

**Partly replaced:** how waiting pages follow the event is now [the waiting room](waiting-room.md).

**The problem.** A reviewer who played an organiser found no event, opening time, payment, gate, refund or report. `topup` created money, and [one visitor could take every seat](bugs/bug-197-one-visitor-takes-every-account.md).
The options below were weighed by reasoning, unless they have figures. Only the chosen ones were built.

## Cells

| Option | Verdict |
|---|---|
| Add to the on-sale's sections and wallets | Their rules are fixed and measured, and include free holds, which are bug 197 |
| New sections and wallets, and a cell for payments | It scales as the on-sale does. But an order, a decline, a refund and an admission each become a chain that must be undone halfway, and a report spans heights |
| **One cell for each event** | Each of those is one atomic handler. The queue lets in at most 1,000 buyers a second, and the organiser's server is the limit long before the cell's one core |

## The draw

| Option | Verdict |
|---|---|
| Shuffle a stored list | A write for each entrant, over many blocks, just when everyone is looking |
| Order by a hash of the seed and the buyer | One hash gives a turn, but an exact place needs everyone's |
| **Swap-or-not, 90 rounds** | 180 hashes give one buyer's exact place, and nothing is stored |

The plan was to stagger passes. That would leave the order to the organiser's server, where nobody could check it, so the cell enforces turns. The price is that those who wait can make calls that are refused.

## Payment

A deposit, or paying at a hosted checkout while seats are held, were the other ways. A hold that outlasts a checkout is free for ten minutes, and any number of keys could enter the draw. So a card is verified *before* the queue,
its fingerprint is the scarce thing, and an order charges it at once. Seats are never freed by a timeout, since the money may have moved. The first version freed them after any last word but 2xx, which was [wrong](bugs/bug-451-an-error-taken-for-a-decline.md).

## Tickets

The store is public, so a code cannot be a ticket's id. A signature would make a code of about 120 characters. A secret whose hash is stored makes 40, which can be typed. Gates that work offline were left out, since two of them could admit one ticket twice.

## Speed

`gatehouse/box-office/drill/rates.ts`, with 3,000 buyers, once each, on a machine at a load average of 105 to 125. These are leads, and not proven gains. The slower code is at e005f364.

| A second | At first | With WebCrypto in place of signatures in JavaScript |
|---|---|---|
| buyers joined | 243 | 477 |
| passes | 529 | 1,429 |
| orders charged | 1,162 | 1,170 |
| refunds after a cancellation | 742 | 743 |

The refunds' rate was suspiciously steady. We first blamed the bridge's window, but the sweep took 25 orders a block however small they were. It now counts writes. A new sealing key also synced its folder twice; that fix was not timed alone.
[The benchmarks](../docs/reference/benchmarks.md#a-tenants-tools) have today's figures.

## What the screenshots showed

The drill passed while a notice covered the button that pays, a wait of 21 minutes read as the time 21:00, and used tickets stood above the valid one. No assertion would have found those.
