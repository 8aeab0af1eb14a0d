# Bug 875: a gate showed "Admit" after a scan that it never checked

**Found by** the tester of the box office. A scanner typed a refunded code while the page said "Wait". The page showed "Admit", for the code before. The unsent code stayed in the field, so the next good ticket was "Not a ticket".

**Cause.** The page had one signal and no record of scans, and dropped any scan during a check. A scanner's keys were also lost whenever the field lacked the focus, as after "Start the camera".

**Fix.** Each scan is a record with its own verdict, and is sent at once. The large signal is always the newest scan's. Those that it overtook are listed below, by the ticket's name, until their verdicts are a minute old. A code that is still being checked is not sent twice. Any typed character moves the focus to the field.

**Not chosen:** a queue that shows each verdict in turn. The signal would be green while the person just scanned holds a refunded ticket.

**Test.** "the gate's signal is about the last scan, and a scan that it overtook shows its own verdict".

**Cost.** None.
