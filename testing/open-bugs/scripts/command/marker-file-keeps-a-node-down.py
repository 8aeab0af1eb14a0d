"""Bug 715. A node's log and state are sound, but a small file beside them is lost, damaged or stray."""

import shutil

from lib import Net, verdict

FAULTS = {
    "protocol-N is lost": lambda data: next(data.glob("protocol-*")).unlink(),
    "a stray protocol-12": lambda data: (data / "protocol-12").touch(),
    "a stray stop-at-01": lambda data: (data / "stop-at-01").touch(),
    "a wrong byte in owner.json": lambda data: (it := data / "owner.json").write_bytes(
        b"z" + it.read_bytes()[1:]
    ),
}

node, down = Net().nodes[3], []
data = node.dir / "data"
node.stop()
shutil.copytree(data, "copy")
for name, fault in FAULTS.items():
    fault(data)
    node.start()
    if not node.serves():
        down.append(f"{name}: {node.log()}")
    node.stop()
    shutil.rmtree(data)
    shutil.copytree("copy", data)
verdict(down, "the node serves", down)
