#!/usr/bin/env bash
# tenant.sh TESS ROWS [NODES]   times a tenant's tools on one cell of so many rows, at a 30 ms round trip. wrk makes the load.
set -euo pipefail
tess=$(realpath "$1") rows=$2 nodes=${3:-13} source=$(realpath "$(dirname "$0")/../../..") top=$(mktemp -d)
trap 'kill $(jobs -p); wait; rm -rf "$top"' EXIT
start() {
  TESS_LOG=error "$tess" "$@" --json >"$top/$1" &
  until grep -qs '"ready":true' "$top/$1"; do kill -0 $!; sleep 0.2; done
  rm "$top/$1"
}
timed() { TIMEFORMAT="$1: %R s, with %U + %S s of CPU"; time "$tess" "$@" --json >/dev/null; }
load() {
  exec wrk --threads 1 --connections 200 --duration "$1" --timeout 30 --latency --script "$top/pay.lua" \
    --header "Authorization: Bearer $(cat "$TESS_DIR/bridge.token")" "http://127.0.0.1:7301/call/orders/pay" >"$top/wrk"
}
waits() {
  awk -v when="$1" '/Latency +[0-9]/ { max = $4 } / 50%/ { p50 = $2 } / 99%/ { p99 = $2 } /Requests.sec/ { rate = $2 } /Non-2xx|Socket errors/ { errors = errors $0 }
    END { printf "calls %s: %d/s, p50 %s, p99 %s, at most %s%s\n", when, rate, p50, p99, max, errors }' "$top/wrk"
}
for release in v1 v2; do "$tess" build "$source/testing/cells/orders-$release" --out "$top/$release.wasm" --json >/dev/null; done
# Tests build that crate too, and refuse one with a lock.
rm -r "$source"/testing/cells/orders-v2/conversions*
echo "function request() return wrk.format('POST', nil, nil, '[' .. math.random(0, $rows - 1) .. ',1]') end" >"$top/pay.lua"
echo 'listen = "127.0.0.1:7301"' >"$top/bridge.toml"

export TESS_DIR=$top/old
start up --nodes "$nodes" --rtt 30
"$tess" deploy "$top/v1.wasm" --name orders --init "$rows" >/dev/null
until "$tess" read orders orders $((rows - 1)) --json | grep -q pence; do sleep 0.5; done
start bridge --config "$top/bridge.toml"
(load 5)
waits before
load 600 &
timed deploy "$top/v2.wasm" --name orders
for command in top usage trace; do timed $command; done
# This one waits until the old copy has been freed.
timed deploy "$top/v2.wasm" --name orders
kill -INT $!
wait $!
waits meanwhile
for _ in 1 2 3; do rm -f "$top/all.export"; timed export "$top/all.export"; done
echo "the export has $(stat --format %s "$top/all.export") bytes"
kill $(jobs -p)
wait

export TESS_DIR=$top/new
start up --nodes "$nodes" --rtt 30
timed import "$top/all.export"
