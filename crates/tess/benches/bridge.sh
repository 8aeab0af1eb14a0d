#!/usr/bin/env bash
# bridge.sh TESS [SECONDS]   measures `tess bridge` with wrk, in front of 13 nodes at a 30 ms round trip.
set -euo pipefail
tess=$(realpath "$1") seconds=${2:-10} source=$(realpath "$(dirname "$0")/../../..") top=$(mktemp -d)
export TESS_DIR=$top/net
trap 'kill $(jobs -p); wait; rm -rf "$top"' EXIT
await() { until grep -q '"ready":true' "$1"; do kill -0 $!; sleep 0.2; done; }

"$tess" up --nodes 13 --rtt 30 --json >"$top/up" &
await "$top/up"
"$tess" deploy "$source/examples/counter" >/dev/null
TESS_LOG=error "$tess" bridge --json >"$top/bridge" &
bridge=$!
await "$top/bridge"

echo 'wrk.method, wrk.body = "POST", "[1]"' >"$top/calls.lua"
cat "$top/calls.lua" - >"$top/keyed-calls.lua" <<'END'
local run, sent = os.time(), 0
function request()
  sent = sent + 1
  wrk.headers["Idempotency-Key"] = run .. "-" .. sent
  return wrk.format()
end
END
: >"$top/reads.lua"
count() { "$tess" read counter count --json | sed 's/.*"value":\([0-9]*\).*/0\1/'; }
ticks() { awk '{ print $14 + $15 }' "/proc/$bridge/stat"; }

for load in calls:1 calls:200 calls:2000 keyed-calls:2000 reads:1 reads:2000; do
  kind=${load%:*} connections=${load#*:} before=$((10#$(count))) began=$(ticks)
  [ "$kind" = reads ] && path=read/counter/count || path=call/counter/add
  wrk --threads 1 --connections "$connections" --duration "$seconds" --timeout 30 --latency --script "$top/$kind.lua" \
    --header "Authorization: Bearer $(cat "$TESS_DIR/bridge.token")" "http://127.0.0.1:7300/$path" >"$top/wrk"
  sleep 1
  # Calls that were under way when wrk stopped have run too.
  awk -v load="$load" -v ran=$((10#$(count) - before)) -v ticks=$(($(ticks) - began)) '
    / 50%/ { p50 = $2 } / 99%/ { p99 = $2 } /requests in/ { answered = $1 } /Requests.sec/ { rate = $2 } /Non-2xx|Socket errors/ { errors = errors $0 }
    END { printf "%s: %d/s, p50 %s, p99 %s, %d us of CPU each; %d answered, %d ran%s\n", load, rate, p50, p99, ticks * 1e4 / answered, answered, ran, errors }' "$top/wrk"
done
