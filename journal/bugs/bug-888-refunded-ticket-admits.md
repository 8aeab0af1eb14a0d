# Bug 888: a ticket that the organiser refunded admitted again

**Found by** the tester of the box office.

**How it showed.** The provider would not refund a disputed charge, and the ticket then opened the gate.

**Cause.** A rejected refund always gave the ticket back, whoever had begun it.

**Fix.** The organiser's `refund` puts the ticket in the map `voided`, which the gate and the buyer's page both read. A buyer whose own return is rejected still keeps the ticket.

**Test.** `a_ticket_that_the_organiser_refunded_stays_out_though_the_provider_refuses`, and a page in Chromium.

**Cost, and what else was considered.** One row for each such ticket. Two more states of a refund would have changed every reader of orders. Voiding after any rejection would leave a buyer with neither money nor ticket. A refund that release 13 began does not say whose it was, so the organiser must refund that ticket again.
