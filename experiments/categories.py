import sys,re,subprocess,collections
out=subprocess.run("perf report -n -i h.data --comm tokio-rt-worker --sort sym --stdio",shell=True,capture_output=True,text=True).stdout
C=[('kernel',r'^\[k\]'),('sign',r'edwards25519|sha512|aws_lc|bignum|curve25519'),('bls',r'384|blst|mont'),('alloc',r'malloc|free|realloc|unlink_chunk|memmove|memset|finish_grow|__rust_|__rdl'),('h2',r'h2::|hyper|tonic|http|prost|tower|bytes::|tracing'),('tls',r'rustls|ring'),('tokio',r'tokio|futures|mio::|parking_lot|std::sys|Mutex|vdso|clock_gettime|Timespec'),('dispatch',r'submit::|curlew_scheduling|btree|hashbrown|Duration|hash_one'),('table',r'curlew_table|sha2|curlew_types|borsh'),('client',r'curlew_client|curlew_storage|crc'),('harness',r'curlew_harness|curlew_edge')]
t=collections.defaultdict(list)
for l in out.splitlines():
    m=re.match(r'\s+[\d.]+%\s+(\d+)\s+(.*)',l)
    if m: t[next((n for n,p in C if re.search(p,m[2])),'other')].append((int(m[1]),m[2].strip()))
T=sum(n for v in t.values() for n,_ in v)
for k,v in sorted(t.items(),key=lambda x:-sum(n for n,_ in x[1])):
    print(k,'%.1f%%'%(100*sum(n for n,_ in v)/T))
    for n,s in v[:int(sys.argv[1])]: print('    %.2f %s'%(100*n/T,s[:130]))
