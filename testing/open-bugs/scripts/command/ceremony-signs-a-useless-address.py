"""Bug 771. Neither `tess keygen` nor the ceremony refuses an address that no client can use."""

from pathlib import Path

from lib import PORTS, tess, verdict

operator = tess("keygen --operator --dir gov").out


def is_signed(api):
    port = next(PORTS)
    entry = tess(
        f"keygen --dir n{port} --name firm --subnet 0 --peer 127.0.0.1:{port} --api '{api}'", check=False
    )
    Path("roster.toml").write_text(operator + entry.out)
    return not entry.code and not tess(f"ceremony roster.toml --dir n{port}", check=False).code


assert is_signed("127.0.0.1:27101")
signed = list(
    filter(is_signed, ["127.0.0.1", "http://127.0.0.1:27101", "127.0.0.1:271010", "127.0.0.1:27101/", ""])
)
verdict(signed, "no roster with a useless address is signed", signed)
