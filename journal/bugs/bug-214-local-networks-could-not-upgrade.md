# Bug 214: `tess up` refused the folder of an older `tess up`

**How it showed.** After installing a new release, `tess up` failed, and pointed to `stop_at`. But `tess up` writes each `node.toml` anew, so
nobody could set that.

**Cause.** A node takes over only a folder whose checkpoint is of the last certified block. After a Ctrl-C the calls of the last seconds are
in the logs alone, and a network that ran for a few seconds has no checkpoint at all.

| Option | |
|---|---|
| Discard the logs | It loses saved calls: five or six in each recorded folder. |
| Take the old program's path, and run it to a stop | Exact, but installing a release usually replaces the old one. |
| Send the logged calls again as a client | Each runs once, but with another time, height and randomness, so replies that the user saw become false. |
| **Execute the logged blocks offline, and certify the result** | It needs only the new program. A local folder has every node's log and every share of the key. |

**Fix.** `Folder::upgrade` joins the nodes' logs, and executes the blocks after the newest checkpoint under today's rules. It goes up to the highest
notarized block, since a finalization need not have reached a disk. One empty block follows, so that no height gets two certificates.
The new data folders are written aside, and one rename commits them for all subnets. The old ones are kept.

**The limit.** This is the replay under other rules that [nodes refuse](../versions.md), and it cannot be checked against the old root, because private rows differ.
So it refuses any block whose result may rest on a price, a quota or a check of the manager: one that leaves work for want of gas, or in which the platform fails or
turns away a call. Before version 6 it also refuses messages between subnets, since today's slices bear stamps that the receiver's log lacks.
A minute of the old `tess up` without calls then moves those blocks into a checkpoint.

Our first recordings missed the commonest last act of a developer, a deploy. Version 10 refuses upgrades between modules of older SDKs, so it refused such folders too.
In a block of an older version the manager now compares no types, as that version did not. An `upgrade_from` that runs a handler is still refused, since version 9 may have refused it.

Two differences would pass unseen: a release that orders the messages of different cells within one block in another way, and a call that the *old* release
delayed or failed for gas. They concern only the last seconds of a network for development, and we judged that better than refusing every folder.

**Tests.** `old_data::local::` resumes folders of versions 1, 3, 5 and 9. Their last blocks hold a timer, a draw, a forward and an upgrade, and every row and outcome comes out as the old nodes served
it. Others kill the upgrade as it writes, cut it off between two renames, and see that a refused folder is unchanged.
