"""Bug 1001. One bit changes in the `module_cache` of a whole quorum, and a wrong reply is certified."""

import contextlib
import re
from pathlib import Path

from lib import Net, owner, until, verdict

STAMP = 0x1122334455667788


def reply_after_damage():
    for path in Path("modules").rglob("*.cwasm"):
        # A node may be renaming the file.
        with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
            for found in re.finditer(re.escape(STAMP.to_bytes(8, "little")), file.read()):
                file.seek(found.start())
                file.write(b"\x89")
    return int(owner("call till stamp").json["value"])


Net((1,), settings=f"module_cache = '{Path('modules').resolve()}'").with_till()
assert int(owner("call till stamp").json["value"]) == STAMP
error = until(lambda: reply_after_damage() ^ STAMP, 60)
verdict(error, f"a reply of {STAMP:#x}, or none", f"{STAMP ^ error:#x}")
