# Bug 3580: admission took ordinary waits for a queue

**Found by** counting, at each seal, why calls were left behind. No answer was wrong. [The window](../one-window.md) keeps in flight what a node's rate clears in the time that a call should take, so a time that is too short lowers the rate, and that lowers the window.

| Where | What it had not allowed for | Seen as | Fix |
|---|---|---|---|
| [One show](../one-show.md#the-window-against-no-window) | A batch of over 64 KiB is named a round later, once a quorum has acknowledged it | The window cut four seals in five short, while the nine nodes that served ran cells for half to two thirds of the time | That round is part of the usual time |
| the same | An author could seal its part of a 2 MiB block, though blocks had 3 MiB | That cut up to a quarter of a quick node's seals short | The part follows the block's size |
| [World, as four sites fail](../waits-still-missed.md#world-with-four-sites-down) | The calls that may always be in flight were a fixed number, which is under half a second of a near node's calls there | Two failed rounds closed the window, with no batch waiting behind another | The number grows with the round trip |

**Tests.** `the_round_in_which_large_batches_are_acknowledged_is_not_taken_for_a_queue`, `nine_of_thirteen_authors_can_fill_a_block_of_either_size` and `failed_rounds_over_long_distances_hold_back_no_calls`.
