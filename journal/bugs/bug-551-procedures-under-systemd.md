# Bugs 551 and 552: two procedures failed on nodes that were installed as the guide says

**How they showed.** We followed the operators' guide on real processes, with nodes that ran as another user, could not write to their settings' folder, and had `keys` set as for systemd. The tests and drills have none of that.
The network was founded by version 11 and moved to 12 by an order. Founding, governors, that upgrade, a replacement, a backup and a restore worked.

**551.** No node of an added subnet could start: "its keys are not those of node 1.1 in the network file". The ceremony comes before the settings, so it had left the subnet's public keys in the default key folder.
`tess found` now copies them to the node's own.

**552.** No founder erased its first shares, since those are in `identity.json`. Each logged an error and raised an alert, but by default nine old shares stayed on disks for ever.
`tess reshare`, which the operator runs, now moves them into the key folder. Doing that at the founding would not have helped networks that exist. A Kubernetes secret must still be edited by hand.

The same walk then found [bug 553](bug-553-execution-saw-added-subnets.md).

**Tests.** `a_newcomer_takes_a_seat_of_an_added_subnet` and `a_resharing_moves_the_founding_shares_to_the_key_folder`.
