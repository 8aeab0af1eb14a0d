"""Bug 1032. `tess deploy --init` refuses a sealed field in the clear, which `tess call` would seal."""

from lib import Net, owner, verdict

Net((1,)).with_till()
clear = '{"person": "ann", "value": "ann@example.org"}'
deploy = owner(f"deploy till.wasm --name other --init '{clear}'", check=False)
verdict(deploy.code, "a new cell", deploy.said)
