#!/usr/bin/env bash
# next-release.sh PROGRAMS
#
# Builds PROGRAMS/tess-next, where PROGRAMS is a folder such as target/fastest. It is this source tree as a later release might
# change it: another protocol version, other bytes between nodes, in the log and in checkpoints, and a migration of the state.
# The changes are made in a copy, so the product holds nothing of them.
set -euo pipefail
script=$(realpath "$0")
root=$(realpath "$(dirname "$script")/../..")
programs=$(realpath "$1")
copy=$programs/next-release

exec 9>"$copy.lock"
flock 9
rm -rf "$copy"
mkdir "$copy"
cd "$copy"
tar -C "$root" -c --format=posix --exclude=target --exclude=node_modules --exclude=./out --exclude='./.[a-z]*' . | tar -x

# edit FILE SED_SCRIPT. The file's time stays the same from run to run, so that cargo compiles it only once.
edit() {
    cp "$1" unedited
    sed -i -E "$2" "$1"
    if cmp -s "$1" unedited; then
        echo "$1 has changed, and this edit in $script no longer applies: $2" >&2
        exit 1
    fi
    if [ "$script" -nt "$root/$1" ]; then touch -r "$script" "$1"; else touch -r "$root/$1" "$1"; fi
}

# rotate FILE ENUM. Moves the first variant to the end, which changes the tag of every variant.
rotate() {
    edit "$1" "/^pub enum $2 \{/,/^\}/ { /^    [A-Z].*,\$/ { x; /^\$/d; x }; /^\}/ { x; G } }"
}

version=$(($(grep -oP 'PROTOCOL_VERSION: u16 = \K\d+' crates/protocol/src/version.rs) + 1))
edit crates/protocol/src/version.rs "s/(PROTOCOL_VERSION: u16 = )[0-9]+/\1$version/"
rotate crates/replica/src/message.rs PeerMessage
rotate crates/replica/src/job.rs Entry
manifest=crates/state/src/store/manifest.rs
edit $manifest 's/^(const FORMAT: u32 = [0-9]+)/\1 + 1/'
edit $manifest 's/&\(FORMAT, body\)/\&(FORMAT, u64::MAX, body)/'
edit $manifest 's/^( *)FORMAT =>/FORMAT => borsh::from_slice(\&body[8..]).map_err(|_| garbled()),\n\1last if last == FORMAT - 1 =>/'
edit crates/routing/src/migrate.rs "/^const STEPS/a ($version, |it| _ = it.state.write(\&[keys::PRIVATE, 253], \&true)),"

# With another version and name, it shares only the libraries with the programs beside it.
edit Cargo.toml 's/^(version = "[^"]+)/\1+next/'
edit crates/tess/Cargo.toml '$a [[bin]]\nname = "tess-next"\npath = "src/main.rs"'

# These choose the features that `cargo xtask` does, so that no library is compiled again. An example brings in those of the tests.
case $(basename "$programs") in
debug) choice=(--workspace --example idle --config profile.dev.incremental=false) ;;
*) choice=(--profile "$(basename "$programs")" --package tess --package tess-rogue --package gatehouse-drills) ;;
esac
unset "${!CARGO_PKG_@}" "${!CARGO_MANIFEST_@}" OUT_DIR
"${CARGO:-cargo}" build --quiet --offline --target-dir "$(dirname "$programs")" --bin tess-next "${choice[@]}"
