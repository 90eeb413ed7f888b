#!/usr/bin/env python3
# peak.py BINDIR WORKLOAD NODES [perf|strace] ; runs inside netns node
import sys,subprocess,time,os,collections,json,glob
b,w,n=sys.argv[1:4]; mode=sys.argv[4] if len(sys.argv)>4 else ''
H=os.environ.get('HARNESS',b+'/curlew-harness')
log=open('/tmp/replay.log','w')
p=subprocess.Popen([H,'replay',w,'--nodes',n,'--binary-directory',b,'--report','/tmp/report.json','--edge-relays','1']+os.environ.get('OPTS','').split(),stdout=log,stderr=log)
def nodes():
    par={}
    for d in glob.glob('/proc/[0-9]*'):
        try: par[int(d[6:])]=int(open(d+'/stat').read().rsplit(')',1)[1].split()[1])
        except OSError: pass
    def mine(x):
        while x>1:
            if x==p.pid: return True
            x=par.get(x,0)
    r=[]
    for x in par:
        try:
            if mine(x) and any(open(t).read()=='protocol\n' for t in glob.glob(f'/proc/{x}/task/*/comm')): r.append(x)
        except OSError: pass
    return sorted(r)
def snap(ps):
    c=collections.defaultdict(lambda:[0,0])
    for x in ps:
        for t in glob.glob(f'/proc/{x}/task/*'):
            try: s=open(t+'/schedstat').read().split(); k=open(t+'/comm').read().strip()
            except OSError: continue
            c[k][0]+=int(s[0]); c[k][1]+=int(s[2])
    return c
while p.poll() is None and not any(k in open('/tmp/replay.log').read() for k in ['playing','Playing']): time.sleep(.2)
time.sleep(3); ps=nodes(); D=5
a=snap(ps); t0=time.time()
if mode=='perf': subprocess.run(['perf','record','-q','-N','-F','499','-o','/tmp/perf.data','-p',','.join(map(str,ps)),'sleep',str(D)])
elif mode=='strace': subprocess.run(['timeout','-s','INT','2','strace','-f','-Y','-o','/tmp/strace.txt','-p',str(ps[0])],stderr=subprocess.DEVNULL)
else: time.sleep(D)
z=snap(ps); dt=time.time()-t0
rows=sorted(((z[k][0]-a[k][0])/dt/1e6/len(ps),(z[k][1]-a[k][1])/dt/len(ps),k) for k in z)[::-1]
print('millicores (switches/s):',f'total {sum(r[0] for r in rows):.0f};',' '.join(f'{k} {c:.0f} ({s:.0f})' for c,s,k in rows if c>=1))
p.wait(); L=open('/tmp/replay.log').read().splitlines()
keep='committed failed overloaded violations commit_p50_ms commit_p99_ms edge_ms term_changes node_cores harness_cores mean_rss_mib bls_per_node_s lateness_ms cpu_steal_fraction'.split()
print(' '.join(x.replace('commit_','')[:24] for x in L[-1].split() if x.split('=')[0] in keep) or L[-1][:300])
if os.environ.get('PHASES'): print('\n'.join(l.replace(' | ','|')[:70] for l in L if l.startswith('|') and '---' not in l)[:1300])
if mode=='perf':
    import re
    for comm in os.environ['COMMS'].split():
        o=subprocess.run(f'perf report -i /tmp/perf.data --sort comm,sym --stdio -w 10,200',shell=True,capture_output=True,text=True).stdout
        g=collections.Counter(); 
        for l in o.splitlines():
            m=re.match(r' *([0-9.]+)% +(\S+) +\[(.)\] (.*)',l)
            if not m or m[2]!=comm: continue
            y=m[4].strip()
            if m[3]=='k': k='KERNEL'
            elif re.search('malloc|free|unlink_chunk|realloc',y): k='MALLOC'
            elif re.search('_384|382x|fp12|fp2|fp6|POINTonE',y): k='BLS'
            elif re.search('commonware|dalek',y): k='ED'
            elif re.match(r'<?(h2|hyper|tokio|rustls|ring|quinn|bytes|hashbrown|sha2|futures)',y): k=re.match(r'<?([a-z0-9]+)',y)[1]
            else: k='::'.join(re.sub(r'<[^<>]*>|[<>]|::{{closure}}','',y).split('::')[-2:])[-24:]
            g[k]+=float(m[1])
        print(comm+':',' '.join(f'{k} {v:.1f}' for k,v in g.most_common(int(os.environ.get('TOP',14)))))
