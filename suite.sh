#!/bin/bash
# suite.sh BIN OUT [NAME...]   plays the named runs, or all 44, JOBS (5) at a time. Each takes 2 to 7 minutes and about a core.
# BIN holds `tess` and `tess-rogue`. It prints each run's violations, and fails if any run does.
set -eu
export BIN=$(realpath "$1") OUT=$2 HERE=$(dirname "$(realpath "$0")") PY=${TMPDIR:-/tmp}/tess-check-venv/bin/python
shift 2
mkdir -p "$OUT"
if python3 -c 'import aiohttp, blake3, nacl, py_arkworks_bls12381, wasmtime' 2>/dev/null; then PY=python3; else
    [ -x "$PY" ] || python3 -m venv "${PY%/bin/python}"
    "$PY" -m pip install -q -r "$HERE/requirements.txt"
fi
only=$(IFS='|'; echo "${*:-[a-z0-9]+}")
play='timeout 1500 "$PY" "$HERE/wide.py" "$@" --bin "$BIN" --out "$OUT/$0" > "$OUT/$0.txt" 2>&1; code=$?
      echo "$0: exit $code; $(grep -E "^(VIOLATION|violations|controls|Traceback)" "$OUT/$0.txt")"; [ $code = 0 ]'
grep -E "^($only) " <<'RUNS' | xargs -P "${JOBS:-5}" -L 1 bash -c "$play"
calm calm --subnets 2 --gateways 2 --seconds 30 --controls
probes probes --gateways 1 --users 2 --ballast 0
chaos1 chaos --subnets 2 --gateways 3 --seconds 180 --rogue --seed 1
outages outages --subnets 2 --gateways 2 --seed 1 --users 8
net real_partitions --netns --seed 1
realchaos real_chaos --netns --subnets 2 --seconds 200 --seed 2 --users 8 --gateways 1
clocks clocks,skew,all_clocks --seconds 60 --seed 1 --users 8
clk13 slow_clocks --nodes 13 --users 4 --ballast 0
skew7 skew --nodes 7 --seconds 150 --users 4 --seed 44 --ballast 0
clkchaos clock_chaos --nodes 7 --rogue --seconds 200 --seed 22 --users 6 --ballast 100
down1 downloads --state-mb 48 --seconds 200 --rogue --seed 1 --users 8
down7 downloads --nodes 7 --rogue --state-mb 64 --budget 16 --seconds 240 --users 6 --seed 42 --ballast 300
relay4 wipe_relay --subnets 2 --rogue --seconds 240 --users 8 --seed 12 --state-mb 4
rot7 rotating --nodes 7 --rogue --seconds 240 --users 8 --seed 11 --ballast 100
rot13 rotating --nodes 13 --rogue --seconds 240 --users 6 --seed 41 --ballast 100
liars7 liars --nodes 7 --subnets 2 --gateways 2 --rogue --seconds 200 --seed 2
liars5 liars --nodes 5 --subnets 2 --rogue --seconds 240 --users 6 --seed 34 --ballast 100
lies13 each_lie --nodes 13 --rogue --users 6 --seed 16 --ballast 100
chaos13 liars_and_wipes --nodes 13 --gateways 2 --rogue --seconds 240 --seed 3 --state-mb 8
chaos13b chaos --nodes 13 --subnets 2 --rogue --seconds 240 --seed 21 --users 8 --ballast 100 --gateways 2
lw7 liars_and_wipes --nodes 7 --subnets 3 --rogue --seconds 300 --users 9 --seed 43 --ballast 50 --gateways 2
black1 blackouts --subnets 3 --seconds 180 --users 12 --rogue --state-mb 8
strag4 stragglers --subnets 2 --rogue --state-mb 24 --seconds 300 --users 6 --ballast 400 --seed 31
damage1 damage --state-mb 8 --seconds 200 --users 6
rot4 rot --budget 8 --state-mb 48 --seconds 150 --users 6 --seed 32
misc4 miscompute --subnets 2 --rogue --seconds 180 --users 8 --seed 13
idle1 idle --ballast 0 --subnets 2 --seconds 240 --users 4 --rogue
over1 overload --seconds 120 --seed 5 --users 8 --subnets 1
big4 chaos --pad 15000 --ballast 400 --rogue --seconds 150 --users 6 --seed 15
thin7 thin_links --nodes 7 --pad 15000 --ballast 400 --users 4
starve4 starve --users 8 --seed 23
fast4 chaos --pace 0 --rtt 0 --rogue --seconds 200 --users 4 --seed 14 --budget 16 --state-mb 32
fastl4 liars --pace 0 --rtt 2 --subnets 2 --rogue --seconds 300 --users 4 --seed 45 --ballast 100
term6 chaos --nodes 6 --term --state-mb 8 --seconds 200 --users 6 --seed 33
stop2 upgrade_stop --subnets 2 --seconds 120 --users 8
slow3 slow_subnet --subnets 3 --room 24 --seed 1 --users 18
cont3 containment --subnets 3 --push 15 --room 60 --users 9 --ballast 0
hops two_hops --subnets 3 --push 30 --room 20 --users 9 --ballast 0
delay4 delays --users 4 --ballast 0 --seconds 70
disks4 slow_disks --seconds 60 --users 4 --ballast 0
guard4 changing_guard --state-mb 248 --users 4 --ballast 0
replay4 replay --users 4 --ballast 0
far far_behind --pace 0 --rtt 0 --users 1 --ballast 50 --seconds 600 --state-mb 16
guard13 changing_guard --nodes 13 --state-mb 124 --budget 64 --users 2 --ballast 0
RUNS
