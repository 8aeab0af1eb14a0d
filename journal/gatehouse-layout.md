# How Gatehouse lays out its cells

**Current.**

**The problem.** At launch 96,000 looks a second each carry a whole seat map, and 13 replicas each pay for every message.
The gas prices say where that cost is: 1,000 for a read and 3,000 for a write, against 1 to 3 for a byte. So a message
should touch few keys, and a seat map should be small.

The options below were reasoned about, with sizes worked out on paper. Only the chosen ones were built.

## The seat map (500 seats; parties of 2.45 on average)

| Option | A look at a sold-out section | Writes for a party |
|---|---|---|
| A key for each seat | 500 entries, each with its key | one for each seat |
| One array, with room for a holder's key and an expiry in every seat | 20 KB, even when empty | one, of 20 KB |
| An array of user numbers, and a list of holds | 2 KB, even when empty | one |
| **Runs of seats: 6 bytes a sold party, 26 a held one** | about 1.2 KB; nothing when empty | one |

Runs are kept sorted in their stored form, so a handler finds a seat by binary search and decodes nothing else. A refusal
writes nothing, which matters most in the sold-out hot section. Holds need no timers: a lapsed one reads as free, and is
dropped when its page is next written. A page has 512 seats, so the standard section is one value and a larger one is several.

A sold seat names its user by number, because the user's wallet vouches for it. A hold comes straight from a client, and the
section has no table of users, so it names the first 16 bytes of the key. Letting the client state its number would have
saved 12 bytes, and let anyone appear on the map as anyone else.

## Accounts

A gift finds its receiver by number, and a call finds its sender by key. Two maps would cost every call a second read.
Instead the call names its user, the account under that number holds the key, and the two are compared. A top-up is one read
and one write; each step of a buy in the wallet is one write.

Top-ups are 64-bit and may not be refused, so balances are 128-bit. Tickets are inside the account, so `tickets` reads one
value. That caps an account at 8,000, which only gifts can reach. The gift that would pass it is undone, step by step, and is
reported as a failure rather than lost; no test reaches that path.

## The way of a gift

Both ways take four hops. Wallet, section, other wallet and back runs the section twice, and holds the first wallet's room
towards the section's subnet while a third subnet is slow. So the giver's wallet asks each in turn, and the section runs once.

Every first step takes what it is about to spend (money, room under the limit, the ticket), which settles the races: the second
of two gifts of one ticket finds it gone, and so does a gift of one that is still on its way.

## Laying out a world

The 2 GB of ballast is made inside the cells, from their addresses. Users go in with their wallet's creation, 16 bytes each.
Deriving two million keys and creating 40,000 cells took **7.8 s** on 8 subnets of 4 nodes, and a quarter of that world took
7.0 s on 2 subnets of 13 (32-core Xeon VM, shared with builds). The whole world on 104 nodes was not tried: the disk had no
room for it.
