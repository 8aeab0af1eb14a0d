#!/bin/bash
# run in a checkout
c=$(dirname $0); export TESS_BINARIES=$PWD/target/quick TESS_LOG=info,timeline=debug; o=out/b; rm -rf $o
[ -e $c/f.jsonl ] || { target/quick/gatehouse-onsale onsale --subnets 1 --nodes 4 --scale 0.125 --users 1750000 --cell-kib 305 --seconds 36 --seed 82141 --write-trace --out out/t 2>/dev/null; python3 $c/mk.py out/t/trace.jsonl $c/f.jsonl 999 1 14:kill 22:start; }
timeout 125 target/quick/gatehouse-onsale onsale --trace $c/f.jsonl --live --cold --width 4 --memory-mib 128 --out $o > out/b.log 2>&1
L(){ ls $o/logs/0.$1.log $o/*/nodes/0.$1/log 2>/dev/null; }
S(){ python3 $c/sum.py $(L $1) $2 | awk '$3>2500' | tr -s ' ' | cut -d' ' -f2- | tail -n $3; }
S 0 8 5; echo N3; S 3 2 8
grep -v 'timeline\|WAITED\|PRE' $(L 3) | tail -n 6 | cut -c18-23,29- | sed 's/tess_[a-z_:]*//;s/the replica.s phase has changed//' | cut -c1-60
awk '/^(WAITED|PRE)/{gsub(/[\[\],]/,""); c[substr($1,1,1) (($2==2)? $9"."($9==1?$10:"") : "_"$2"."$3)]++} END{for(k in c)printf "%s=%d\n",k,c[k]}' <(tail -n 16000 $(L 0)) | sort -t= -k2 -rn | head -n 14 | xargs
grep -E '^(hold|look) |MB/s' out/b.log | tr -s ' ' | cut -c1-110
python3 -c "import json;r=json.load(open('$o/report.json'));print('catch',[round(c['seconds'] or -1,1) for c in r['catch_ups']],'cpu',r['replica_cpu_s'],'viol',len(r['violations']))"
rm -rf $o
