# Checkpoints and cold state

**Partly replaced:** the layout and its cleaning are now [pages and twigs](pages-and-twigs.md), and the clock that evicts is now [two queues](eviction.md).

A checkpoint must not show in p99, must survive a power cut at any moment, and must let 25 GB live in a small memory,
on a disk whose use levels off. Figures are from the `figures` example (`checkpoints`, `cold`), one run each, on a
32-core Xeon VM shared with other builds. The alternatives below were reasoned about, not built.

## In parts

One thread owns the trie and takes no locks. Encoding ten seconds' changes takes it 170 to 210 ms, which is far too long
for one pause. Letting the writer read the arena would put atomics or `unsafe` on every read and write. So the owner
encodes 1 MiB at a time and the writer writes and syncs each part: **a median of 1.0 to 1.3 ms a part, and 5.6 at
worst** in some 1,800. That also bounds the buffer, and lets the disk set the pace. When unsaved nodes fill half the
memory budget the parts are eight times larger, and one took 18 ms.

Nodes are appended to segments, children first, and branches in [runs](bugs/bug-79-one-message-waits-for-the-disk.md). The last part writes a manifest, to each of two files in turn, and only
then removes segments. A leaf's checksum is its hash; a branch adds a CRC, since no hash covers its children's places.

## Cleaning

A parent names its children by place, so moving a node rewrites its ancestors. The checkpoint's own walk does that.

- *Oldest segment first* copies the ballast, which is most of a real state, again and again.
- *Generations* leave it alone, but disk use saws up and down, and now and then one checkpoint rewrites everything.
- **Emptiest first** needs to know what is live where. Each place carries the set of segments under it (one bit each, so
  at most 63 segments, which grow with the state), and the walk enters only subtrees that touch a victim.

Counting live bytes as nodes die goes wrong when a cold subtree dies unread, and the error would stay. Instead the writer
samples 1,024 evenly spaced bytes of the saved trie. Nothing is stored, and a bad estimate cannot lose data: a segment
goes only when the root's set says that nothing is left in it. Garbage was allowed half the size of the live data, and [now nearly all of it](write-amplification.md).

With 294 MB live and 280,000 scattered writes between checkpoints, disk use after each was 415, 567, 562, 567, 555, 576,
555, 575, 561, 572 and 555 MB.

**The cost is bytes written.** In that run a checkpoint wrote about 160 MB, because a 125-byte write dirties a whole
bucket, and ten seconds of them reach half of all buckets. It can never exceed the state that is in use plus cleaning,
so the remedy is a longer interval, paid for with a longer replay of the log.

## Eviction

A clock's hand evicts saved leaves, and then branches whose children are both cold, so whole subtrees leave memory and
opening a state reads one node. A branch stays while another version holds one of its children; otherwise reading it
back would make a second node for one record, and cleaning would move only one of them.

With 4 GB of 1,000-byte rows, a budget of 256 MiB and keys drawn evenly: laying it out took 27 s, opening it 14 ms, and
the process peaked at 355 MB. A get took 10 to 13 µs and a write 4 to 8, **from the page cache**. A cold get is up to one read
for each cold level, so a disk that has to seek will be slower by that many seeks. 25 GB has not been run.

Damage is found when a node is read, and the only remedy is to start over and fetch everything. Keeping the nodes that
still check would be kinder to a large state.

## Can the tests fail?

We removed, in turn, the sync of a part, the rule about shared children, and the wait before closing a removed segment
that an old version still reads. The power-cut test caught each. A fourth change, keeping the last path across an
eviction, got through, and now has a test of its own.

## Writing in a lull

Checkpoints come every 30 s. A profile of 104 nodes on one machine showed the disk taking 600 to 700 MB/s in the first seconds of
a sale: the nodes were still to write the world that had just been laid out, and had sat idle in between. A node now writes a
checkpoint as soon as a block has no messages and 16 MiB has changed. The driver waits for that before it starts the clock, as it
always meant to; the sale's own checkpoints fall within the run as before. [Later](growth.md), a lull became half a second, and
a node came to pass some of its turns.
