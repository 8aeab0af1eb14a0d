"""Bug 763. A file of old shares with mode 400 is unlinked but not overwritten, and no metric says so."""

import time

from lib import TESS, Net, until, verdict

net = Net()
net.change_members()
node = net.nodes[0]
[file] = node.dir.glob("keys/shares-1-*")
node.stop()
# Without its capabilities, root obeys a file's mode as an ordinary user does.
node.start(["setpriv", "--bounding-set=-all", "--inh-caps=-all", TESS])
assert node.serves(), node.log()
file.chmod(0o400)
with open(file, "rb") as held:
    net.change_members()
    assert until(lambda: not file.exists() or node.metric("tess_old_shares_kept"))
    until(lambda: not file.exists() and node.metric("tess_old_shares_kept") == 0)
    time.sleep(1)
    is_whole, alarm = b"certifying" in held.read(), node.metric("tess_old_shares_kept")
verdict(
    is_whole and not alarm,
    "the old shares are overwritten, or tess_old_shares_kept is 1",
    f"their bytes are {'whole' if is_whole else 'gone'}, and the metric is {alarm}",
)
