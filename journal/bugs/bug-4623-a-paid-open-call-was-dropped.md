# Bug 4623: a paid call that was open at a restore was dropped

**Found by** a tester. An order had been charged and was pending when its subnet was lost. The bridge started before the cell had been deployed again, or while the tenant was suspended. The call ended as 502, and its bytes were deleted, so the order could come back only by a second charge.

**Cause.** Only calls with a verdict were kept.

**Fix.** Each open call now has a block that its subnet had before it was signed. If it ends without a verdict, and the subnet has been restored since that block, it is kept as a lost call. The block is the one that the bridge notes every 30 s anyway.

| Other option | Why not |
|---|---|
| Keep a call that is turned away for an unknown cell | Our first form. It missed the suspension |
| Keep every call that is turned away | An ordinary suspension would leave each cell held |
| Go by the block that accepted the call | The bridge may have stopped before it saw that |
| Keep all open calls when a restore is noticed | Calls that are signed just afterwards would hold their own cell |

**Test.** `an_open_order_is_kept_if_the_restored_subnet_turns_it_away`, and the two `an_open_call_does_not_run_in_a_cell…` for a missing cell.

**Cost.** 17 bytes in an open call, and one read when a call ends so after over a second. A call that is signed within 30 s after a restore, and turned away, is kept too. So is one whose subnet cannot be read just then.
