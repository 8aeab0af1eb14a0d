# One upgrade runs all the kept modules' conversions, and compares them

**Current.**

[Kept modules](kept-modules.md) were first run by upgrading the cell to each in turn. A tester of that change found six bugs, 1220 to 1225. They had two causes: releases in between committed and served, and `tess` guessed which code the author meant.

## Who runs the kept modules

| Option | Why, or why not |
|---|---|
| `tess` checks every cell against every step first | A later step cannot be checked without the earlier one's result, and a withdrawn release would still serve. |
| **One upgrade names the kept modules** | Chosen. Its stages share one journal and one message's gas, as the conversions of version 13 did. |

Each stage is checked against its own module's items. The cell's timers and awaited answers are checked only against the new module, since no other will meet them, and so are those that a kept handler leaves.

The upgrade is first tried in one message, moving maps stage by stage, so that each kept handler finds them as in its own release. If that runs out of gas, a map that changes its generation is copied once, straight to the last, through every module's row conversions.
A kept handler that would meet such a map in an earlier form is refused, much as in version 13. Several spare copies, each kept up to date, were rejected: a handler's writes cannot be replayed for rows that change after it.

## Which code the author means

| Option | Why, or why not |
|---|---|
| Bring the source analyser back as a guard | It missed eleven edits in an hour. |
| Ask before using any module that was only built | A file is deployed far from its lock, so nearly every skipped release would be refused, edited or not. |
| Compare only modules that no cell has taken | The author who sees a wrong value in staging, and corrects a helper, would still lose the data in production. |
| Have `tess` compare the two on rows that it reads | The rows change before the upgrade, above all before an order, and a large map would have to be downloaded. |
| **The replicas run both copies, unless the line says `kept`** | Chosen. It covers every row as it is converted, and asks only when the answer matters. |

The new module's copy runs first, and is undone. Its reply, writes, calls and timers must equal the kept module's. Its gas is counted apart, so comparing does not halve the rows that one message converts.

## Cost, and what is left

Nothing was measured. A kept conversion runs twice, so the tenant pays up to twice its gas, and a copy takes up to twice the blocks. An upgrade that copies may first spend a message's gas on the attempt. A handler whose items have since moved or changed type differs though nobody edited it, and needs `kept`.

`--all` can try only the first rows of a large map, so a difference in a later row fails that cell after others have been upgraded. The kit still runs a module's own copies.
