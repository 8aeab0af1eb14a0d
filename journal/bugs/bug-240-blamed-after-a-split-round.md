# Bug 240: an honest maker was demoted after a round with two notarized blocks

**How it showed.** Heartbeats grew by five bytes, which shifted every simulated history. `liars_at_both_ends_cannot_have_an_honest_maker_demoted_as_a_stream_falls_idle_and_wakes` then failed.

**Cause.** A late first maker's empty block and a later maker's block with a batch met in one round. Nodes that went on from the second expected the next block at the busy pace.
The next first maker did not, and waited a rank delay for a finalization that could not come (M1). Nine nodes found that its turn had passed (B4).

**Fix (rule B4).** A turn counts only while a node knows of one notarized parent. That test was seen to fail without the fix, and passes with it, unchanged.

**Cost.** A lying maker can let its turn pass unblamed after such a round.

**Limits.** A maker whose own block lost a round that stays unfinalized also waits (M3), even if only the winner was notarized. By reading, it can still be blamed if it is first in the very next round. That costs it its turns for 8 s.
