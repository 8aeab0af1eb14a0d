# Bug 887: a lost seat left the basket silently

**Found by** the tester of the box office. Someone took one of a buyer's two seats a second before she paid. She bought the other alone.

**Cause.** The page dropped taken seats without a word. It also dropped the first seat when one too many was chosen.

**Fix.** A lost seat is a change of the basket, as in [bug 886](bug-886-silent-price-rise.md). One seat too many is refused with a message.

**Test.** "a basket whose seat is taken or whose price rises cannot be paid until the buyer has been told".

**Cost.** None.
