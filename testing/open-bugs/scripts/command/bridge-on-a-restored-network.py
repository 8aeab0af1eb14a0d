"""Bug 837. After its subnet is restored from a backup, a bridge answers 200 for a payment that is gone."""

from lib import Bridge, Net, owner, until, verdict

[node] = Net((1,)).with_till().nodes
owner("deploy till.wasm --name clock --init null")
bridge = Bridge()
assert bridge.ask("/call/till/pay", "[500]", "ann")[0] == 200
owner(f"backup backup --from {node.admin}")
status, lost = bridge.ask("/call/till/pay", "[700]", "bob")
assert status == 200, lost
bridge.stop()

node.restore("backup")
assert until(lambda: owner("call clock pay 0").json["height"] > lost["height"] + 40, 600)

status, again = Bridge().ask("/call/till/pay", "[700]", "bob")
paid = int(owner("call till pay 0").json["value"])
verdict(
    status == 200 and paid == 500,
    "no 200 for a payment that the till lacks",
    f"{status} with a sum of {again.get('value')}, and the till has {paid}",
)
