"""Bug 765. An added subnet's ceremony is held twice, and the key folders keep the first one's public keys.

In between everyone deletes identity.json, which is all that `tess` asks.
"""

from pathlib import Path

from lib import Net, ceremony, tess, together, until, verdict

net = Net((1,))
nodes = [net.newcomer(f"n1-{i}", subnet=1) for i in range(4)]
Path("roster.toml").write_text("".join(node.entry for node in nodes))
ceremony(nodes, "--add-subnet")
for node in nodes:
    (node.dir / "identity.json").unlink()
again = ceremony(nodes, "--add-subnet", check=False)
if all(run.code for run in again):
    verdict(False, "a refusal, or a subnet that runs", again[0].said)
together((f"found --config {node.config}" for node in nodes), check=False)
for node in nodes:
    node.start()
until(lambda: all(node.get("/readyz")[0] == 200 for node in nodes), 15)
submit = tess(f"govern submit {net.signed('subnet n1-0/subnet.json')} --timeout 5 --dir gov", check=False)
verdict(submit.code, "the subnet is added", f"{submit.said}\n{nodes[0].log()}")
