#!/usr/bin/env python3
# sum.py LOG [STEP]: for each STEP s of a node's log, the messages, records and threads' CPU.
import sys,re,datetime,collections
step=int(sys.argv[2]) if len(sys.argv)>2 else 10
B=collections.defaultdict(collections.Counter); t0=None; ever=0
def dur(s):
    m=re.match(r'([\d.]+)(\D+)',s); return float(m[1])*{'ms':1,'s':1e3,'µs':1e-3,'ns':1e-6}[m[2]]
for l in open(sys.argv[1],errors='replace'):
    p=l.split()
    if len(p)<4 or p[2]!='timeline:': continue
    t=datetime.datetime.fromisoformat(p[0][:-1]).timestamp(); t0=t0 or t
    b=B[int((t-t0)//step)]; kv=dict(x.split('=',1) for x in p[4:] if '=' in x)
    if p[3]=='threads': b['T'+kv['name']]+=int(kv['running']); b['Q'+kv['name']]+=int(kv['queued'])
    elif p[3]=='executed': b['n']+=1; b['msg']+=int(kv['executed.messages']); d=dur(kv['took']); b['took']+=d; b['max']=max(b['max'],d)
    elif p[3]=='records':
        b['wait']+=int(kv['waited']); b['pre']+=int(kv['prefetched']); e=int(kv['ever']); b['all']+=max(0,e-ever); ever=e; b['cache']=max(b['cache'],int(kv['cache_bytes'])>>20)
T=['state','cells','prefetch','cold-proofs','api','checkpoint','cleaner','snapshots']
print('   t blk/s  msg/s took% maxms wait/s  pre/s  all/s cache | ms/s:',*T,'stateQ')
for k in sorted(B):
    b=B[k]; f=lambda x:b[x]/step
    print(f"{k*step:4} {f('n'):5.1f} {f('msg'):6.0f} {f('took')/10:5.0f} {b['max']:5.0f} {f('wait'):6.0f} {f('pre'):6.0f} {f('all'):6.0f} {b['cache']:5} |",*(f"{f('T'+x)/1e3:5.0f}" for x in T),f"{f('Qstate')/1e3:5.0f}")
