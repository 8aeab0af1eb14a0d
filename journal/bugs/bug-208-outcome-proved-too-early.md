# Bug 208: a node that was short of memory never told waiting clients their verdicts

**How it showed.** A tester of the core found it, on real processes with memory budgets of 1 and 16 MiB. A node was cut off with calls waiting at it, and replayed on its return. 93 and 10 calls then got no verdict, rejection or close on their sockets
for over 120 s. Nothing was lost, and a client that sent its call again was answered.

**Cause.** While memory is short, a state can be freed before its certificate comes (rule H7). Proofs then fell back to an older certified state, and truly showed the outcome absent there. The wait was forgotten.
Reads could be answered from that older state too, as if it were as fresh as the newer certificate. That was not seen.

**Fix.** An outcome is proved only at its own height or later. Otherwise its connection is closed, with the reason that says to send the call again. Reads are refused until the newest certificate's state is held.

**Test.** `an_older_state_does_not_stand_in_for_one_that_was_freed_before_its_certificate_came`.

**Cost.** Such a node closes some connections, a gateway's included, and refuses some reads while it catches up.

**Independent attack.** In the first cases no call went without a word. The check, which never sends a call twice, then counted 13 accepted calls with no later verdict, all on sockets that had been closed with that reason. With resending, both runs pass.
