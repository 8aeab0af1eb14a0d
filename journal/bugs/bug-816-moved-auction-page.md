# Bug 816: after a move, the auction page showed "No bids yet" for a lot with a bid

**Found by.** The tester of moves and the bridge, on real processes.

**How it showed.** The listing held height 403, and the new network was at 35.

**Cause.** The page made a stored height the floor of its reads, and showed a lot that it had not read as one without bids.

**Fix.** The page reads again while it does not find a listed lot, and says "Loading…" until it has. The manual no longer lets a stored height be given to `see`.

**Test.** "the guide builds an auction house whose page sells, bids and signs in" now moves the house. Its earlier steps are unchanged.

**Cost.** A new lot on another subnet may show half a second later.

**Rejected.** Storing the network beside the height needs a conversion, and a cell does not know its network.
