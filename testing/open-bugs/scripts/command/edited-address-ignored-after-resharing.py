"""Bug 769. After a resharing, a node ignores new addresses that are written into every network file."""

import re
from pathlib import Path

from lib import Net, start, verdict

net = Net()
net.change_members()
for node in net.nodes:
    node.stop()
mover = net.nodes[0]
peer, api = mover.peer, mover.api
mover.new_ports()
for file in Path().glob("*/network.json"):
    file.write_text(file.read_text().replace(peer, mover.peer).replace(api, mover.api))
start(net.nodes)
listens = re.findall(r"peer=(\S+) api=(\S+)", mover.log())[-1]
verdict(listens != (mover.peer, mover.api), f"it listens at {mover.peer} and {mover.api}", listens)
