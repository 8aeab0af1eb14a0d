# Usage and diagnosis

**Current.**

**The problem.** A reviewer ran a tenant that used nearly all of a subnet's gas. All eight "busiest" cells were its neighbour's, since they were ranked by messages, and the runbook said to throttle that neighbour (bug 370).
None of 75 series named a tenant, and no command showed what one had used. A panic behind a forward reached the client as a refusal, and since [bug 316](bugs/bug-316-a-panic-left-no-trace.md) it was in the log of one cell among thousands.

The options were weighed by reasoning. Only the chosen ones were built.

## Totals

| Option | Verdict |
|---|---|
| Counters in each node | They begin again at a restart, and skip what a snapshot covers. Parties who distrust each other would have 13 bills |
| More fields in routing's row for the tenant | Clients would have to parse a row that changes with most releases |
| **A public row for each tenant, added to once the block is closed** | Chosen. A block has summed each tenant's gas and calls for admission anyway, so a call does no more work |

Storage is billed by time, but an idle tenant's row is not rewritten: it has the level and the time, and the reader multiplies. A missing row is written by the next block, so no migration is needed.

A total for each cell would add 8 bytes to every cell's row, and `tess top` would have to read 40,000 rows twice. Instead the tenant's row has its eight hottest, fading as `1 - t / 5 s`. With that factor a steady rate comes to exactly
five seconds' worth, however far apart the blocks are. Asking nodes for their status was the other way, but gateways show nothing of single nodes, and a liar could name any cell.

## Traces

A forwarded message already carries its client's call id, at the bottom of its return stack.

| Option | Verdict |
|---|---|
| Put the id in the cell's log line | The reader must guess the cell, or read every log |
| Record every step of every call | A buy has three steps, so three more rows for each. That is about as much as it writes now |
| A flag in the call | It changes the signed format, and strangers could make a tenant pay for traces |
| Rows in order of time, which are pruned | They need an index by id, and a sweep |
| **1,024 rows for each tenant, picked by the id** | Chosen. One read finds a call, nothing is ever pruned, and a tenant's traces stay under 6 MB. The price is that a recent one can be replaced by chance |

For a whole trace, the owner names the call's id to its managers before sending it. A block reads that once for each tenant that runs anything, and a message pays for one look in a small map.
The first version read all watches and all statements in every block, which the simulator's count of an empty round's rows caught.

A call that a cell *sends* has no id, and is not followed. Giving it one would add 32 bytes to each such message in the streams.

## What it costs

A message that succeeds pays no gas for any of this. Each block writes one more row for each tenant that it charged. We did not measure the time, which lies far below the noise of a busy machine.

With [waves](waves.md), a block counts only its costliest group's gas, so a wide subnet would have billed an eighth of the work. The other groups' gas is now summed apart, for the statement alone.
