import sys,collections as C
def kind(n): 
    p=n.split('-'); return '-'.join(p[:2]) if len(p)>2 else n
for fn in sys.argv[1:]:
    F={};ev=C.defaultdict(list);con=[]
    for l in open(fn):
        p=l.split()
        if p[0]=='T':
            t,s,r,f,n,k,sz,t0=int(p[1]),p[2],p[3],*map(int,p[4:9])
            F.setdefault(f,[sz,t0,k,None])
            ev[f].append((t,s,r,n,p[9],p[10]=='true',int(p[12])))
            if p[11]=='true' and p[10]=='false': F[f][3]=t; base=r
        else: con.append((int(p[1]),int(p[2]),p[3],p[4],int(p[5]),int(p[6]),int(p[7])))
    st=ev[min(ev)][0][1]
    tot=sum(v[0] for v in F.values()); end=max(v[1] for v in F.values())
    o=sorted(F,key=lambda f:-((F[f][3] or 1e9)-F[f][1])); tail=[];b=0
    for f in o:
        tail.append(f);b+=F[f][0]
        if b>.02*tot:break
    print('==',fn,'p98',(F[f][3]-F[f][1])/3600)
    d=C.Counter()
    for f in tail:d[F[f][1]//86400]+=F[f][0]/b
    print('tail by day',{k:round(v*100) for k,v in sorted(d.items())})
    bv=C.defaultdict(list)
    for c in con:
        if base in c[2:4]: bv[c[2] if c[3]==base else c[3]].append(c)
    for name,fs in(('tail',tail),('all',o)):
        a=C.Counter();B=0
        for f in fs:
            sz,t0,k,td=F[f]
            if not td: continue
            B+=sz;e=[x for x in ev[f] if x[0]<=td]
            a['lat']+=sz*(td-t0)/3600;a['first']+=sz*(e[0][0]-t0)/3600;a['sizeGB']+=sz*sz/1e9
            n=0
            for x in e:
                if x[1]==st:
                    if n<k<=n+x[3]:a['k left']+=sz*(x[0]-t0)/3600
                    n+=x[3]
            a['st copies']+=sz*n/k
            a['copies']+=sz*sum(x[3] for x in e)/k
            fb=min(x[0] for x in e if x[2]==base);a['base first->last']+=sz*(td-fb)/3600
            h=C.Counter();whole={}
            for x in e:
                h[x[2]]+=x[3]
                if h[x[2]]>=k:whole.setdefault(x[2],x[0])
            m=[c[0] for r,t in whole.items() for c in bv.get(r,[]) if t<c[0] and c[1]<td-1800]
            if m:a['passed']+=sz;a['passed h']+=sz*(td-min(m))/3600
            a['by '+kind(e[-1][1])]+=sz
            a['1st '+kind(e[0][2])]+=sz
        print(name,{k:round(v/B,2) for k,v in sorted(a.items())})
    u=C.defaultdict(lambda:[0,0,0,0])
    for c in con:
        if 86400<c[0]<end:
            for x in(base,st):
                if x in c[2:4]: k=(x,kind(c[2] if c[3]==x else c[3]));u[k][0]+=c[4];u[k][1]+=c[5];u[k][2]+=c[6];u[k][3]+=c[5]>.97*c[4] and c[4]
    for k,v in sorted(u.items()):print(' ',k,'cap/day',round(v[0]/end*86400/1e9),'use',round(v[1]/v[0],2),'cut',round(v[3]/v[0],2),'stay s/d',round(v[2]/end*86400))
    r=C.Counter();w=C.Counter();use=C.Counter()
    for f in F:
        sz,t0,k,td=F[f]
        for x in ev[f]:
            if x[2]!=base and x[0]<end:
                key=('S' if x[1]==st else 'R',x[4]);r[key]+=sz*x[3]/k;w[key]+=sz*x[3]/k*x[5]
    print({k:(round(v/tot,2),round(w[k]/v,2)) for k,v in sorted(r.items())})
