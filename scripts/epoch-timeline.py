import glob,json,re,sys,collections,datetime,statistics as st
d=sys.argv[1]
r=json.load(open(glob.glob(d+'/*.json')[0]))
n=lambda x: round(x or 0)
print(f"w{n(max(x['commit_latency_ms']['p99'] or 0 for w in r['windows'] for x in w['regions']))} p50 {n(r['commit_latency_ms']['p50'])} f{r['failed_count']} v{r['violation_count']} t{r['term_change_count']} st{100*r['cpu_steal_fraction']:.1f} id{100*r['cpu_idle_fraction']:.0f}", end=' |')
S=r['seconds']
print(*[f"{n(s['commit_latency_ms']['p99'])}"+(f"(h{s['hedged_request_count']//1000}l{s.get('announced_request_count',0)//1000})" if s['hedged_request_count']+s.get('announced_request_count',0)>999 else '') for s in S[2:] if len(S)<20 or (s['commit_latency_ms']['p99'] or 0)>400][:10])
ev=[]
for p in glob.glob(d+'/*.log')+glob.glob(d+'/*logs/*.log'):
    for l in open(p,errors='replace'):
        if m:=re.search(r'XT (\w+) (\d+)',l): ev.append((int(m[2])/1e6,m[1],p))
        elif 'entering a new term' in l:
            ev.append((datetime.datetime.fromisoformat(re.search(r'\d{4}-\S+Z',l)[0]).timestamp(),'term',p))
ev.sort()
for t0 in sorted({t for t,k,_ in ev if k=='c_seal'}):
    g=collections.defaultdict(dict)
    for t,k,p in ev:
        if 0<=t-t0<3: g[k].setdefault(p,(t-t0)*1000)
    print(*[f"{k}={n(v[0])}"+(f"/{n(st.median(v))}/{n(v[-1])}" if len(v)>1 else '') for k,v in ((k,sorted(v.values())) for k,v in g.items()) if k not in ("c_seal","keys","stopped","driver")])
    v=[(int(a)/1e6-t0,int(b)) for p in sorted(glob.glob(d+'/*logs/*.log')) for a,b in re.findall(r'XV (\d+) (\d+)',open(p,errors='replace').read())]
    print('  k/100ms from 0.6:',*[round(sum(b for a,b in v if i/10<=a<(i+1)/10)/16000,1) for i in range(6,20)])
