import sys,os,json,subprocess,re,math,random,time
from concurrent.futures import ThreadPoolExecutor
binary,regex,seconds,inp,out=sys.argv[1:6]
P=json.load(open(inp)); names=list(P)
fleets=[f for f in os.listdir('f') if re.search(regex,f)]
def run(f,p,extra):
    env=dict(os.environ,GOMAXPROCS='1',GOGC='400',X_samples='2',**extra,**{'X_'+k:str(v) for k,v in p.items()})
    r=json.loads(subprocess.run([binary,'f/'+f],env=env,stdout=subprocess.PIPE,check=True).stdout); return math.log(r['peer']+r['holder']+0.03)
t0=time.time(); it=0; N=32
with ThreadPoolExecutor(7) as pool:
  while time.time()-t0<float(seconds):
    cols=random.sample(range(N),len(names)); fl=[random.choice((1,-1)) for _ in names]
    rows=[[f*(1-2*(bin(r&c).count('1')%2)) for c,f in zip(cols,fl)] for r in range(N)]
    jobs=[]
    for row in rows:
        f=random.choice(fleets); extra={'X_phase':str(random.randrange(999)),'X_trips':random.choice('01'),'X_link':random.choice('001')}
        jobs.append([pool.submit(run,f,{n:P[n]*math.exp(.3*s*x) for n,x in zip(names,row)},extra) for s in(1,-1)])
    y=[a.result()-b.result() for a,b in jobs]; rms=(sum(v*v for v in y)/N)**.5
    for j,n in enumerate(names): P[n]*=math.exp(-.7*sum(r[j]*v for r,v in zip(rows,y))/N/rms)
    it+=1; json.dump(P,open(out,'w'))
print(it,rms,' '.join(f'{k}={v:.3g}' for k,v in P.items()))
