int qI=def("qI",-0.7,1),qE=def("qE",1,.5),qS=def("qS",-2,1);
int tD=def3("tD",2,2,1.5,1),tI=def3("tI",0,-1,-1,1),aD=def3("aD",-1,-1,-1,1),aI=def3("aI",0,0,0,1),tot=def3("tot",0,0,0,1.5),prior=def3("prior",-2.5,-3,-3,1),stale=def3("stale",0,0,0,.3);
int selfD=def3("selfD",0,2,0,1),selfI=def3("selfI",-1,-1,-1,1),selfA=def3("selfA",0,0,0,1),fixI=def3("fixI",0,0,0,1);
int peerI=def2("peerI",0,-0.5,1),peerA=def2("peerA",0,0,1),peerPrior=def2("peerPrior",-3,-3,1);
int rho=def3("rho",-2,-2,-2,1),pw=def3("pw",2,2,2,.7),x0=def3("x0",1.5,1.5,1.5,.7),xs=def3("xs",4.2,4.2,4.4,.3),pw2=def3("pw2",0,0,0.5,.7),disc=def3("disc",0,0,0,.5),xsT=def("xsT",0.5,.3),w0=def("w0",0,1),w7=def3("w7",0,0,0,1);
int dA=def2("dA",-3,-3,1),dS=def2("dS",2,2,.6),dF=def2("dF",1.5,1.5,.4),dI=def("dI",1,.5);
const V HZ={0,2,5,10,18,30,50,90},DT={1,2.5,4,6.5,10,16,30,40};
struct Model{Sc&s;const float*p;float pr[2],quota[2];int cx[2];vector<float> Tn;
 Model(Sc&s,const float*p):s(s),p(p),Tn(s.N,18){}
 void note(Con&c,int*e){}
 float price(int d,int used){return pr[d]*powf((used+1)/quota[d],p[dS+cx[d]]);}
 void rank(Con&c,Rec*r,int*e,bool*can,int*used,vector<int>&live,vector<U>&us,vector<Cand>&out){
  int N=s.N;V D[128],I[128],C[128],X[128];float q[128],L[128],st[128],T=0,nT=0;int tau[128];
  for(int n=0;n<N;n++){tau[n]=r[n].tau;L[n]=0;D[n]=ld(r[n].D)/255;I[n]=ld(r[n].I)/255;C[n]=ex2(ld(r[n].C)/16)-0.99f;X[n]=ex2(ld(r[n].X)/16)-0.99f;
   q[n]=powf(0.02f+sum(D[n]+expf(p[qI])*I[n])/8,p[qE]);st[n]=tau[n]?logf(1+(c.t-s.con(tau[n]-1)->t)/6):0;
   if(s.nodes[2*n]==0){q[n]*=expf(p[qS]);if(tau[n])T+=sum(DT*(1-I[n])),nT++;}}
  if(nT)for(int d=0;d<2;d++)Tn[e[d]]+=0.1*(T/nT-Tn[e[d]]);
  static thread_local vector<float> inv;inv.resize(live.size());int known=0;
  for(int j=0;j<live.size();j++){U&u=us[live[j]];float t=q[u.st];bool k=u.st==e[0]||u.st==e[1];for(int i=0;i<u.nh;i++)if(u.h[i].at<=tau[u.h[i].n])t+=q[u.h[i].n],k=1;
   if(!k){inv[j]=0;continue;}known++;inv[j]=t=1/t;L[u.st]+=t;for(int i=0;i<u.nh;i++)if(u.h[i].at<=tau[u.h[i].n])L[u.h[i].n]+=t;}
  for(int d=0;d<2;d++)if(can[d]){int me=e[d],pe=e[1-d],x=pe==s.base?2:s.nodes[2*me]==0?0:1;cx[d]=x;
   V d_[128],i_[128],c_[128],x_[128];float A[128],tt=sg(p[tot+x]),ad=expf(-p[aD+x]),ai=expf(-p[aI+x]);
   for(int n=0;n<N;n++){if(L[n]==0&&n!=pe)continue;float a=1/q[n],td,ti;
    if(n==me)td=sg(p[selfD+x]),ti=sg(p[selfI+x]),a*=expf(-p[selfA+x]);
    else if(n==pe&&x<2)td=1,ti=sg(p[peerI+x]),a*=expf(-p[peerA+x]);
    else td=sg(p[tD+x]+p[stale+x]*st[n]),ti=s.nodes[2*n]==0?0:sg(p[tI+x]+p[stale+x]*st[n]+p[fixI+x]*r[n].fixed);
    d_[n]=D[n]*td;i_[n]=I[n]*ti;c_[n]=C[n]*(a*ad);x_[n]=X[n]*(a*ai);A[n]=L[n]*tt;}
   auto P=[&](int n){V a=c_[n]+A[n],b=x_[n]+A[n];return (d_[n]*c_[n]*b+i_[n]*x_[n]*a)*(V)_mm256_rcp_ps(a*b);};
   float pri=1-sg(p[prior+x]),rh=expf(p[rho+x]),X0=expf(p[x0+x]),XS=expf(p[xs+x])*powf(Tn[me]/18,p[xsT]),pp=x<2?expf(p[peerPrior+x]):0;
   V w=DT*ex2(-p[disc+x]*lg2(HZ/10+1));w[0]*=expf(p[w0]);w[7]*=expf(p[w7+x]);
   auto W=[&](float age){V z=(HZ+age+X0)/XS,z2=z*z;return p[pw+x]*lg2(z)+(p[pw2+x]-p[pw+x])/4*lg2(1+z2*z2);};
   w/=sum(w*ex2(W(0)));
   if(x<2){quota[d]=s.nodes[2*pe+1];pr[d]=expf(p[dA+x])*powf(known/quota[d],p[dF+x])*(x?powf(1+(exp2f(r[pe].intake/16.f)-1)/quota[d],p[dI]):1);}
   M mm=(M)1<<me,mp=(M)1<<pe;
   for(int j=0;j<live.size();j++){if(inv[j]==0)continue;U&u=us[live[j]];float t=inv[j]*(1-tt);A[u.st]+=t;
    if(!(u.m&mm)||u.m&mp){for(int i=0;i<u.nh;i++)if(u.h[i].at<=tau[u.h[i].n])A[u.h[i].n]+=t;continue;}
    V sv=1-P(u.st);for(int i=0;i<u.nh;i++){int n=u.h[i].n;if(u.h[i].at<=tau[n])A[n]+=t,sv*=(1-P(n))*pri;}
    V ls=-(1/rh+1)*lg2(1-rh*0.6931f*lg2(vmax(sv,B(1e-30))));
    V g=w*ex2(ls+W(max(c.t-u.t,0.f)));if(x<2)g*=P(pe)+pp*HZ/50;
    out.push_back({sum(g),live[j],d});}
  }}
};
