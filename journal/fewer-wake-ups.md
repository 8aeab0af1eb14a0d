# Fewer polls and wake-ups in a round

**Current.** It follows [ticks](ticks.md) and [what a round costs](a-rounds-cost.md). [Shares that wait for a vote](unhurried-shares.md) came with it.

**The problem.** In half of the launch the replica's thread took 20 µs of a node's 55 for a call, and nearly all of that is paid by the round. Its call graph, on 104 nodes and a 32-core EPYC with IFMA:

| | % of the thread |
|---|---|
| checking Ed25519, [since made cheaper](tables-for-members.md) | 23 |
| sockets: 9 to write and 4 to read | 13 |
| BLS: a pairing in about one round of four 5, signing 4, combining 2 | 11 |
| sleeping, waking, and waking others | 10 |
| TLS, of which 3 is the cipher | 6 |
| the links' own code | 4 |
| work for each call | 13 |
| the rest: consensus and the replica's logic, in some 150 functions | 20 |

We also traced every wake-up of 26 nodes on eight cores. With rounds of 120 ms a node had 44 writes, 31 wake-ups and 16 polls in each. With rounds of 175 ms it had 53, 39 and 19.
**So a round got dearer just when CPU was short.** Its votes are then spread over 10 to 30 ms, and a tick of 1 to 4 ms caught one or two of them.

## What we changed

Both builds ran in one sale, each on every second node, on eight cores of a busy machine. Gains are in the CPU of the replica's thread.

| Change | Gain | Cost |
|---|---|---|
| The ninth vote to finalize, and the ninth share, only begin a wait for the other four. They now note the time, and need no poll. Nor do shares past the ninth for a block that has yet to be executed | with the next three rows, 5.2% | none. The ninth share still gets a poll if another subnet waits for the endorsement |
| Each heartbeat sorted all clocks once for each clock. It now sorts them once | 0.9% by the profile | none |
| The table of peers is summed up only after it has changed, and a ranking needs no allocation | 0.9% by the profile | none |
| A pairing check runs its two Miller loops as one, so they share their squarings | about an eighth of a pairing, by its count of multiplications. Clients gain too | 25 lines that follow blst's |
| A tick is three times as long while five or more messages are missing, or none is awaited | 4.3, 5.2 and 6.1% in three sales | a block is final 0.7 ms later |
| `pins.converge` asks for offers after waits that double up to a second, and not at each certificate | up to 24 writes, 24 reads and 20 polls in each round, for 15 s after a height is passed over | a peer's lower pin may be found up to a second later |

**The last was a surprise.** The rule is meant for liars. But a node that is short of CPU passes heights over by itself, and in one traced sale all 26 nodes asked about 75 times each. That was a tenth of its writes.

Our first form of the first row put off the endorsement with the certificate, which would have delayed buys. We saw that by reading, and no count showed it.

**A test at its limit.** `that_subnet_answers_within_5_s_if_the_node_was_away_for_60_s` lies at the threshold of [bug 149](bugs/bug-149-behind-a-busy-subnet.md), and these changes moved its wait to 5.002 s.
Its node had heard that the subnet was stalled, and then waited for its next question before it chose a snapshot. It now chooses at once, and the wait is 4.67 s. Absences of 45 and 80 s take 4.0 and 6.2 s, as before.

## What did not pay

| | |
|---|---|
| Ticks six times as long | 3.3% more, but blocks were final 1 ms later again, and votes for a block left 2 ms later |
| The long tick from three missing messages | 1.0%, for 0.35 ms |
| Putting a poll off for up to 60 ms, not 20 | 0.6% worse, which is noise |
| No tick after a wake-up that had a poll | 1.1%, while another thread differed by 0.6 |
| Padding the log with zeros, so that two syncs of three leave its size alone | In a model of a round's three syncs on ext4 without a journal, 688 µs became 663. The inode is written anyway |
| That with direct writes; and into a file that was written beforehand | 544 and 509 µs. It would save 3% of a round, and needs aligned frames and another place for the seal |

These were only reasoned about.

- **Watching only the sockets without which no step can end,** with a long timer for the rest. It adds no delay to a quorum, but waiting for all 12 peers still takes three wake-ups on average, which is what ticks take.
- **Our own TLS records.** The library copies and allocates for about 3.5% of the thread. That is too little for a record layer of our own, with its updates of keys.
- **Datagrams on short links** would save about 3% in the kernel, and give up ordering with the batches.
- **Having each slice checked by 2f + 1 of the voters.** Any quorum still holds an honest checker, and it saves 19 of a round's 100 checks. But `epoch.slices` takes f + 1 votes to mean that one honest node has checked.
- **Finality on all n votes to notarize** would save a seventh of a round and a trip. A voter would have to stay with its first block until 2f + 1 had voted otherwise, by [bug 28](bugs/bug-28-later-liar.md), and a round that split 7 to 6 would never end.
- **Executing a notarized block, and sending its share with the vote to finalize.** That saves a broadcast, a sync and a trip. The shares would need masks that cancel only when all n are there, and execution would need to be undone. It is the largest gain that we see, and did not fit in the time.

## What stands in the way

**We aimed to halve a round's cost, and missed.** These changes save about a tenth of the thread. Shares that wait for a vote save as much again at a pace of 60 to 70 ms, and less in longer rounds, where the next vote is seldom near.
On a full machine with rounds of 150 ms, one subnet ran the build from before, and the other one with all of this and the cheaper signatures. The thread took 6.95 and 5.87 ms a round, in one sale.

A profile of that build on two subnets is flat:

| | % of the thread |
|---|---|
| sockets and TLS | 21 |
| Ed25519 | 13 |
| signing and combining shares, which no pairing is part of | 11 |
| sleeping, waking, and waking others | 11 |
| the allocator | 3 |
| reading `/proc/stat` for `time.stretch` | 1.5 |

A round has 31 to 44 writes, three syncs and one share to sign. Each costs two or three times what it would with warm caches, so only fewer broadcasts or fewer rounds can halve it.
And a full machine spends what is saved on more rounds (`time.stretch`), so the cost of a call falls by less than that of a round.
