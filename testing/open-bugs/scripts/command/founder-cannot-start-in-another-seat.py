"""Bug 766. A founder leaves seat 3, keeps its identity, and is later given seat 2. Its node never starts."""

import shutil

from lib import Net, tess, verdict

net = Net()
founder = net.change_members(seat=3, newcomer=net.newcomer("new"))
founder.stop()
shutil.rmtree(founder.dir / "data")
net.order(f"members --subnet 0 --seat 2={founder.name}/entry.toml")
net.level()
net.subnets[0][2] = founder
if refusals := [run.said for run in net.reshare(net.nodes, check=False) if run.code]:
    verdict(False, "a refusal, or a node that serves", refusals)
tess(f"govern activate {founder.name}/result.json --dir gov")
founder.start()
verdict(not founder.serves(), "the returned founder serves", founder.log())
