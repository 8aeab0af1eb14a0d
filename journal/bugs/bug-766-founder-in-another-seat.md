# Bug 766: a founder that returned to another seat never started

**Found by** the tester of epochs. The resharing and the activation succeeded, and the node then exited: "its keys are not those of node 0.2 in the network file".

**Cause.** `tess reshare` gave the identity its new number, and kept the founding shares. A start checks the oldest set of shares against the founding file.

**Fix.** A share is a point of a polynomial at one seat, and is useless in any other. So a new number erases every share that the node holds. None of them is of the present epoch, since an order cannot give a present member's keys another seat.

**Tests.** `a_founder_that_gets_another_seat_keeps_no_share_of_its_first`. A second reader noted that it never starts the node, so `leavers_erase_their_shares_but_can_still_be_started_and_can_return` does. **Cost.** None.
