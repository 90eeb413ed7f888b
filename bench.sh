#!/bin/bash
# One measurement of the BGP import per run, and the other tables in turn.
count=$(($(cat ../count 2>/dev/null || echo 0) + 1)); echo $count > ../count
read_steal() { awk '/^cpu /{print $9, $2+$3+$4+$7+$8+$9}' /proc/stat; }
read -r steal0 total0 < <(read_steal)
mkdir -p wrap; ln -sf $PWD/bin/curlew-harness wrap/
cat > wrap/curlew <<W
#!/bin/bash
if [ "\$3" = bgp ]; then
  [ $count -ge 5 ] && (perf record -q -F 199 --call-graph dwarf,8192 -o $PWD/perf.data -p \$\$ >/dev/null 2>&1 &)
  (p=\$\$; while s=\$(cat /proc/\$p/stat) && m=\$(grep VmHWM /proc/\$p/status); do echo "\$(echo \$s | cut -d' ' -f14,15) \$m" > $PWD/stat; sleep 0.2; done >/dev/null 2>&1 &)
fi
exec $PWD/bin/curlew "\$@"
W
chmod +x wrap/curlew
run() { scripts/benchmark --binary-directory bin "$@" 2>>log | grep '^| [^-]' | tail -n +2; }
case $count in
  1) run route-add; run large-writes;;
  2) bin/storage_benchmark 20000000 | grep restart;;
  3) for operators in 1000 10; do
       bin/curlew testnet --directory t$operators up --detach --nodes 16 --operators $operators >/dev/null; sleep 8
       for i in $(seq 15); do a=$(date +%s%N); bin/curlew --config t$operators/client.toml route add --next-hop 192.0.2.1 198.51.100.$i/32 >/dev/null; echo $((($(date +%s%N)-a)/1000000)); done | sort -n | paste -s
       [ $operators = 1000 ] && for load in "1 10000" "200 4000"; do bin/write_benchmark t1000/client.toml $load 4; done
       bin/curlew testnet --directory t$operators down >/dev/null
     done;;
esac
run bgp-import --small-nodes 4 --binary-directory wrap; cat stat
[ $count -ge 5 ] && timeout 20 perf report -i perf.data --children -g none --no-inline --sort sym --stdio 2>/dev/null | grep -E 'Event count|curlew_' | sed -E 's/ +/ /g; s/\[\.\] //; s/curlew_[a-z]*:://; s/[a-z_]+:://; s/ - - ?$//' | cut -c1-56 | head -32
read -r steal1 total1 < <(read_steal); echo "steal $((1000*(steal1-steal0)/(total1-total0))) per mille"; grep -m1 'model name' /proc/cpuinfo; grep -i failed log | tail -2 | cut -c1-200; true
