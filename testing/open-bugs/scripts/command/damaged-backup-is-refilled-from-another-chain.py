"""What is left of bug 730. A refresh overwrites a backup of another chain, if one bit keeps it from opening."""

from pathlib import Path

from lib import Net, owner, verdict

[node] = Net((1,)).with_till().nodes
owner(f"backup weekly --from {node.admin}")
owner("call till pay 500")
owner(f"backup nightly --from {node.admin}")
node.restore("weekly")

for manifest in Path("nightly").glob("state-manifest-*"):
    if data := manifest.read_bytes():
        manifest.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))
assert owner("verify nightly", check=False).code
refresh = owner(f"backup nightly --from {node.admin}", check=False)
verdict(refresh.code == 0, "a refusal, since only this backup has the payment", f"exit {refresh.code}")
