#!/usr/bin/env bash
# bridge.sh TESS [SECONDS] [LOADS]   measures `tess bridge` with wrk, in front of 13 nodes at a 30 ms round trip.
# Each of LOADS is KIND:CONNECTIONS:CELLS.
set -euo pipefail
tess=$(realpath "$1") seconds=${2:-10} source=$(realpath "$(dirname "$0")/../../..") top=$(mktemp -d)
loads=${3:-calls:400:1 calls:4000:1 keyed-calls:400:1 keyed-calls:2000:1 keyed-calls:4000:1 reads:4000:1}
export TESS_DIR=$top/net
trap 'kill $(jobs -p); wait; rm -rf "$top"' EXIT
await() { until grep -q '"ready":true' "$1"; do kill -0 $!; sleep 0.2; done; }

"$tess" up --nodes 13 --rtt 30 --json >"$top/up" &
await "$top/up"
"$tess" build "$source/examples/counter" --out "$top/counter.wasm" --json >/dev/null
for cell in {1..10}; do "$tess" deploy "$top/counter.wasm" --name "c$cell" >/dev/null; done
TESS_LOG=error "$tess" bridge --json >"$top/bridge" &
bridge=$!
await "$top/bridge"

cat >"$top/load.lua" <<'END'
function init(args) kind, cells = args[1], tonumber(args[2]); math.randomseed(os.time()) end
function request()
  local cell = "c" .. math.random(cells)
  if kind == "reads" then return wrk.format("GET", "/read/" .. cell .. "/count") end
  if kind == "keyed-calls" then wrk.headers["Idempotency-Key"] = math.random() .. "-" .. math.random() end
  return wrk.format("POST", "/call/" .. cell .. "/add", nil, "[1]")
end
END
token="Authorization: Bearer $(cat "$TESS_DIR/bridge.token")"
count() { curl -sSZ --no-progress-meter --header "$token" 'http://127.0.0.1:7300/read/c[1-10]/count' | grep -o '"value":[0-9]*' | awk -F: '{ sum += $2 } END { print sum }'; }
height() { curl -sS --header "$token" http://127.0.0.1:7300/read/c1/count | sed 's/.*"height":\([0-9]*\).*/\1/'; }
ticks() { awk '{ print $14 + $15 }' "/proc/$bridge/stat"; }

for load in $loads; do
  IFS=: read -r kind connections cells <<<"$load"
  before=$(count) first=$(height) began=$(ticks)
  wrk --threads 1 --connections "$connections" --duration "$seconds" --timeout 30 --latency --script "$top/load.lua" \
    --header "$token" http://127.0.0.1:7300 -- "$kind" "$cells" >"$top/wrk"
  blocks=$((($(height) - first) / seconds))
  sleep 1
  # Calls that were under way when wrk stopped have run too.
  awk -v load="$load" -v blocks=$blocks -v ran=$(($(count) - before)) -v ticks=$(($(ticks) - began)) '
    / 50%/ { p50 = $2 } / 99%/ { p99 = $2 } /requests in/ { answered = $1 } /Requests.sec/ { rate = $2 } /Non-2xx|Socket errors/ { errors = errors $0 }
    END { printf "%s: %d/s, p50 %s, p99 %s, %d us of CPU each; %d blocks/s; %d answered, %d ran%s\n", load, rate, p50, p99, ticks * 1e4 / answered, blocks, answered, ran, errors }' "$top/wrk"
done
