# Bug 895: a refused order showed nothing after a reload

**Found by** the tester of the box office. The buyer reloaded at "Placing your order…". Her seat had gone, and the page said nothing.

**Cause.** The page resumed its stored calls and threw their outcomes away.

**Fix.** It shows them as it does new ones, and takes no other request meanwhile.

**Test.** "an order that is refused after a reload says why".

**Cost.** None.
