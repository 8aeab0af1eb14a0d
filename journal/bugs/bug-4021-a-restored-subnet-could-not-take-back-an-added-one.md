# Bug 4021: a restored subnet could not take back an added one, except from a folder that knew it

**Fixed.** Found by a tester of the operator's tools.

**The cause.** `tess govern submit` knew a repeat only from its folder's notes. Otherwise it saw that the new subnet had governors, and advised a new ceremony, which would have given up that subnet's data. `tess realign` then took the restored subnet for a lone one.

**The fix.** `submit` asks the new subnet, under the key that the order names, whether its chain of orders goes on from this very order. `tess network-file` now always lists an added subnet's addresses, and `realign` fails if the file has a subnet that no state lists.

**What no rule can see.** A backup from before the first added subnet, with the founding network file and a new folder, holds no trace of that subnet.

**The test.** `a_folder_that_never_knew_an_added_subnet_gives_it_back_to_a_restored_one`.

**The cost.** A network file is a line longer for each node of an added subnet.
