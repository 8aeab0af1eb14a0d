# Bug 1262: a governor behind gateways could not activate a roster, and was given false reasons

**Found by** the tester of the fixes for networks that change.

**How it showed.** `activate` said that no member had finished the resharing, and `submit` of an addition said that subnet 0 ran another version.

**Cause.** The checks of bugs 756 and 764 always dialled nodes, and took silence for an answer.

**Fix.** They go through gateways if the session does. A gateway used to pass on the status of one of its few nearest replicas. It now picks among all, and the client asks until it has heard each member, for up to 5 s. If too few are heard, the error says that. Skipping the checks would have brought bug 756 back, and naming the member in the request would have changed `/v1`.

**Test.** `a_governor_who_reaches_only_a_gateway_activates_a_roster`.

**Cost.** Statuses are unsigned, so these checks then rest on the gateways' word. Whoever submits an addition must still reach the new subnet's nodes, which no gateway knows before the order. The order cannot be undone, so that check stays.

## Adding a subnet through gateways

A founding's sign-offs now cover the protocol version, so the order itself shows with which release each new member held the ceremony. Through gateways, `submit` checks that in place of the new nodes' statuses, and has the subnet join once the gateways serve it.
We weighed having a gateway dial the addresses in an order that no subnet has taken. Anyone could then make it dial anywhere.

**Test.** `a_governor_who_reaches_only_a_gateway_adds_a_subnet_unless_another_version_founded_it`.

**Cost.** Through gateways, nothing shows before the order that the new nodes run, or that they run their ceremony's release. If they are down, `submit` fails after the old subnets have taken the order, and must be run again.
