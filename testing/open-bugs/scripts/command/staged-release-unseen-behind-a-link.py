"""Bug 770. bin/tess is a symbolic link to the program, and a release that is staged in bin/ is never seen.

The staged file is a stand-in that only passes the check.
"""

import os
import re
from pathlib import Path

from lib import TESS, Net, tess, until, verdict

[node] = Net((1,), started=False).nodes
version = int(re.search(r"protocol\D*(\d+)", tess("--version").out)[1]) + 1
os.mkdir("bin")
os.symlink(TESS, "bin/tess")
node.start([os.path.abspath("bin/tess")])
assert node.serves(), node.log()
staged = Path(f"bin/tess-protocol-{version}")
staged.write_text(
    f'#!/bin/sh\necho "This release runs protocol version {version}, and can use the node\'s files."\n'
)
staged.chmod(0o755)
seen = until(lambda: node.metric("tess_release_staged"), 15)
verdict(not seen, "tess_release_staged is 1 within seconds", seen)
