# Types in the state and in messages

**Partly replaced:** one message's gas for a whole conversion is now [a copy over many blocks](migration.md).

**The problem.** Plain `tess deploy` stored a balance of 490 as a debt, and read 500 pence as 5 or as 50,000, in eight ways (bugs [144](bugs/bug-144-decoded-by-another-module.md),
[186](bugs/bug-186-types-change-places.md), [187](bugs/bug-187-leftover-upgrade-handlers.md) and [218](bugs/bug-218-deploys-changed-meanings.md)). Each earlier fix had the client guess better, from more modules, what the bytes meant.
At 34bf4dbb, where that design can be read, it compared three descriptions and searched the histories of all the tenant's cells. It still needed `--force` to remove a timer that was never set.

**The decision.** Replicas keep one invariant: all that a cell holds is described by its present module. They refuse an upgrade that would break it, and check each message that comes from outside the cell.
The rules are `types.upgrade`, `types.messages` and `types.untyped` in [routing.md](../docs/design/routing.md).

## What it costs

The benchmark is `gatehouse/onsale/benches/execution.rs` with `0.02 30`: 35,349 calls of 1.71 messages each, on one subnet. Callgrind counted the instructions of the sale's blocks, cells' code included, in a release build without LTO.
It ran with the benchmark's thread clock replaced, since Valgrind cannot run that.

| A Gatehouse call | Before | After | |
|---|---|---|---|
| gas | 31,911 | 32,009 | +0.3% |
| instructions | 68,034 | 68,208 | +0.3% |

A client's untyped call pays for one test of an empty list. A call between subnets also carries 32 more bytes, there and back, which is 2,048 gas by the price list, and which this benchmark does not show.
A timer costs 4,000 more, and loading a module 48 for each byte of its descriptions.

Six hostile modules of over 650 KB were deployed, loaded and upgraded: 250,000 empty sections, a wide tuple, a deep one, 70,000 variants, 22,000 nested lists and 15,000 items. The worst took 2.1 ns
for a unit of gas on a busy machine, where the bound is 3. The first version went over a module's sections ten times and priced only their text, so empty sections were nearly free.

Only the chosen options below were built. The other figures are computed from the price list.

## Where an item's type is recorded

| Option | Cost | Verdict |
|---|---|---|
| A digest in a row beside each item, checked by `Value` and `Map` | 1,100 gas for each item that a message uses. Gatehouse's use one to three, so about 10% of a call | It finds a bad deploy only when users' calls trap. Clients that read the store are not covered |
| A digest before each value | 8 bytes a row, and a rewrite of every stored row and every client | The same lateness |
| A row for each cell, checked at upgrades | Some hundred bytes a cell, and an upgrade could fail for want of storage | It would only repeat the module |
| **The module itself**, which the state already holds and the cell's row names | nothing | Chosen |

That needs the module to be complete, so an item without `#[stored]` no longer builds, and the section `tess.schema` marks a module that makes this promise. The list of conversions, which is the schema's version, is kept in the same way.
An item's type matters only if the cell has a row in it, which the manager can see and a client's comparison could not. The same goes for timers, which the state now counts by handler. So timers need no digest.

An item with data may not simply be dropped, though that would make more rollbacks possible. An item that is renamed by mistake would then read as empty, which is a balance of 0.

Calls in flight are counted only in all, by the counters that quotas already keep. A count for each answer handler would add to the row that every buy rewrites twice. The price is that a cell which is never
without a call in flight must keep an unused answer handler.

## Which items are a module's

A cell depends on its callees' crates, and so it described their items too ([bug 219](bugs/bug-219-refused-for-a-callees-item.md)). Letting the cell's own item hide a library's namesake is wrong if the cell really uses both.
So each use of a library's item makes one volatile load of a marker, and `tess-build` drops the lines whose markers the linker has dropped. A module that is built without that step lists too much, which is safe.

## What a message names

| Option | Why not |
|---|---|
| The clients' digest of the whole type | A variant added to Gatehouse's `Refusal` would make every answer unreadable until both ends were upgraded, and an unreadable reply means a refund for a seat that was sold |
| The same, and each cell lists the older digests that it still reads | It serves one order of upgrading. An enum that is in both the arguments and the reply has no safe order, and a new cell has no such list |
| **A digest of the type as far as the value uses it** | Chosen. Of each enum it covers only the variant that is there. It is a constant for a type without enums, as all of a buy's are, and otherwise one pass over the value |

The digest of a call also covers the reply that its sender awaits. Otherwise the callee would commit a deal whose reply the caller could only take for a failure.

A changed method is allowed, where `tess deploy` used to refuse it. With its caller already upgraded, a refusal would leave the two apart for good. Untyped calls then fail, so a cell's row lists the methods that
take none. A row of its own for that would have cost each of Gatehouse's untyped calls a read.

## Conversions

Any `#[upgrade]` handler used to excuse any change of type. Now only `#[convert]` does, for one item, and its signature must match what is stored. An `#[upgrade]` handler is compiled with the newest types, so
in an upgrade that skips releases it could meet older bytes. The manager fences such items off, and refuses the upgrade if the handler touches one.

The manager, not the cell, loops over the rows, and a conversion may touch nothing but its own. That costs a message's overhead for each row, and one upgrade converts 3,500 rows of one integer.
In return the result does not depend on when or in what order rows are converted, and only a key is carried from one to the next. So the same modules can later be converted over many blocks.
That is not built. It needs an answer to a conversion that traps half way, and to clients that read a map of two types.

## Older modules

They do not say whether they store unmarked items, or which conversions they once had. So no cell is upgraded to one, and a cell that runs one takes only a module that names it with `replaces!`. That is the tenant's word.
It is checked as far as the old module describes itself, but two wrappers that change places in that very step cannot be seen in a module of version 8.

## A mistake

The number by which a module's code names a callee was at first the same for all of them, since the hash was never fed. Every new test passed, because each caller had one callee. Gatehouse's gifts failed at once.

With the checks switched off, 18 of the kit's 26 tests of upgrades fail. The others are of upgrades that must succeed, or of checks that were left on.

## An independent test

It found wrong values in bugs [257](bugs/bug-257-conversions-were-lost.md), [258](bugs/bug-258-a-conversions-name-used-again.md), [259](bugs/bug-259-a-librarys-conversion-skipped.md) and [260](bugs/bug-260-const-parameters.md), and a needless refusal in
[261](bugs/bug-261-a-rollback-locked-out-callers.md). A false `replaces!` still gives a wrong value: a library's fields changed places in the step from a module of version 5, and 490 read as 0. From version 9 that was refused.

Four cells on two subnets of four nodes took 542 calls, each of which set a timer and asked for randomness, whose handlers called the other subnet. Meanwhile `--all` ran three conversions, storage was cut to nothing and room to four calls,
the tenant was suspended twice, and all nodes were killed twice. Every timer, callback, call and conversion ran once, and the first two in order.
