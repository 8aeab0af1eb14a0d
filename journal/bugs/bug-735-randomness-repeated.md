# Bug 735: randomness repeated after a restore

**How it showed.** The tester of the operator's tools read a cell's draws, restored the subnet from an earlier backup, and saw a lottery get the same bytes.

**Cause.** A draw was a signature on the height alone, and a restored subnet comes to its heights again.

**Fix.** A draw also signs the hash of that height's block. The state keeps the hash beside the wanted height, and takes no draw of another, so a maker cannot bring one from the lost chain. Blocks of two chains differ even if the clocks were set back, since each names its maker's [incarnation](../incarnations.md).

**Tests.** The simulator's `randomness_does_not_repeat_after_a_restore`, which was expected to fail, and a new line in `randomness_comes_in_order_and_only_from_a_draw_that_was_made_after_the_asking`.

**Cost.** 32 bytes in a draw, and one more row while it is wanted.

**Considered.** Mixing the hash into the bytes, and signing only the height, needs no new format. But a maker that knows the lost chain's signatures could then try blocks until it liked the result.

**What repeats, on purpose.** A request that was already waiting in the backup gets the same bytes again. They were unknown when it was made, and new ones would give whoever can bring about a restore a second throw.
`a_restore_is_no_second_throw_for_randomness_that_the_backup_was_waiting_for` holds that. The beacon repeats too, so the order of makers is known in advance for the lost heights, until the shares are renewed. SECURITY.md states both.
