# Bug 380: a newcomer to an added subnet could not start

**How it showed.** An independent tester followed "Adding a subnet" and then "Replacing members". The resharing and the activation succeeded, and the newcomer then exited at every start. A second such replacement would have stopped a subnet of four.

**Cause.** The network file never has an added subnet. Its founders keep it in their key folders, but `tess reshare` did not do that for a newcomer. Each procedure had been tested only by itself.

**Fix.** `tess reshare` keeps every added subnet that it has read, before the ceremony.

**Test.** `a_newcomer_takes_a_seat_of_an_added_subnet`.
