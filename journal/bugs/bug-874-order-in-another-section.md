# Bug 874: an order landed in another section

**Found by** the tester of the box office. The organiser swapped two sections of one price while a buyer had a seat of the first in her basket. She paid, and got the second.

**Cause.** An order named its section by position, and the cell compared only the price. A new `seats_per_row` moved a chosen seat in the same way.

**Fix.** A section has an id that never passes to another name or other seating. `amend` keeps the id of each section that is the same, gives a new one to any other, and stores the file's order in `listing`. An order for an id that has gone is refused as `SectionChanged`. A deployed event's ids are its positions. The parameter has a new name, so a page from before the upgrade, which would send a position, fails instead.

**Not chosen:** sending the whole section with each order. That is as safe, but refuses an order that a mere reordering need not disturb.

**Test.** `an_order_gets_the_section_that_its_buyer_saw_or_none_whatever_the_organiser_changes`.

**Cost.** An event can have 65,535 sections over its life. Pages that are open during the upgrade must be reloaded before they can order.
