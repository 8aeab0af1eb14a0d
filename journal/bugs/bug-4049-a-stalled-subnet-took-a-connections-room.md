# Bug 4049: calls to a stalled subnet shut a client out of healthy ones

**Found by** a tester. After 260 calls to a subnet that had just stopped, every gateway refused the client's other requests for a minute.

**Cause.** A gateway gave a connection 256 places for all subnets, and an address 1,024. The TypeScript client's window of 256 calls was for all subnets too.

**Fix.** All three are now for each subnet.

**Tests.** `requests_for_a_stalled_subnet_take_no_room_for_another_from_their_connection_or_address`, and "calls that wait for one subnet take no room from those to another".

**Cost.** An address can hold its share of every subnet's room at once. Each subnet's own bound is unchanged.

**Not chosen.** Calls to a stalled subnet could have given way, as accepted ones do. That would not cover a subnet that is only slow, or other connections of the same address.
