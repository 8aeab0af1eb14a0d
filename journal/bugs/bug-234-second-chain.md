# Bug 234: nodes without their folders founded a second chain

**How it showed.** A tester started three of four nodes without their data folders, as when a volume is not mounted, while the fourth was down. The three certified a new, empty chain and served it. Once that
was the higher one, every intact disk adopted it ([bug 235](bug-235-another-chain-adopted.md)). All data was gone in three runs of three, though no disk had been lost.

**Cause.** An empty folder meant height 0, and a quorum of such nodes gave each other the reports of rule S6.

## Who may found

| Option | Why not |
|---|---|
| A flag or a setting, like etcd's `initial-cluster-state` | It stays in the unit file or the manifest |
| A note beside the identity that the node has run | It is absent by default, cannot be written under systemd, and is lost with a pod |
| Only a date in the network file | A volume is most likely to be missing in the first days |
| A command that marks any empty folder | An init container would run it at every start |
| A permit beside the identity, which its use removes (rule `start.founding`) | |

Only the last was built. The folder is marked first and the permit removed second, both before the replica opens, so a crash between them only repeats the step. If the permit cannot be removed, the mark is taken back.
It expires in a week, because operators are told to keep a copy of the identity, and will copy the whole folder. Old networks have no permit and need none: their folders hold a checkpoint or a log.

## Who may join

| An empty node takes part once it has | Why not |
|---|---|
| a certified state | If f nodes are wiped before the first block and f are down, there never is one |
| any block or state from a peer | Three empty nodes would go on from the one that lags, and lose the calls that it missed |
| reports from n - f - 1 nodes that are not empty | With f down, two wiped nodes would wait for each other |
| reached the rounds of f + 1 peers that are not waiting themselves (rule `start.joining`) | |

Until then it only withholds its own report, so no rule of the signer has changed. The empty file `joining` carries that over restarts, since the node may have fetched an old state meanwhile.

**Cost.** If n - f disks are really lost, the subnet no longer goes on from the rest by itself. No node can know whether those have the last calls, so an operator decides, by restoring from one.

**What is left.** Permits that are put back within their week, on over f nodes with empty folders, can still found again.

**Tests.** The simulator's `founding`, of which three fail without the rule. The other two wipe f nodes at 30 moments of a network's first two seconds, and cut the power at each write. `empty_folders` has the permit, on real processes.
