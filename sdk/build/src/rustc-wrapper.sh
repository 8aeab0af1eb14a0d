#!/bin/sh
# Runs the compiler so that a module does not depend on where its source, its libraries or the compiler lie.
case " $* " in
  *" --print"*) exec "$@" ;;
  *" wasm32-unknown-unknown "*) ;;
  *) exec "$@" ;;
esac

# Cargo derives this value from the crate's folder. It enters the symbols' names, by which the linker orders functions.
case $CARGO_MANIFEST_DIR in */git/checkouts/*) commit=${CARGO_MANIFEST_DIR#*/git/checkouts/*/} ;; *) commit= ;; esac
for argument; do
  shift
  case $argument in metadata=*) argument=metadata=$CARGO_PKG_NAME-$CARGO_PKG_VERSION$commit ;; esac
  set -- "$@" "$argument"
done

# Panics name source files. Of the prefixes that fit a path, the last applies.
set -- "$@" "--remap-path-prefix=$CARGO_MANIFEST_DIR=$CARGO_PKG_NAME" "--remap-path-prefix=$TESS_STANDARD_SOURCES"
[ -n "${CARGO_PRIMARY_PACKAGE:-}" ] || set -- "$@" "--remap-path-prefix=${CARGO_MANIFEST_DIR#"$(pwd -P)"/}=$CARGO_PKG_NAME"
[ -z "${OUT_DIR:-}" ] || set -- "$@" "--remap-path-prefix=$OUT_DIR=$CARGO_PKG_NAME/out"
exec "$@"
