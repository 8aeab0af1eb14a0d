# Bug 3600: a restore from before a family came left its names refused

**How we knew.** In [the outside check](../promise-check.md), one new member was refused again and again. A subnet had been backed up, first given a family by `tess family --subnets`, and then restored. `tess realign` had said that families create new names again.

**The cause.** The guess was that the subnet had lost the module. It had, but the refusal comes earlier. Its copy of the family was from before the list that names it, and `learn_family` leaves alone a copy in none of whose lists the subnet is.
The other homes went on passing names to it, and it answered "two subnets have other lists for the family". That is safe: no name gets a second cell. But nothing would ever have ended it, and the operator was told that all was well.

The same kind has three more cases. The family was founded after the backup, so the subnet has no copy, and its own cells cannot ask for members. Its creators have changed. Or its module has, and new members get the old one.

| Option | Verdict |
|---|---|
| `tess realign` brings the module and the whole copy | The best for users, but a change of protocol. A manager takes a module only from its tenant's keys, and `learn_family` takes only lists. It would need a proof of the module's rows from a peer, and a rule for which of two copies is later. A family that had members only on the restored subnet may also have no other copy of its module |
| Keep the suspicion until the owner has acted | One absent tenant would hold every other tenant's creations |
| Put the command in the manager's refusal | Those words are written to the cell's log, which is in the certified state. Two builds of one version would compute different roots |
| **`tess realign` compares the copies, and names the tenant, the family and the command. `tess logs` adds the command to the refusal** | Chosen. It changes nothing that a node computes |

The printed command names every creator. Without `--creator`, `tess family` takes them from the first copy with the most lists, which can be the restored one, and would then allow a former creator again everywhere.
`tess realign` still exits with 0, since the operator's part is done and running it again would not help.

**The test** is `a_subnet_that_is_restored_from_before_a_family_came_names_the_command_that_brings_it_back`, on real processes. It shows the refusal after `tess realign`, runs the printed commands, and gets the lost member back with its number.
It covers a lost list and a lost family, and a family that must not be named. A change of only the creators or the module has no test.

**What is left.**

- The first option, in the next version of the protocol.
- Copies carry no date. If a `tess family` was interrupted, peers with equally many lists can differ, and the first to answer is believed. So the owner should read the creators before running the command.
- A family that was deleted after the backup comes back on the restored subnet, and is not named.

**Since version 18** the last two are fixed, and a removed creator no longer acts. Exiting with 0 was wrong: a tester had that creator make a member straight afterwards. [The comparison](../comparing-a-restored-subnet.md) closes the one family, which holds up no other tenant, and exits with 3. Its seeded story covers creators and deleted families.
