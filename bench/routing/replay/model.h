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
int zW=def("zW",log(12),.6),zPw=def2("zPw",0,0,1),zCnt=def2("zCnt",0,0,.7),zSm=def2("zSm",0,0,1),zZ=def("zZ",0,1),zRiv=def("zRiv",0,6),zRisk=def2("zRisk",0,0,.7),zK=def2("zK",0,0,1),zMode=def("zMode",0,0);
int yPw=def2("yPw",0,0,1),yCnt=def2("yCnt",0,0,.7),ySm=def2("ySm",0,0,1),zFree=def2("s_z",0,0,2),zFreeB=def("s_z.b",0,2);
int yS=def2("yS",0,0,.7),yE=def("yE",1,.4),sEarn=def("s_earn",0,.5),sEarnF=def("s_earnF",0,1),sMeetCost=def("s_rank",0,1);
// Stays.
int sFree=def("s_free.s",0,1),sFreeR=def("s_free.r",0,1),sFreeB=def("s_free.b",0,1.5),sFreeM=def("s_free.m",1,1.5),sRes=def("s_res",log(120),.5),sBaseSlope=def("s_slope.b",1,.5),sBaseCnt=def("s_cnt.b",0,.7),sRel=def("s_rel",0,.5),sRate=def("s_rate",0,.7),sMode=def("s_mode",0,0);
const V HZ0={0,2,5,10,18,30,50,90},DT={1,2.5,4,6.5,10,16,30,20};
struct Model{Sc&s;const float*p;float in[2],pr[2],*quota,load;float meanRate=0,zz=0,yy=0,earned[128]={},first_[128]={};float level[128]={},meanCap[128]={};
 Model(Sc&s,const float*p):s(s),p(p){}
 float price(int d,int used){float x=min(1.f,(used+1+in[d])/quota[d]);return pr[d]*x*x;}
 int carriers(U&u,Rec*r){int k=0;for(int i=0;i<u.nh;i++)k+=u.h[i].at<=r[u.h[i].n].tau&&r[u.h[i].n].hop==1;return k;}
 float reserve(Cand&k,U&u,int kind,int veh,Con&c,Rec*r,int left,bool first){
  float x;
  if(!p[sMode]){x=floorf(log2f(max(k.g,1e-12f)));if(kind==2)x=max(x,-2.f);return 120*max(-x,0.f);}
  if(kind==2)x=p[sBaseSlope]*log2f(max(k.g,1.f)/16)-p[sBaseCnt]*log2f(max(carriers(u,r),1));else x=log2f(max(k.g,1e-12f));
  x+=p[sRate]*log2f(c.cap/(c.end-c.t)/30);
  float er=log2f((earned[veh]+300)/((c.t-first_[veh])/24+1)/300);return expf(p[sRes])*exp2f(p[sEarn]*er)*max(p[sEarnF]*er+p[sFree+kind]+zz*p[zFree+min(kind,2)]-x,0.f);}
 void rank(Con&c,Rec*r,int*e,bool*can,vector<int>&live,vector<U>&us,vector<Cand>&out){
  int N=s.N;V D[128],I[128],C[128],X[128];float q[128],mean[128];int tau[128];float S=c.stretch;V HZ=HZ0*S;
  for(int n=0;n<N;n++)tau[n]=r[n].tau;
  float sb=min(c.t-tau[s.base]/60.f,168.f);
  {float wait=0;for(int j:live){U&u=us[j];if(u.nh&&u.h[0].at<=tau[u.st])continue;wait=max(wait,tau[u.st]/60.f-u.t);break;}
   wait/=expf(p[zW])*(p[zMode]?S:1);zz=wait*wait/(1+wait*wait);}
  bool atBase=e[0]==s.base||e[1]==s.base;
  if(atBase&&!p[bF]){int d=e[0]==s.base;for(int j:live){U&u=us[j];if(u.m>>e[d]&1)out.push_back({c.t-u.t-(p[rival]+zz*p[zRiv])*log2f(1+carriers(u,r)),j,d});}return;}
  int x=s.nodes[e[0]].role==0||s.nodes[e[1]].role==0?0:1;
  for(int n=0;n<N;n++){D[n]=ld(r[n].D)/255;I[n]=ld(r[n].I)/255;C[n]=(ex2(ld(r[n].C)/16)-0.99f)/load;X[n]=(ex2(ld(r[n].X)/16)-0.99f)/load;mean[n]=0.02f+sum(D[n]+I[n])/8;}
  for(int n=0;n<N;n+=8)_mm256_storeu_ps(q+n,vpow(_mm256_loadu_ps(mean+n),p[qE+x]));
  static thread_local vector<float> inv;inv.resize(live.size());int known=0;
  for(int j=0;j<live.size();j++){U&u=us[live[j]];float t=q[u.st]*(p[stQ]?expf(p[stQ]):1);bool k=u.st==e[0]||u.st==e[1];for(int i=0;i<u.nh;i++)if(u.h[i].at<=tau[u.h[i].n])t+=q[u.h[i].n],k=1;known+=k;inv[j]=k?1/t:0;}
  for(int d=0;d<2;d++)if(can[d]){int me=e[d],pe=e[1-d];
   V d_[128],i_[128],c_[128],x_[128];float A[128],ad=expf(p[dQ+x]),ai=expf(p[iQ+x]),TD=sg(p[holdD+x]),TI=sg(p[holdI+x]),TE=sg(p[holdI+x]+p[sameI+x]),TB=sg(p[upI+x]),sh=p[sharp+x];
   for(int n=0;n<N;n++){float a=1/q[n],td=TD,ti=s.nodes[n].role==0?0:r[n].hop>r[pe].hop?TB:r[n].hop==r[pe].hop?TE:TI;
    if(r[n].trip|r[n].plan)td=sg(p[holdD+x]+p[tripD+x]*(r[n].trip+r[n].plan)/255);
    if(p[stale+x]){float z=(c.t-tau[n]/60.f)/24;z=1-0.1f*p[stale+x]*z/(1+z);td=min(td*z,.999f);ti=min(ti*z,.999f);}
    if(n==me)ti=sg(p[selfI+x]),td=sg(p[selfD]),a*=expf(-p[selfQ+x]);else if(n==pe)td=.99,ti=sg(p[peerI+x]+(x?p[closer]*((r[pe].hop<r[me].hop)-(r[pe].hop>r[me].hop))+p[fixedP]*r[pe].fixed:0)),a*=expf(-p[peerQ+x]);
    d_[n]=D[n]*td;i_[n]=I[n]*ti;c_[n]=rcp(C[n]*(a*ad));x_[n]=rcp(X[n]*(a*ai));if(sh!=1)c_[n]=vpow(c_[n],sh);A[n]=0;}
   auto P=[&](int n){float a=A[n];V u=1+c_[n]*(sh==1?B(a):vpow(B(a),sh)),w=1+x_[n]*a;return (d_[n]*w+i_[n]*u)*rcp(u*w);};
   float y;{float tot=0;for(int j=0;j<live.size();j++)if(us[live[j]].m>>me&1)tot+=inv[j];tot*=q[me];y=powf(tot/(C[me][4]*D[me][4]+X[me][4]+.01f)*expf(p[yS+x]),p[yE]);y/=1+y;yy=y;}
   if(p[zMode]==2){float sole=0;for(int j:live){U&u=us[j];if(!(u.m>>me&1))continue;bool o=0;for(int i=0;i<u.nh;i++){int n=u.h[i].n;o|=n!=me&&u.h[i].at<=tau[n]&&(!x||r[n].hop<=r[me].hop);}sole+=!o;}
    float t=sole/(C[me][4]*D[me][4]+X[me][4]+.01f)*expf(p[zK+x]);zz=t*t/(1+t*t);}
   float PW=p[pw+x]+zz*p[zPw+x]+y*p[yPw+x],CE=p[cntE+x]+zz*p[zCnt+x]+y*p[yCnt+x],SM=(1+(x?0:p[smooth]))*expf(zz*p[zSm+x]+y*p[ySm+x])-1,RE=p[riskE+x]*expf(zz*p[zRisk+x]);
   float XS=expf(p[sat+x])*powf(S,p[satS]),pp=expf(p[prior+x]);
   V w=DT*vpow(HZ0/10+1,-p[disc+x]);w[0]*=expf(p[w0+x]);w[1]*=expf(p[w1+x]);w[7]*=expf(p[w7+x]);
   auto W=[&](float age){V z=HZ+age+1,z2=z/(XS+max(p[kap],0.f)*max(age-sb,0.f));z2*=z2;return ex2(PW*(lg2(z/50)-lg2(1+z2*z2)/4));};
   w/=sum(w*W(0));
   pr[d]=expf(p[dP+x])*powf(min(known/quota[d],16.f),1.5);in[d]=x?(exp2f(r[pe].intake/16.f)-1)/load:0;
   M mm=(M)1<<me,mp=(M)1<<pe;float tot=0;for(int j=0;j<live.size();j++)if(us[live[j]].m&mm)tot+=inv[j];
   A[me]=tot;V own=P(me);float lambda=expf(p[lam+x])*powf(level[me]+.01f,p[lamE+x]),sumG=0,nG=0,she=expf(p[lamS+x]);int first=out.size();float cnt[41];for(int i=0;i<41;i++)cnt[i]=-1;
   for(int j=0;j<live.size();j++){if(inv[j]==0)continue;U&u=us[live[j]];float t=inv[j];
    if(!(u.m&mm)||u.m&mp){for(int i=0;i<u.nh;i++)if(u.h[i].at<=tau[u.h[i].n])A[u.h[i].n]+=t;continue;}
    V sv=B(1);int k=0,lastTau=0;for(int i=0;i<u.nh;i++){int n=u.h[i].n;if(u.h[i].at<=tau[n]&&n!=me)A[n]+=t,sv*=1-P(n),k++,lastTau=max(lastTau,tau[n]);}
    float age=max(c.t-u.t,0.f);sv=vmax(sv,B(1e-9));
    if(atBase){out.push_back({(age+1)*powf(sum(sv*V{0,.1,.2,.3,.2,.2,0,0})+.02f,p[bF]*.3f)-p[rival]*log2f(1+carriers(u,r)),live[j],d});continue;}
    if(RE!=1)sv=vpow(sv,RE);
    V pa=P(pe)+pp*HZ0;if(p[peerE+x]!=1)pa=vpow(pa,p[peerE+x]);
    V wa=w*W(age),f=wa*(1-own)*pa;float g=sum(f*sv);
    {V z=wa*sv*own;float G0=sum(z),G1=G0-sum(z*pa);auto psi=[&](float G){return she==1?G*lambda/(G+lambda):G*powf(1+powf(G/lambda+1e-9f,she),-1/she);};g+=psi(G0)-psi(G1);sumG+=sqrtf(G0),nG++;}
    if(!x){float dep=k?max(lastTau/60.f-u.t,0.f):0;g+=p[outage]*(expf(-dep/12)-expf(-age/12))*(sum(f)-g);}
    if(cnt[k]<0)cnt[k]=powf(1+k,-CE)*(k?1:expf(p[zero+x]+zz*p[zZ]));
    g*=1+SM*sv[(int)p[smoothK]];out.push_back({g*cnt[k],live[j],d});}
   if(nG)level[me]=sumG*sumG/nG/nG;
   meanCap[pe]+=(c.cap/load-meanCap[pe])*(meanCap[pe]?.1f:1);
   if(p[idle]&&x&&!atBase&&out.size()-first<.3*meanCap[pe]+.5*(first%2))for(int j=first;j<out.size();j++)out[j].g=p[idle]>0?c.t-us[out[j].u].t:.03;
  }}
};
