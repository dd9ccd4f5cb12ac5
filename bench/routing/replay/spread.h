// Parameters of today's planner.
int selfI=def2("selfI",lgt(.87),lgt(.78),1),peerI=def2("peerI",lgt(.76),lgt(.28),1),holdI=def2("holdI",lgt(.92),lgt(.8),1),upI=def2("upI",lgt(.7),lgt(.2),1);
int dQ=def2("dQ",log(1.1),log(1.7),.7),iQ=def2("iQ",log(6.8),log(50),1),peerQ=def2("peerQ",log(.07),log(.32),1),sat=def2("sat",log(47),log(77),.3),disc=def2("disc",1.25,.85,.4),dP=def2("dP",log(.001),log(.021),0);
int kap=def("kap",.6,.25),rival=def("rival",2.8,2),prior=def2("prior",log(5e-5),log(5e-5),1),outage=def("outage",.05,0);
// Extensions, whose defaults change nothing.
int pw=def2("x_pw",2.5,2.5,.5),holdD=def2("x_holdD",lgt(.99),lgt(.99),1.2),selfD=def("x_selfD",lgt(.99),1.2),selfQ=def2("x_selfQ",0,0,.8),sharp=def2("x_sharp",1,1,.3),riskE=def2("x_riskE",1,1,.2),peerE=def2("x_peerE",1,1,.25);
int cntE=def2("x_cntE",0,0,.3),qE=def2("x_qE",2,2,.6),satS=def("x_satS",.5,.3),w0=def2("x_w0",0,0,1),w1=def2("x_w1",0,0,.7),w7=def2("x_w7",0,0,.7),sameI=def2("x_sameI",0,0,1),closer=def("x_closer",0,.7),fixedP=def("x_fixedP",0,.7),stale=def2("x_stale",0,0,.5);
int tripD=def2("x_tripD",0,0,1),tripP=def2("x_tripP",0,0,.3),stQ=def("x_stQ",0,.7),leave=def("x_leave",0,.5),zero=def2("x_zero",0,0,.5),bF=def("x_bF",0,.25),bPw=def("x_bPw",0,0);
int lam=def2("o_lam",-12,-12,1),lamE=def2("o_lamE",0,0,.3),lamS=def2("o_lamS",0,0,.4),idle=def("idle",0,0);
int smooth=def("smooth",0,0),smoothK=def("smoothK",7,0);
// Stays.
int sFree=def("s_free.s",0,1),sFreeR=def("s_free.r",0,1),sFreeB=def("s_free.b",0,1.5),sFreeM=def("s_free.m",1,1.5),sRes=def("s_res",log(120),.5),sBaseSlope=def("s_slope.b",1,.5),sBaseCnt=def("s_cnt.b",0,.7),sRel=def("s_rel",0,.5),sRate=def("s_rate",0,.7),sMode=def("s_mode",0,0);
const V HZ0={0,2,5,10,18,30,50,90},DT={1,2.5,4,6.5,10,16,30,20};

int alpha=def2("alpha",0,0,1),dcy=def2("decay",0,0,.3),bComp=def("bComp",0,2),ant=def("ant",0,.2),antR=def("antR",0,.2);
struct Model{Sc&s;const float*p;float in[2],pr[2],*quota,load;int K;
 Model(Sc&s,const float*p):s(s),p(p),K(p[KK]){}
 float price(int d,int used){float x=min(1.f,(used+1+in[d])/quota[d]);return pr[d]*x*x;}
 float reserve(Cand&k,U&u,int kind,int veh,Con&c,Rec*r,int left,bool first){
  float x=kind==2?p[sBaseSlope]*log2f(max(k.g,1.f)/16):log2f(max(k.g,1e-12f));return expf(p[sRes])*max(p[sFree+kind]-x,0.f);}
 void rank(Con&c,Rec*r,int*e,bool*can,vector<int>&live,vector<U>&us,vector<Cand>&out){
  int N=s.N;V D[128],I[128],C[128],X[128];float q[128],mean[128];int tau[128];float S=c.stretch;V HZ=HZ0*S;
  for(int n=0;n<N;n++)tau[n]=r[n].tau;
  int tb=tau[s.base];float sb=min(c.t-tb/60.f,168.f);
  if(e[0]==s.base||e[1]==s.base){int d=e[0]==s.base,me=e[d];for(int j:live){U&u=us[j];if(!u.cnt[me]||u.nb>=K)continue;
    if(me==u.st){for(int i=u.nb;i<K;i++)out.push_back({c.t-u.t,j,d,-1});continue;}
    int n=0;for(int i=0;i<u.np;i++)n+=u.pc[i].m>>me&1&&u.pc[i].bat==1<<30;
    for(int i=0;i<u.np;i++){Pc&z=u.pc[i];if(z.m>>me&1&&z.bat==1<<30){int k=0;for(int h=0;h<z.nh;h++)k+=z.h[h].at<=tau[z.h[h].n]&&r[z.h[h].n].hop==1;out.push_back({c.t-u.t-p[rival]*log2f(1+k)-(n+u.nb<K)*p[bComp],j,d,i});}}}return;}
  int x=s.nodes[e[0]].role==0||s.nodes[e[1]].role==0?0:1;
  for(int n=0;n<N;n++){D[n]=ld(r[n].D)/255;I[n]=ld(r[n].I)/255;C[n]=(ex2(ld(r[n].C)/16)-0.99f)/load;X[n]=(ex2(ld(r[n].X)/16)-0.99f)/load;mean[n]=0.02f+sum(D[n]+I[n])/8;}
  for(int n=0;n<N;n+=8)_mm256_storeu_ps(q+n,vpow(_mm256_loadu_ps(mean+n),p[qE+x]));
  static thread_local vector<float> inv;static thread_local vector<int> miss;inv.resize(live.size());miss.resize(live.size());int known=0;
  for(int j=0;j<live.size();j++){U&u=us[live[j]];float t=0;bool k=u.st==e[0]||u.st==e[1];int ms=K;
   for(int i=0;i<u.np;i++){Pc&z=u.pc[i];if(z.bat<=tb){ms--;continue;}for(int h=0;h<z.nh;h++)if(z.h[h].at<=tau[z.h[h].n])t+=q[z.h[h].n],k=1;}
   t+=q[u.st]*ms;known+=k*K;miss[j]=ms;inv[j]=k&&ms>0?ms/t/K:0;}
  float al=sg(p[alpha+x]),dec[17];for(int i=0;i<17;i++)dec[i]=expf(-p[dcy+x]*i*4/K);
  for(int d=0;d<2;d++)if(can[d]){int me=e[d],pe=e[1-d];bool isSt=s.nodes[me].role==0;
   V d_[128],i_[128],c_[128],x_[128];float A[128],ad=expf(p[dQ+x]),ai=expf(p[iQ+x]),TD=sg(p[holdD+x]),TI=sg(p[holdI+x]),TB=sg(p[upI+x]);
   for(int n=0;n<N;n++){float a=1/q[n],td=TD,ti=s.nodes[n].role==0?0:r[n].hop>r[pe].hop?TB:TI;
    if(n==me)ti=sg(p[selfI+x]),td=sg(p[selfD]);else if(n==pe)td=.99,ti=sg(p[peerI+x]),a*=expf(-p[peerQ+x]);
    d_[n]=D[n]*td;i_[n]=I[n]*ti;c_[n]=rcp(C[n]*(a*ad));x_[n]=rcp(X[n]*(a*ai));A[n]=0;}
   auto P=[&](int n){float a=A[n];V u=1+c_[n]*a,w=1+x_[n]*a;return (d_[n]*w+i_[n]*u)*rcp(u*w);};
   float XS=expf(p[sat+x])*powf(S,p[satS]),pp=expf(p[prior+x]);
   V w=DT*vpow(HZ0/10+1,-p[disc+x]);
   auto W=[&](float age){V z=HZ+age+1,z2=z/(XS+max(p[kap],0.f)*max(age-sb,0.f));z2*=z2;return ex2(p[pw+x]*(lg2(z/50)-lg2(1+z2*z2)/4));};
   w/=sum(w*W(0));
   pr[d]=expf(p[dP+x])*powf(min(known/quota[d],16.f),1.5);in[d]=x?K*(exp2f(r[pe].intake/16.f)-1)/load:0;
   M mm=(M)1<<me,mp=(M)1<<pe;float tot=0;for(int j=0;j<live.size();j++)tot+=inv[j]*min((int)us[live[j]].cnt[me],miss[j]);
   A[me]=tot;V own=P(me);
   for(int j=0;j<live.size();j++){if(inv[j]==0)continue;U&u=us[live[j]];float t=inv[j];int ms=miss[j],m=0;
    for(int i=0;i<u.np;i++){Pc&z=u.pc[i];if(z.bat<=tb)continue;m+=!!(z.m&mp);for(int h=0;h<z.nh;h++)if(z.h[h].at<=tau[z.h[h].n]&&z.h[h].n!=me)A[z.h[h].n]+=t;}
    int room=min(ms-m,K-u.cnt[pe]);if(!u.cnt[me]||room<=0)continue;int need=ms-m;
    V dp[16],tp[16];for(int i=0;i<need;i++)dp[i]=B(!i);pair<float,int> cs[48];int n=0,ng=0;
    struct G{V rk;M m;int n;bool mine;float s;uint8_t id[16];}gs[48];
    auto add=[&](V*o,V rk,int c){for(int i=need-1;i>=0;i--)o[i]=dp[i]*rk+(i>=c?dp[i-c]*(1-rk):B(0));};
    auto cost=[&](V*dp,int moved){V o=B(0);for(int i=0;i+moved<need;i++)o+=dp[i]*(al+(1-al)*(need-moved-i)/ms);return o;};
    for(int i=0;i<u.np;i++){Pc&z=u.pc[i];if(z.bat<=tb||z.m&mp)continue;M km=z.m&mm;for(int h=0;h<z.nh;h++)if(z.h[h].at<=tau[z.h[h].n])km|=(M)1<<z.h[h].n;
     if(!km)continue;int k=0;while(k<ng&&gs[k].m!=km)k++;if(k==ng){ng++;V rk=B(1);for(int h=0;h<z.nh;h++){int v=z.h[h].n;if(z.h[h].at<=tau[v]&&v!=me)rk*=1-P(v);}gs[k].rk=rk;gs[k].m=km;gs[k].n=0;gs[k].mine=!!(km&mm);gs[k].s=sum(rk);}
     gs[k].id[gs[k].n++]=i;}
    int mine[48],nm=0;for(int k=0;k<ng;k++)if(gs[k].mine)mine[nm++]=k,n+=gs[k].n;else add(dp,gs[k].rk,gs[k].n);
    if(isSt){gs[ng].rk=B(1);gs[ng].n=n=room;mine[nm++]=ng;}else sort(mine,mine+nm,[&](int a,int b){return gs[a].s<gs[b].s;});
    if(!n)continue;
    float age=max(c.t-u.t,0.f);V f=w*W(age)*(1-own)*(P(pe)+pp*HZ0)*(float)ms;float g[16];V after=cost(dp,n);
    {int i=n;for(int k=0;k<nm;k++){G&z=gs[mine[k]];for(int t=1;t<=z.n;t++){i--;add(tp,z.rk,t);V before=cost(tp,i);g[i]=max(sum(f*(before-after)),1e-12f)*dec[min(m+i,16)];after=before;cs[i].second=isSt?-1:z.id[t-1];}add(dp,z.rk,z.n);}}
    n=min(n,room);
    float bonus=isSt?1+p[smooth]*after[7]:1;
    for(int i=0;i<n;){int be=i;float best=-1,acc=0;for(int k=i;k<n;k++){acc+=g[k];if(acc/(k-i+1)>=best)best=acc/(k-i+1),be=k;}for(;i<=be;i++)out.push_back({best*bonus*(1-1e-5f*i),live[j],d,cs[i].second});}
   }}}
};
