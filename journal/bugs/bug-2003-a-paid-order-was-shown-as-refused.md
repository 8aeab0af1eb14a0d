# Bug 2003: a paid order was shown as refused

**Found by** the tester of the clients.

**How it showed.** The signal was lost for 110 s just after Pay. The page then showed the ticket, the client's "it may have run" in red, and the basket with Pay again.

**Cause.** A verdict is kept for 90 s, and the page took every error for a refusal. By reading, a call that had been accepted before such a gap was waited for without end.

**Fix.** When no verdict can be found, the buyer's code reads the cell, for each of its calls that changes anything. An order is done if the one with its number has its section, price, seats and codes. Otherwise the page says, in a state of its own,
that no answer can be found. It does not say "not placed", since the call may still wait in the inbox. An accepted call ends in the same way.

**Test.** "an order whose verdict has expired is told from the cell". It runs the order on real nodes, and hides the verdict in place of waiting 90 s.

**Cost.** Two reads in that case.
