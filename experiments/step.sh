#!/bin/bash
# Each call runs the next step.
X=$(cd "$(dirname "$0")"; pwd); B=$X/../target/release; mkdir -p /tmp/x; cd /tmp/x
N=$(cat step 2>/dev/null || echo 0); echo $((N+1)) > step; ulimit -n $(ulimit -Hn)
if [ ! -d w ]; then
  $B/curlew-harness generate --output-directory w --prefixes 2000000 --duration-s 0 >/dev/null
  $B/curlew-harness generate --output-directory wp --load peak --prefixes 300000 --duration-s 9 >/dev/null
  awk -F, 'NR==1{print} NR>1 && NR%8==0 {print $1",192.0.2.77,5"}' w/table.csv > w/reroutes.csv
  awk -F, 'NR>1 && NR%8==1 {print "{\"prefix\":\""$1"\",\"next_hops\":[\"192.0.2.78\"]}"}' w/table.csv | shuf > w/stream
  mkdir plain; for p in curlew curlew-harness; do printf '#!/bin/sh\nexec env -u LD_PRELOAD -u GLIBC_TUNABLES %s "$@"\n' $B/$p > plain/$p; chmod +x plain/$p; done
fi
export CURLEW_CONFIG=/tmp/x/net/client.toml
timed() { /usr/bin/time -f "%es %MK" env ZT=1 $V $B/curlew route "$@" 2> t.txt >/dev/null
  awk '/^R/{n++; if(n==1)f=$2-$4; l=$2; if(/Err/)e++; if($4>m)m=$4} END{printf "%s [%d+%d max %d e%d] ", $0, f, l-f, m, e}' t.txt; }
imports() { for V in "$@"; do rm -rf net; $B/curlew testnet up --directory net --nodes 4 --detach >/dev/null; sleep 3
  echo -n "$V: "; timed import w/table.csv; cp t.txt big.txt; sleep 1; timed import w/reroutes.csv; sleep 1; timed stream < w/stream; echo
  $B/curlew testnet down --directory net >/dev/null; done; }
peak() { V=$1; env $V $B/curlew-harness replay wp --nodes 16 --binary-directory ${D:-plain} --report rep.json > rep.log 2>&1 & H=$!
  if [ -n "$PERF" ]; then until grep -q "playing the trace" rep.log; do sleep 0.2; kill -0 $H || break; done; sleep 3; perf record -o h.data -F 1500 -p $H -- sleep 4 2>/dev/null; fi; wait $H
  python3 -c "
import json
r=json.load(open('rep.json')); l=r['commit_latency_ms']; t=r['harness_thread_cores']
print('$V $D', l['p50'], l['p99'], 'h %.2f n %.2f st %.3f'%(r['harness_cpu_cores'],r['node_cpu_cores'],r['cpu_steal_fraction']), {k[:9]:round(v,2) for k,v in t.items() if v>0.05})" || tail -3 rep.log; }
MI="LD_PRELOAD=libmimalloc.so.2"
case $N in
0) imports A=1 "ZW=32 ZG=2" "ZW=128" "ZW=128 ZM=256" "ZW=128 ZB=20000" "ZW=64 ZG=2 ZB=40000" "ZW=64 ZG=2 ZM=256 ZB=40000";;
1) imports "ZW=64 ZG=2 ZB=40000"; awk '/^R/ && n++%30==0 {print $2,$4,$6,$8,$10,$12}' big.txt;;
2) PERF=1 peak A=1; python3 $X/categories.py 0;;
3) perf report -i h.data --comm tokio-rt-worker --sort sym --stdio 2>/dev/null | grep '%' | grep -v '^#' | head -36 | sed -E 's/ +/ /g; s/(.{10}).*(.{42})$/\1\2/';;
4) for V in A=1 ZN=6 "ZN=6 ZI=500" ZP=4 GLIBC_TUNABLES=glibc.malloc.hugetlb=1 $MI; do peak "$V"; done;;
5) D=$B peak GLIBC_TUNABLES=glibc.malloc.hugetlb=1; peak "$MI MIMALLOC_LARGE_OS_PAGES=1 ZN=6 ZP=4"; grep -c avx512ifma /proc/cpuinfo; cat /sys/kernel/mm/transparent_hugepage/enabled;;
esac
