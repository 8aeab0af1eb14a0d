"""Bug 861. A JSON argument that starts with a byte order mark is refused without its cause."""

import re

from lib import Net, owner, verdict

Net((1,)).with_till()
owner("call till pay 5")
call = owner("call till pay \ufeff5", check=False)
verdict(
    call.code and not re.search("byte.order mark|BOM", call.said), "a reply, or the cause", ascii(call.said)
)
