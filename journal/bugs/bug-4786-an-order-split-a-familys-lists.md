# Bug 4786: an order split a family's lists after an interrupted `tess family`

**Found by** judging what was left of [bug 4055](bug-4055-two-changes-froze-a-family.md), and then by a test.

**How it showed.** That page speaks of a race. None is needed: an order is proposed, a `tess family` with other subnets is interrupted after its first call, and the order is submitted at any later time. One subnet refuses it and the others take it. Every later `tess family` refuses.

**Cause.** `tess govern submit` did not look at the copies.

**Fix.** Before any subnet has the order, it reads them all. It refuses if the order would add a list somewhere while a copy has a different one. The order keeps its number. An order that every subnet will refuse is still sent, as before.

**Test.** `an_order_gives_a_family_no_list_while_another_is_on_its_way`.

**Cost.** An order that adds a list needs every subnet to answer, as `tess family` does.

**What is left.** A run that begins between that check and the order's calls. The nonces that keep two runs apart are the delegate's, and any signer may submit an order. A fix needs a row by which one subnet reserves the next list.
`an_order_that_races_with_the_delegate_leaves_a_family_with_one_history` is expected to fail.
