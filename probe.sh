#!/bin/bash
# probe.sh: sales with chaos, with the switches in the file `switches`. Each call takes the next seed.
bin=$(dirname "$(realpath "$(ls -d ../*/target/quick/tess | head -1)")"); sets=$(cat switches)
n=$(cat .runs 2>/dev/null || echo 0); echo $((n + 1)) > .runs; o=$PWD/out/run; mkdir -p out; cd "$bin/../.."
export TESS_BINARIES=$bin
for X in $sets; do
  export X; rm -rf $o; before=$(awk '/^cpu /{print $9}' /proc/stat)
  echo "== $X $((92021 + n))"
  TESS_LOG=info,timeline=debug $bin/gatehouse-onsale onsale --subnets 4 --scale 0.25 --faults chaos --seconds 35 --seed $((92021 + n)) --out $o 2>&1 | grep -E '^(hold|buy|worst|replicas)' | tr -s ' ' | cut -c1-190 | sed 's/and at most.*driver//'
  grep -ho 'pace=[0-9]*' $o/logs/?.6.log | cut -d= -f2 | sort -n | awk '{a[NR]=$1; s+=$1} END {print "pace mean", s/NR, "p75", a[int(NR*.75)], "p90", a[int(NR*.9)], "max", a[NR]}'
  python3 -c "
import json;r=json.load(open('$o/report.json'))
for k in('hold','buy'):print([round(x or -1) for x in r['ops'][k]['p99_ms_each_second'][8:23]])"
  echo "stolen $(( ($(awk '/^cpu /{print $9}' /proc/stat) - before) / 100 )) s"
done
if [ $n = 2 ] && [ "$X" = nospare ]; then
  X=new $bin/gatehouse-drills world --scenario world-faulty --out $o.world 2>&1 | grep -iE 'hold|buy|miss|pass' | tr -s ' ' | tail -6 | cut -c1-120
fi
