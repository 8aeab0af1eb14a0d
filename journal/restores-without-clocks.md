# Telling what a restore has lost, without clocks

**Current.**

## The problem

Nodes tell two chains apart by [incarnations](incarnations.md). Everything else still went by dates, and so trusted that a restored subnet's clocks read later than its last lost block.
Two faults showed on real processes: [bug 3000](bugs/bug-3000-realign-dropped-messages-under-slow-clocks.md) and [bug 3001](bugs/bug-3001-lost-verdict-under-slow-clocks.md). Reading found these places in all:

| Place | What a wrong clock did | Now |
|---|---|---|
| `realign`: which slices the peer has | freed new slices that were dated before the last lost one | runs |
| The same, with right clocks | after going back and forth between two histories, sent a slice twice | runs |
| A slice's stamp | with clocks far behind, block time rises by one tick a block, so two restores of one backup gave the same stamps | from the block's hash |
| The age of `realign`'s proof | compared two subnets' clocks. A slow one let a lost head in, and a fast one refused every proof until the peer caught up | a question and its answer |
| The write-off after `realign` | peers ignored one that was dated before a lost one | raised above the peer's |
| The bridge's kept verdicts and its 202, `tess resend` | took a lost block for a kept one | provenance |
| A move's departure | the same | provenance, and the exported chain's incarnations |
| Long reads that carry on, in Rust and TypeScript | joined the pages of two chains | provenance |
| TypeScript's cursors | compared dates at one height | the block's hash too |

## Outcomes

A client holds a height and a date. No summary of the chain can say from those alone whether the block is on it, so the client must be given more. Only the last option was built.

| Option | Why not |
|---|---|
| A further field in `OutcomeChunk` | Deployed Rust clients, gateways and bridges decode a chunk whole, and would never see a verdict again |
| A row beside the chunks | About six more hashes in each proof, and gateways prune what they do not know |
| The bridge reads the ancestry after each verdict | Nothing on the hot path, but the subnet may die in between, which is just when it matters. The ancestry also does not say who made one height |
| A tag in the chunk's number | Free, but about 17 bits are left |
| The state keeps every block's date for a day | 7 MB a day, and no departure could carry it |
| **A first outcome of no call, which holds the maker and its incarnation** | chosen. Old clients look for their own ids, and pass over it |

It costs 41 bytes in a chunk of about 1 KiB, so about 2 bytes for each call, and 41 in a proof. Nothing is read or hashed for it. The stored forms of an acceptance flag it with the top bit of the height, so version 15's stores, notes and saved clients open unchanged.

A long read gets its provenance with its second page, since the first may have all eight ranges in use. A read of one page pays nothing.

A departure keeps the last 512 incarnations of the exported chain, shared among its makers, which is 8 KB. All of them would not fit in a lineage. A verdict from before those gets 502.

## Slices

Here the restored subnet asks about its own slices, and the peer must remember. The peer's memory of the restored subnet's `Ancestry` would not do: a slice is renumbered, and a subnet can go back to a history that it had left.

| Option | Why not |
|---|---|
| The restored subnet compares the peer's last slice with its own ancestry | That finds one fork. It fails once the peer has taken slices of three histories |
| One run for the whole chain, which ends at any node's start | A liar could end one with each block, and push all others out of the peer's list |
| **A run for each maker's incarnation, with the peer's furthest position in it** | chosen |
| The proof shows all of the peer's lists | A page holds 128 KiB, so 112 runs for each of 64 seats. A flaky week would have made old backups deliver twice |
| **The restored subnet names its runs, and the peer answers in one row** | chosen. The same exchange proves the answer's age, so two rules about dates went |

A run also ends when the chain pauses for 2 s. Without that, a lying maker that kept its old incarnation would have had messages dropped under right clocks, which version 15 did not allow.
Everything up to the *last* slice that was taken is freed. Stopping at the first that was not would resist such a liar better, but runs slices twice if the peer was restored too, and skipped that one.

A slice grows from 18 to 35 bytes before its messages, and the head not at all. Taking slices writes one row of 16 bytes for each peer and block, and sending reads one. The list of gaps, up to 4 KB that an idle stream rewrote at each pause, is now written only for old slices.
A slice's first two bytes name its format, and nothing else in it depends on who carries it or how it is proven.

## What is left

- Verdicts and slices of version 15 and older name no incarnation, and are judged by dates as before.
- A maker can name its old incarnation after a restore. Dates then catch it, unless the clocks were set back too. Only a record of every block's hash could tell in that case. SECURITY.md states both.
- After 1,025 runs of one maker, its slices in an older backup are sent again, and its verdicts are judged by dates. Answering 502 for those would let a liar put its own blocks' verdicts in doubt, with no restore at all.
- A liar can show a state of the lost chain, which passes for fresh if that chain's clocks were fast.
