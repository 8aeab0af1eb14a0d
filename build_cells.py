"""build_cells.py CHECKOUT BIN OLD_BIN OUT   builds the tenant's modules, and their types for TypeScript."""
import os
import re
import subprocess
import sys
from pathlib import Path

checkout, new, old, out = (Path(word).resolve() for word in sys.argv[1:])
here = Path(__file__).resolve().parent
if not (out / "v16").exists():
    (out / "v16").mkdir(parents=True)
    subprocess.run(f"git -C {checkout} archive 37eb8d4c | tar -x -C {out}/v16", shell=True, check=True)


# Edition 3 is a large module, which is uploaded in parts.
step = lambda k: f"x = (x ^ {k * 0x9E3779B97F4A7C15 % 2**63}).wrapping_mul({k * 0xC2B2AE3D27D4EB4F % 2**63 | 1}).rotate_left({k % 61 + 1});"
BULK = "".join(f"\nfn f{n}(mut x: u64) -> u64 {{ {' '.join(step(60 * n + k) for k in range(60))} x }}" for n in range(520))
BULK += f"\nstatic ALL: [fn(u64) -> u64; 520] = [{', '.join(f'f{n}' for n in range(520))}];\n#[call]\npub fn bulk(x: u64) -> u64 {{ ALL[x as usize % 520](x) }}\n"


def build(name, edition, sdk, tess):
    crate = out / ("old" if sdk != checkout else "new") / name
    (crate / "src").mkdir(parents=True, exist_ok=True)
    lines = (here / f"cells/{name}.rs").read_text().splitlines()
    (crate / "src/lib.rs").write_text("\n".join(l for l in lines if not (m := re.search(r"//\[(\d+)\]$", l)) or str(edition) in m[1]) + BULK * (edition == 3))
    (crate / "Cargo.toml").write_text(f'[package]\nname = "{name}"\nversion = "0.1.0"\nedition = "2024"\n[dependencies]\ntess-cell.path = "{sdk}/sdk/cell"\n[workspace]\n')
    for file in "Cargo.lock", "rust-toolchain.toml":
        (sdk / file).exists() and (crate / file).write_bytes((sdk / file).read_bytes())
    subprocess.run([tess / "tess", "build", crate, "--out", out / f"{name}{edition}.wasm"], check=True, cwd=crate, stdout=subprocess.DEVNULL, env={**os.environ, "CARGO_NET_OFFLINE": "true"})


for name, edition in [("branch", 0), ("bank", 0), ("bank", 1), ("bank", 2), ("bank", 3)]:
    build(name, edition, *((checkout, new) if edition else (out / "v16", old)))
subprocess.run([checkout / "node_modules/.bin/tsc", "-p", "tsconfig.build.json"], cwd=checkout / "sdk/typescript", check=True)
types = subprocess.check_output(["node", checkout / "sdk/typescript/bin/tess-types.js", "Bank", out / "bank1.wasm"])
(out / "bank.ts").write_bytes(types)
(out / "user.ts").write_bytes((here / "user.ts").read_bytes())
(out / "node_modules").is_symlink() or (out / "node_modules").symlink_to(checkout / "node_modules")
subprocess.run([checkout / "node_modules/.bin/esbuild", "user.ts", "--bundle", "--packages=external", "--platform=node", "--format=esm", "--outfile=user.mjs", "--log-level=warning"], cwd=out, check=True)
