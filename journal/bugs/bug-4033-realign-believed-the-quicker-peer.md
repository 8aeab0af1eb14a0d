# Bug 4033: with two restored subnets, `tess realign` believed whichever peer answered first

**Fixed.** Found by a tester, from a lead.

**The cause.** Of copies with equally many lists, only the first to arrive was compared. That could be the other restored subnet's.

**The fix.** [the comparison](../comparing-a-restored-subnet.md) is with every peer, and any difference closes. Copies have no date, so it does not choose between them.

**The test.** The seeded story in `comparing.rs` restores two subnets of three at once.

**The cost.** A subnet that is right is closed too while a peer is wrong, until a later run.
