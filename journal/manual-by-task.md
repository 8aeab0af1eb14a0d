# The manual, by task

**Current.**

## The problem

A review found that an operator could find good commands in the manual, but that a disaster's steps were buried in paragraphs of exceptions. Restoring a subnet took five paragraphs of one page, a row of a table on another and a line of the changelog, in no order. The pages for users had been kept small by making their sentences dense, so that many had to be read twice.

The aim was one numbered procedure for each task, in plain sentences, with no fact lost, and in fewer bytes.

## What we chose

Each task has a procedure that says when to use it, gives its commands in order, and says how to tell that it worked. Exceptions come after the steps. Pages are split by task, so that nobody reads what they do not need.

| Part | Before | Aim | Now |
|---|---|---|---|
| docs/build | 78 KB in 8 pages | 62 | 85 KB in 12 |
| docs/operate | 58 KB in 5 pages | 45 | 64 KB in 12 |
| docs/reference, without the benchmarks and known issues | 67 KB in 4 pages | 50 | 83 KB in 8, of which 10 KB came from docs/operate |
| CHANGELOG.md | 53 KB | | 51 KB |

**Every size was missed, and the manual grew.** We had guessed that a fifth of it was repetition and internals. It was far less: citations of rules, a few sentences on mechanisms, and a few lines of history. Nearly every other clause states a limit, a format or a case that a past bug made necessary, and spelling those out takes more words than it did to hint at them. The changelog is the same: almost every line is a step or a change that users see.

| Option | Why not |
|---|---|
| Shorten the sentences further | That is what made the pages hard to read |
| Drop what concerns versions before 16 | Their data must open in every later release, so their steps still hold |
| Move the formats into the code's comments | Authors of other clients and SDKs need them, and the bytes would only move |

What did shrink is what one reader must read. The longest page for an operator has 9 KB, where it had 25, and the API has 34 KB, where it had 44.

## How it was checked

- A script listed each quoted name and number of the old pages that the new ones lack. What was left were names of rules, and commands that are now spelt with other examples.
- Each of the 329 `tess` commands in the pages and the changelog was compared with `--help`, for its subcommand and flags.
- These were played on real processes on one machine, with version 17: a ceremony, admitting and suspending a tenant, adding a subnet, a backup, restoring one node, a lost disk, replacing a member, renewing the shares, a gateway, restoring more than f nodes, restoring a whole subnet with a member gone, two chains, a handover, both upgrades from version 16, the purchase through the bridge, sealed fields, a pause and an export.
- Not played: systemd, Docker and Kubernetes; balancers and a second tier of gateways; moving a node; the upgrade by hand; a full disk, bad sectors, a lie, a disputed root and a replay that differs; a tenant's recovery; an import; and the procedures for indexes, families and conversions. Their steps are the old pages', put in order.

Playing them found three things that no page had said:

- **Seats do not follow the roster's order.** The ceremony sorts nodes by their keys. We took the fourth entry for seat 3, ordered the wrong node replaced, and the resharing waited for a node that we had left out. The procedure now says where to find a seat.
- The nodes of `tess up` look for a staged release in `.tess/releases`, and not beside the program.
- `tess govern show` prints no date for a handover or an order for members.

## Next

The manual can shrink only if the product does. The cases that cost most bytes are the bridge's lost stores, kept modules and aliases, orders that reach subnets late, and the steps for versions 13 to 15. The schema's sections in the reference for cells are still hard to read, and would need an example each.

Only the commands that back up and restore one node are run from these pages by a test, beside the examples of the API and of witnesses.
