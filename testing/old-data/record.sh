#!/usr/bin/env bash
# record.sh COMMIT   builds that commit's release, and adds the data that it writes to archives/.
# Run it for HEAD before raising the protocol version, and add the tests that open the new archives.
# A change to a stored row also needs a step in crates/routing/src/migrate.rs.
set -euo pipefail
commit=${1:?name the last commit of the protocol version}
cd "$(git rev-parse --show-toplevel)"

# A module holds the paths that it was built from, so those must say nothing about this machine.
source=$(mktemp -d /tmp/src.XXXX)
trap 'rm -rf "$source"' EXIT
git archive "$commit" | tar -x -C "$source"
(
  cd "$source"
  cargo build --target-dir target --package tess --package tess-rogue
  # The first releases refuse two fields of what today's launcher tells a node.
  if ! grep -q coalition crates/node/src/*.rs; then
    mv target/debug/tess-rogue{,.real}
    cat >target/debug/tess-rogue <<'END'
#!/usr/bin/env bash
exec "$0.real" "$@" < <(sed -u 's/,"coalition":[0-9]*//; s/,"other_rules":false//')
END
    chmod +x target/debug/tess-rogue
  fi
  export CARGO_BUILD_RUSTFLAGS="--remap-path-prefix=${CARGO_HOME:-$HOME/.cargo}=/cargo"
  for cell in probe counter lot lots orders-v1 orders-v2 checkout; do
    crate=$(find . -name target -prune -o -path "*/$cell/Cargo.toml" -print)
    [ -z "$crate" ] || target/debug/tess build "${crate%/*}" --out "target/debug/$cell.wasm"
  done
)
cargo run --bin record-old-data -- "$source/target/debug"
