"""Bug 759. At each mount, Kubernetes opens a volume's files to the pod's `fsGroup`.

This does the same to a key folder after a resharing, and the node then does not start.
"""

import os
import re
from pathlib import Path

from lib import Net, tess, verdict

net = Net()
os.mkdir("k8s")
Path("k8s/network.json").write_text(
    re.sub(r"127.0.0.1:(\d+)", r"n\1.invalid:\1", Path("network.json").read_text())
)
manifest = tess("manifests --image tess --dir k8s --timeout 3").out
if "fsGroup:" not in manifest or "OnRootMismatch" in manifest or "chmod" in manifest:
    verdict(False, "the manifest keeps the key folder private", "it does")
net.change_members()
node = net.nodes[0]
node.stop()
for path in [*node.dir.glob("keys/*"), *node.dir.glob("data/*.*")]:
    path.chmod(path.stat().st_mode | 0o660)
node.start()
verdict(not node.serves(), "the node serves", node.log())
