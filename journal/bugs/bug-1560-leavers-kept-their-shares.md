# Bug 1560: a leaver kept its shares

**Found by** the reviewer of the project's own pages, as part of a wider limit: n - f shares of any past epoch can certify anything for ever.

**Cause.** Shares were erased once a node was repaired in the new epoch, which a leaver never is. The manual asked its operator to delete the files, and `rm` overwrites nothing.

**Fix.** A node also erases them once it has durably entered an epoch that does not list its voting key. By then the old epoch's last block is certified, and no later start can be in that epoch, so nothing needs them.
A newcomer's shares are for a later epoch, and stay. A leaver must still start, to show clients the newcomers. So it first saves a share of no subnet's key ([bug 1703](bug-1703-a-leaver-forgot-its-addresses.md)).
Making the shares optional in every part of the replica would have said the same with far more change. The manual now names a Kubernetes secret among the copies to replace.

**What no fix can do.** Clients know a subnet by one lasting key. Any n - f shares of one epoch give its secret by interpolation, and a signature by that secret is the same bytes whichever shares made it. So no verifier can tell them apart.
A new key for each epoch, signed by the last, would protect only clients that have already learned of it. One that starts from the founding file would still take a forged succession from the old shares.
That is the long-range attack of every system with changing members, and the only known cure is a recent trusted file. It would also change every verifier of `/v1`. So the assumption stays: fewer than n - f shares of any one epoch ever leak.
What the product can do is leave no share behind by default, and a leaver that runs no longer does. One that is dead at the handover still does.

**Test.** `leavers_erase_their_shares_but_can_still_be_started_and_can_return`. **Cost.** A leaver that may not write to its identity's folder raises `OldSharesKept` until it is stopped.

**The assumption** is in SECURITY.md, and `copies_of_a_quorum_of_a_past_epochs_shares_can_still_certify` shows why it is needed. After a real resharing, three old shares sign a made-up header, and a client with the founding file accepts it.

**An independent reading.** The argument holds. Whatever the members of an old epoch could show to a client with the founding file, copies of their secrets can show too.
Forward-secure keys protect only the time before a copy was made. Asking the subnet for the time does not help, since the copies can sign the answer. Nor does a countersignature by another subnet,
unless that one's old shares are assumed not to leak, which is the same assumption.
