# The write-ahead log

**Current.**

A vote is synced before it is sent, so a sync is on the path of every round, and 104 nodes may share one disk.

## Append, or write into a file that exists?

An earlier prototype found a sync into a file written beforehand much cheaper among 104 writers (2.8 ms against 4.6), so
we expected to pre-write or recycle segments. We measured again at our own pace with a throwaway script: 104 processes,
each writing and calling `fdatasync` 15 times a second for 3 s, on ext4, on a 32-core Xeon VM shared with other builds.

| 130 KB a sync, two runs | p50 ms | p99 ms | CPU µs a sync |
|---|---|---|---|
| append | 1.4, 1.6 | 8.9, 9.2 | 436, 538 |
| write zeros 1 MiB ahead | 0.7, 2.1 | 37, 55 | 656, 821 |
| overwrite an old file | 0.7, 1.1 | 7.7, 8.5 | 286, 304 |

With 4 KB a sync (one run), the p99s were 9.2, 22 and 6.7 ms.

Zeroing ahead doubles the bytes written, and has much the worst tail. Recycling wins, by about 1 ms of p99 in a budget of 500,
and 0.3% of a core for each node. It would need spare segments on every node, a header rewritten safely in place, and a
way to tell old frames from new ones. We append. An idle node's log is then as small as its records. These runs were
short; a disk that is saturated for minutes may rank the options differently.

## A torn tail, or damage?

A torn tail is harmless, since nothing was promised. Damage may have taken a vote that peers hold. "A bad record with a good one
after it is damage" is wrong: the sectors of one write can land in any order. Two designs were considered, and one built:

- Each record names the offset that was synced before it. This cannot see damage to the last write, which holds the newest vote.
- After each sync, write a 33-byte **seal**, and do not wait for it. A gap before a seal is damage; a gap after the last seal
  is a tear. It costs one small write more for each sync. We chose this.

One case is left: the last synced write rots, *and* a power cut takes its seal. That looks like a tear. Nor can a log know that
whole segments, or the end of the last one, have gone. All of these are an old disk, which the protocol has to survive anyway.

## Reading past damage

Frames start with a marker, so that reading can resume after a bad one. But clients choose most of what is logged: a call could
hold well-formed frames, such as a forged vote and a seal, that would be believed if the frame around them lost its start. A secret salt needs
randomness, and a safe place of its own. Instead, a body that contains the marker is masked with a stream derived from its
own checksum. Other bodies pay only for the search.
