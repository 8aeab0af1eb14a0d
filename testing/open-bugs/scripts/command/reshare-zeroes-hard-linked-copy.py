"""Bug 758. `tess reshare` fills a hard-linked copy of identity.json, as `cp -al` makes, with zeros."""

import os
from pathlib import Path

from lib import Net, verdict

net = Net()
os.link(net.nodes[0].dir / "identity.json", "copy.json")
net.order("members --subnet 0")
net.level()
net.reshare(net.nodes)
copy = Path("copy.json").read_bytes()
verdict(
    b"voting" not in copy, "the copy still has the node's keys", f"{copy.count(0)} zeros in {len(copy)} bytes"
)
