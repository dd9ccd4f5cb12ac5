"""design.py BINARY FLEET_REGEX PAIRS 'fixed=1' 'name:a=1,b=2' ...: mirrored pairs of a Hadamard design."""
import sys,os,json,subprocess,re,math,random,statistics as st,hashlib,time
from concurrent.futures import ThreadPoolExecutor
binary,regex,pairs,fixed,*factors=sys.argv[1:]
fleets=sorted((f for f in os.listdir('f') if re.search(regex,f)),key=lambda f:(f.rsplit('-',1)[1],f))
digest=hashlib.sha256(open(binary,'rb').read()).hexdigest()
def run(f,v):
    path='cache/'+hashlib.sha256((digest+f+v).encode()).hexdigest()[:20]
    if not os.path.exists(path):
        env=dict(os.environ,GOMAXPROCS='1',GOGC='400',**{'X_'+k:x for k,x in (w.split('=') for w in v.replace(',',' ').split())})
        p=subprocess.Popen([binary,'f/'+f],env=env,stdout=subprocess.PIPE); out=p.stdout.read(); _,_,u=os.wait4(p.pid,0)
        json.dump(dict(json.loads(out),cpu=u.ru_utime),open(path,'w'))
    return json.load(open(path))
os.makedirs('cache',exist_ok=True)
keys=os.environ.get('K','tail p99 p50 bytes prot cpu').split()
with ThreadPoolExecutor(int(os.environ.get('J',7))) as pool:
  if pairs=='all':
    R={(f,v):pool.submit(run,f,fixed+' '+v) for f in fleets for v in factors}
    if os.environ.get('V'):
        for f in fleets: print(f'{f:30}',*(f"{R[f,v].result()[keys[0]]:8.3f}" for v in factors))
    for v in factors[1:]:
        out=[]
        for k in keys:
            if k in('budget','share','metered'): out.append(f'{k} {st.mean(R[f,v].result()[k] for f in fleets):.3f}'); continue
            d=[math.log(R[f,v].result()[k]/R[f,factors[0]].result()[k]) for f in fleets]; out.append(f'{k} {100*math.expm1(st.mean(d)):+.1f}±{100*st.stdev(d)/len(d)**.5:.1f}')
        print(*out,'|',v,sep='  ')
    sys.exit()
  n=int(pairs); size=1
  while size<len(factors): size*=2
  rng=random.Random(int(os.environ.get('S',1))); rows=[]
  while len(rows)<n:
    cols=rng.sample(range(size),len(factors)); flips=[rng.choice((1,-1)) for _ in cols]
    rows+=[[fl*(1-2*(bin(r&c).count('1')%2)) for c,fl in zip(cols,flips)] for r in range(size)]
  rows=rows[:n]
  cfg=lambda row,sign:fixed+' '+' '.join(x for x,s in zip(factors,row) if s*sign>0)
  R=[[pool.submit(run,fleets[i%len(fleets)],cfg(row,s)) for s in(1,-1)] for i,row in enumerate(rows)]
  res={}
  for k in keys:
    y=[math.log(a.result()[k]/b.result()[k]) for a,b in R]; e=[sum(r[j]*v for r,v in zip(rows,y))/n for j in range(len(factors))]
    res[k]=e,(sum((v-sum(a*b for a,b in zip(r,e)))**2 for r,v in zip(rows,y))/(n-len(e))/n)**.5
  print(*(f'{k:>7}' for k in keys)); print(*(f'±{100*res[k][1]:6.1f}' for k in keys), 'mean cpu',st.mean(a.result()['cpu'] for a,b in R))
  for j,x in enumerate(factors): print(*(f'{100*res[k][0][j]:+7.1f}' for k in keys),x)
