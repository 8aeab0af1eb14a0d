# Bug 886: a price rise in an open basket got no notice

**Found by** the tester of the box office. The button went from £89.50 to £189.50, and a press just then was charged the new price.

**Cause.** The basket held only a position, and Pay took the newest price.

**Fix.** The basket keeps the section as the buyer saw it. Each difference is named, and Pay is dead until the buyer has agreed.

**Test.** "a basket whose seat is taken or whose price rises cannot be paid until the buyer has been told".

**Cost.** None.
