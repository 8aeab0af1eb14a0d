"""Bug 1032. Four small departures from login.md, bridge.md and api.md."""

import re

from lib import Bridge, Net, owner, tess, until, verdict

faults = []


def check(what, allowed, got):
    if got not in allowed:
        faults.append(f"{what}: {got}")


Net((1,)).with_till()
clear = """'{"person": "ann", "value": "ann@example.org"}'"""
check(
    "`--init` with a sealed field in the clear",
    [0],
    owner(f"deploy till.wasm --name other --init {clear}", check=False).code,
)
check("Some(None) for a sealed field", [0], owner("""call till patch '{"Some": null}'""", check=False).code)
check(
    "a read of a key too long to exist",
    [200, 400, 404, 413],
    Bridge().ask("/read/till/words/" + "x" * 400)[0],
)

tess("suspend 1 --dir gov")
# The owner's folder has yet to see the height of the suspension.
name = until(lambda: re.search(r"tess resend (\w+)", owner("call till pay 1", check=False).said))[1]
tess("resume 1 --dir gov")
code = owner(f"resend {name} --pass abc", check=False).code
assert until(lambda: owner(f"resend {name}", check=False).code == 0)
check("`tess resend` with a mistyped pass, of a call that then runs", [0, 2, 4], code)
verdict(faults, "none of the four", faults)
