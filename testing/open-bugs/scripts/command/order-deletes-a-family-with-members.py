"""Bug 1046. An order deletes a family on its creator's subnet, though it has a member on another."""

from lib import Net, owner, until, verdict

Net((1, 1)).with_till()
owner("family till.wasm --name lot --creator till --subnets 1")
assert until(lambda: owner("call till open_lot", check=False).json.get("value") is True)
if owner("govern propose delete --family lot", check=False).code == 0:
    owner("govern sign order.json")
    owner("govern submit order.json", check=False)
is_found = owner("call till open_lot", check=False).json.get("value")
verdict(is_found is not True, "the creator still finds the member", is_found)
