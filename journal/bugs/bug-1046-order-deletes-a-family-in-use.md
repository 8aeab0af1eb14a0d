# Bug 1046: an order deleted a family that had members

The tester of moves found it on real processes.

**How it showed.** A family had a member on subnet 1, and its creator on subnet 0. An order to delete the family failed on subnet 1 and was carried out on subnet 0, so the creator could no longer reach the member.

**Cause.** A manager sees only its own subnet's members. `tess delete` looks on every subnet first, and the way of an order did not.

**Fix.** `tess govern submit` makes the same check, with the same code, before any subnet is sent the order. The order keeps its number, and can be submitted once the members are gone. If a subnet has taken it already,
the others are sent it regardless, since their chains of orders must not part.

| Considered | Why not |
|---|---|
| Check when the order is proposed, as the tester suggested | Signatures can take days, and members can be created meanwhile |
| Have managers ask each other | An order's outcome is recorded in the block that takes it. This would need a commit in two phases across subnets |

**Test.** `a_stranger_opens_a_lot_and_calls_it_by_name` now signs such an order before there are members, and submits it with and without them. It replaces the script of `bug_1046`.

**Cost.** Such an order needs every subnet to answer, as `tess delete --family` does.

**What is left.** As with `tess delete`, a first member that is created between the check and the calls leaves the family on its own subnet only. No cell is lost, and `tess family` sets the family again. Other clients must make the check themselves.
`no_subnet_deletes_a_family_that_has_a_member_on_another` is expected to fail.
