int tD=def3("tD",3,3,0.4,1),tI=def3("tI",0.8,0.5,0,1),aD=def3("aD",-.4,-2,-3,1),aI=def3("aI",0,0.4,1,1),tot=def3("tot",-2,1,3,1.5),prior=def3("prior",-2.8,-4,-3.6,1);
int selfI=def2("selfI",2,-1,1),peerI=def2("peerI",1.3,0,1),peerPrior=def2("peerPrior",-2.1,-4,1),peerA=def2("peerA",-3,0,1);
int pw=def3("pw",3,2.6,3,.7),x0=def3("x0",2.5,1.8,1.8,.7),xs=def3("xs",4,4,4.4,.3),pw2=def3("pw2",0,1,1,.7),disc=def3("disc",2,1.7,4,.5),kap=def("kap",0.3,.4);
int dA=def2("dA",-6,-3.5,1),dS=def2("dS",1,1.3,.6),dF=def2("dF",1.5,1.7,.4),dI=def("dI",.5,.5),blindP=def2("blindP",-3,-3,1),lp=def("lp",-9,2);
const V HZ={0,2,5,10,18,30,50,90},DT={1,2.5,4,6.5,10,16,30,20};
struct Model{Sc&s;const float*p;float pr[2],quota[2];int cx[2];
 Model(Sc&s,const float*p):s(s),p(p){}
 void note(Con&c,int*e){}
 float price(int d,int used){return pr[d]*powf((used+1)/quota[d],p[dS+cx[d]])+(cx[d]?expf(p[lp]):0);}
 void rank(Con&c,Rec*r,int*e,bool*can,int*used,vector<int>&live,vector<U>&us,vector<Cand>&out){
  int N=s.N;V D[128],I[128],C[128],X[128];float q[128],L[128],st[128];int tau[128];
  for(int n=0;n<N;n++){tau[n]=r[n].tau;L[n]=0;D[n]=ld(r[n].D)/255;I[n]=ld(r[n].I)/255;C[n]=ex2(ld(r[n].C)/16)-0.99f;X[n]=ex2(ld(r[n].X)/16)-0.99f;
   q[n]=0.02f+sum(D[n]+I[n])/8;q[n]*=q[n];st[n]=tau[n]?c.t-s.con(tau[n]-1)->t:c.t;}
  static thread_local vector<float> inv;inv.resize(live.size());int known=0;
  for(int j=0;j<live.size();j++){U&u=us[live[j]];float t=q[u.st];bool k=u.st==e[0]||u.st==e[1];for(int i=0;i<u.nh;i++)if(u.h[i].at<=tau[u.h[i].n])t+=q[u.h[i].n],k=1;
   if(!k){inv[j]=0;continue;}known++;inv[j]=t=1/t;L[u.st]+=t;for(int i=0;i<u.nh;i++)if(u.h[i].at<=tau[u.h[i].n])L[u.h[i].n]+=t;}
  for(int d=0;d<2;d++)if(can[d]){int me=e[d],pe=e[1-d],x=pe==s.base?2:s.nodes[2*me]==0?0:1;cx[d]=x;
   V d_[128],i_[128],c_[128],x_[128];float A[128],pri[128],tt=sg(p[tot+x]),ad=expf(-p[aD+x]),ai=expf(-p[aI+x]),TD=sg(p[tD+x]),TI=sg(p[tI+x]),PR=1-sg(p[prior+x]),BP=x<2?expf(p[blindP+x]):0;
   for(int n=0;n<N;n++){if(L[n]==0&&n!=pe)continue;float a=1/q[n],td=TD,ti=s.nodes[2*n]==0?0:TI;
    if(x<2){if(n==me)ti=sg(p[selfI+x]);else if(n==pe)ti=sg(p[peerI+x]),a*=expf(-p[peerA+x]);}
    pri[n]=PR/(1+BP*min(st[n],st[s.base])/24);
    d_[n]=D[n]*td;i_[n]=I[n]*ti;c_[n]=C[n]*(a*ad);x_[n]=X[n]*(a*ai);A[n]=L[n]*tt;}
   auto P=[&](int n){V a=c_[n]+A[n],b=x_[n]+A[n];return (d_[n]*c_[n]*b+i_[n]*x_[n]*a)*(V)_mm256_rcp_ps(a*b);};
   float X0=expf(p[x0+x]),XS=expf(p[xs+x]),pp=x<2?expf(p[peerPrior+x]):0;
   V w=DT*ex2(-p[disc+x]*lg2(HZ/10+1));
   auto W=[&](float age){V z=HZ+age+X0,z2=z/(XS+max(p[kap],0.f)*max(age-st[s.base],0.f));z2*=z2;return ex2(p[pw+x]*lg2(z/50)+(p[pw2+x]-p[pw+x])/4*lg2(1+z2*z2));};
   w/=sum(w*W(0));
   if(x<2){quota[d]=s.nodes[2*pe+1];pr[d]=expf(p[dA+x])*powf(known/quota[d],p[dF+x])*(x?powf(1+(exp2f(r[pe].intake/16.f)-1)/quota[d],p[dI]):1);}
   M mm=(M)1<<me,mp=(M)1<<pe;
   for(int j=0;j<live.size();j++){if(inv[j]==0)continue;U&u=us[live[j]];float t=inv[j]*(1-tt);A[u.st]+=t;
    if(!(u.m&mm)||u.m&mp){for(int i=0;i<u.nh;i++)if(u.h[i].at<=tau[u.h[i].n])A[u.h[i].n]+=t;continue;}
    V sv=1-P(u.st);for(int i=0;i<u.nh;i++){int n=u.h[i].n;if(u.h[i].at<=tau[n])A[n]+=t,sv*=(1-P(n))*pri[n];}
    V g=w*sv*W(max(c.t-u.t,0.f));if(x<2)g*=P(pe)+pp*HZ/50;
    out.push_back({sum(g),live[j],d});}
  }}
};
