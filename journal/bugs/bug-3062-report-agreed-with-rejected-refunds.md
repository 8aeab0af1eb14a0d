# Bug 3062: the report said that all agreed when every refund was rejected

**Found by** a tester of the pages.

**How it showed.** After a cancellation whose refunds were all rejected, `gatehouse report` said "The provider agrees on every payment" and exited with 0. The pages still promised entry, and the gate said "Ready".

**Cause.** The report only compared what had moved. Money that should have moved and had not was no difference.

**Fix.** It counts rejected refunds, payments in doubt, a cancelled event's refunds that are open or not begun, and any payment that gets no verdict in 10 s. It says what to do about each, and exits with 4.
The last kind covers a provider that turns refunds away with 400 or 401, which leaves them open. Failing on every open payment was rejected, since a sale always has some. The cell keeps no time for a refund, so the report waits.
The buyer's page, the gate, the CSV and `deploy` now say that the event is cancelled.

**Test.** "the report fails until every refund is paid, and no page promises entry".

**Cost.** A report takes up to 10 s longer while payments are open.
