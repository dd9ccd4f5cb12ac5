// Parameters of today's planner.
int selfI=def2("selfI",lgt(.87),lgt(.78),1),peerI=def2("peerI",lgt(.76),lgt(.28),1),holdI=def2("holdI",lgt(.92),lgt(.8),1),upI=def2("upI",lgt(.7),lgt(.2),1);
int dQ=def2("dQ",log(1.1),log(1.7),.7),iQ=def2("iQ",log(6.8),log(50),1),peerQ=def2("peerQ",log(.07),log(.32),1),sat=def2("sat",log(47),log(77),.3),disc=def2("disc",1.25,.85,.4),dP=def2("dP",log(.001),log(.021),0);
int kap=def("kap",.6,.25),rival=def("rival",2.8,2),prior=def2("prior",log(5e-5),log(5e-5),1),outage=def("outage",.05,0);
// Extensions, whose defaults change nothing.
int pw=def2("x_pw",2.5,2.5,.5),holdD=def2("x_holdD",lgt(.99),lgt(.99),1.2),selfD=def("x_selfD",lgt(.99),1.2),selfQ=def2("x_selfQ",0,0,.8),sharp=def2("x_sharp",1,1,.3),riskE=def2("x_riskE",1,1,.2),peerE=def2("x_peerE",1,1,.25);
int cntE=def2("x_cntE",0,0,.3),qE=def2("x_qE",2,2,.6),satS=def("x_satS",.5,.3),w0=def2("x_w0",0,0,1),w1=def2("x_w1",0,0,.7),w7=def2("x_w7",0,0,.7),sameI=def2("x_sameI",0,0,1),closer=def("x_closer",0,.7),fixedP=def("x_fixedP",0,.7),stale=def2("x_stale",0,0,.5);
int tripD=def2("x_tripD",0,0,1),tripP=def2("x_tripP",0,0,.3),stQ=def("x_stQ",0,.7),leave=def("x_leave",0,.5),zero=def2("x_zero",0,0,.5),bF=def("x_bF",0,.25),bPw=def("x_bPw",0,0);
// Stays.
int sFree=def("s_free.s",0,1),sFreeR=def("s_free.r",0,1),sFreeB=def("s_free.b",0,1.5),sFreeM=def("s_free.m",1,1.5),sRes=def("s_res",log(120),.5),sBaseSlope=def("s_slope.b",1,.5),sBaseCnt=def("s_cnt.b",0,.7),sRel=def("s_rel",0,.5),sRate=def("s_rate",0,.7),sMode=def("s_mode",0,0);
const V HZ0={0,2,5,10,18,30,50,90},DT={1,2.5,4,6.5,10,16,30,20};
const int NF=40,NH=32;
struct Net{alignas(64) float w1[NF][NH],b1[NH],w2[NH][NH],b2[NH],w3[NH],b3,lin[NF];
 float run(const float*f,float*h1,float*h2)const{for(int j=0;j<NH;j++)h1[j]=b1[j];float o=b3;for(int i=0;i<NF;i++){o+=lin[i]*f[i];for(int j=0;j<NH;j++)h1[j]+=f[i]*w1[i][j];}
  for(int j=0;j<NH;j++)h1[j]=max(h1[j],0.f),o+=h1[j]*w3[j];return o;}
};
Net nets[3];int useNet=0;float netMix[3]={1,1,1};
struct Feat{float f[NF],g0;};
struct Model{vector<Feat> fs;Sc&s;const float*p;float in[2],pr[2],*quota,load;float meanRate=0;vector<float> baseRisk;
 Model(Sc&s,const float*p):s(s),p(p){}
 float price(int d,int used){float x=min(1.f,(used+1+in[d])/quota[d]);return pr[d]*x*x;}
 int carriers(U&u,Rec*r){int k=0;for(int i=0;i<u.nh;i++)k+=u.h[i].at<=r[u.h[i].n].tau&&r[u.h[i].n].hop==1;return k;}
 float reserve(Cand&k,U&u,int kind,int veh,Con&c,Rec*r,int left,bool first){
  float x;
  if(!p[sMode]){x=floorf(log2f(max(k.g,1e-12f)));if(kind==2)x=max(x,-2.f);return 120*max(-x,0.f);}
  if(kind==2)x=p[sBaseSlope]*log2f(max(k.g,1.f)/16)-p[sBaseCnt]*log2f(max(carriers(u,r),1));else x=log2f(max(k.g,1e-12f));
  x+=p[sRate]*log2f(c.cap/(c.end-c.t)/30);
  return expf(p[sRes])*max(p[sFree+kind]-x,0.f);}
 void rank(Con&c,Rec*r,int*e,bool*can,vector<int>&live,vector<U>&us,vector<Cand>&out){
  int N=s.N;V D[128],I[128],C[128],X[128];float q[128],mean[128];int tau[128];float S=c.stretch;V HZ=HZ0*S;
  for(int n=0;n<N;n++)tau[n]=r[n].tau;
  float sb=min(c.t-tau[s.base]/60.f,168.f);
  bool atBase=e[0]==s.base||e[1]==s.base;
  fs.clear();if(0){int d=e[0]==s.base;for(int j:live){U&u=us[j];if(u.m>>e[d]&1)out.push_back({c.t-u.t-p[rival]*log2f(1+carriers(u,r)),j,d});}return;}
  int x=s.nodes[e[0]].role==0||s.nodes[e[1]].role==0?0:1;
  for(int n=0;n<N;n++){D[n]=ld(r[n].D)/255;I[n]=ld(r[n].I)/255;C[n]=(ex2(ld(r[n].C)/16)-0.99f)/load;X[n]=(ex2(ld(r[n].X)/16)-0.99f)/load;mean[n]=0.02f+sum(D[n]+I[n])/8;}
  for(int n=0;n<N;n+=8)_mm256_storeu_ps(q+n,vpow(_mm256_loadu_ps(mean+n),p[qE+x]));
  static thread_local vector<float> inv;inv.resize(live.size());int known=0;
  for(int j=0;j<live.size();j++){U&u=us[live[j]];float t=q[u.st]*(p[stQ]?expf(p[stQ]):1);bool k=u.st==e[0]||u.st==e[1];for(int i=0;i<u.nh;i++)if(u.h[i].at<=tau[u.h[i].n])t+=q[u.h[i].n],k=1;known+=k&&!u.ghost;inv[j]=k?(u.ghost?1e-6:1)/t:0;}
  for(int d=0;d<2;d++)if(can[d]){int me=e[d],pe=e[1-d];
   V d_[128],i_[128],c_[128],x_[128];float A[128],ad=expf(p[dQ+x]),ai=expf(p[iQ+x]),TD=sg(p[holdD+x]),TI=sg(p[holdI+x]),TE=sg(p[holdI+x]+p[sameI+x]),TB=sg(p[upI+x]),sh=p[sharp+x];
   for(int n=0;n<N;n++){float a=1/q[n],td=TD,ti=s.nodes[n].role==0?0:r[n].hop>r[pe].hop?TB:r[n].hop==r[pe].hop?TE:TI;
    if(r[n].trip|r[n].plan)td=sg(p[holdD+x]+p[tripD+x]*(r[n].trip+r[n].plan)/255);
    if(p[stale+x]){float z=(c.t-tau[n]/60.f)/24;z=1-0.1f*p[stale+x]*z/(1+z);td=min(td*z,.999f);ti=min(ti*z,.999f);}
    if(n==me)ti=sg(p[selfI+x]),td=sg(p[selfD]),a*=expf(-p[selfQ+x]);else if(n==pe)td=.99,ti=sg(p[peerI+x]+(x?p[closer]*((r[pe].hop<r[me].hop)-(r[pe].hop>r[me].hop))+p[fixedP]*r[pe].fixed:0)),a*=expf(-p[peerQ+x]);
    d_[n]=D[n]*td;i_[n]=I[n]*ti;c_[n]=rcp(C[n]*(a*ad));x_[n]=rcp(X[n]*(a*ai));if(sh!=1)c_[n]=vpow(c_[n],sh);A[n]=0;}
   auto P=[&](int n){float a=A[n];V u=1+c_[n]*(sh==1?B(a):vpow(B(a),sh)),w=1+x_[n]*a;return (d_[n]*w+i_[n]*u)*rcp(u*w);};
   float XS=expf(p[sat+x])*powf(S,p[satS]),pp=expf(p[prior+x]);
   V w=DT*vpow(HZ0/10+1,-p[disc+x]);w[0]*=expf(p[w0+x]);w[1]*=expf(p[w1+x]);w[7]*=expf(p[w7+x]);
   auto W=[&](float age){V z=HZ+age+1,z2=z/(XS+max(p[kap],0.f)*max(age-sb,0.f));z2*=z2;return ex2(p[pw+x]*(lg2(z/50)-lg2(1+z2*z2)/4));};
   w/=sum(w*W(0));
   pr[d]=expf(p[dP+x])*powf(min(known/quota[d],16.f),1.5);in[d]=x?(exp2f(r[pe].intake/16.f)-1)/load:0;
   M mm=(M)1<<me,mp=(M)1<<pe;float tot=0;for(int j=0;j<live.size();j++)if(us[live[j]].m&mm)tot+=inv[j];
   A[me]=tot;V own=P(me);float unsent=0,oldest=0,mine=0,peers=0,fresh=0;for(int j=0;j<live.size();j++){U&u=us[live[j]];if(u.ghost)continue;fresh+=inv[j]&&c.t-u.t<24;peers+=(u.m&mp)!=0;if(u.m&mm){mine++;if(!u.nh)unsent++,oldest=max(oldest,c.t-u.t);}}
   float cf[NF];{auto L=[](float x){return logf(x);};float day=fresh+5;int k=18;
    cf[k++]=L(S);cf[k++]=L(1+max(sb,0.f))/2-1;cf[k++]=L(.02+unsent/day)/2+1;cf[k++]=L(1+max(oldest,0.f))/2-1;cf[k++]=L(.05+known/day);cf[k++]=L(.02+peers/day)/2+.5;cf[k++]=L(.02+mine/day)/2;
    cf[k++]=D[pe][2];cf[k++]=D[pe][4];cf[k++]=D[pe][6];cf[k++]=I[pe][3];cf[k++]=I[pe][5];cf[k++]=own[2];cf[k++]=own[4];cf[k++]=own[6];cf[k++]=L(.02+C[pe][5]/day)/2+1;
    cf[k++]=min(r[pe].hop,(uint8_t)4)/2.f-1;cf[k++]=x?clamp(r[me].hop-r[pe].hop,-1,1):0;cf[k++]=r[pe].fixed-r[me].fixed;cf[k++]=max(r[pe].trip,r[pe].plan)/255.f;cf[k++]=min(c.t/168,1.f)-1;cf[k++]=L(.02+(exp2f(r[pe].intake/16.f)-1)/load/day)/2+1;}
   int net=atBase?2:x;float cnt[41];for(int i=0;i<41;i++)cnt[i]=-1;
   for(int j=0;j<live.size();j++){if(inv[j]==0)continue;U&u=us[live[j]];float t=inv[j];
    if(!(u.m&mm)||u.m&mp){for(int i=0;i<u.nh;i++)if(u.h[i].at<=tau[u.h[i].n])A[u.h[i].n]+=t;continue;}
    V sv=B(1);int k=0,lastTau=0;for(int i=0;i<u.nh;i++){int n=u.h[i].n;if(u.h[i].at<=tau[n]&&n!=me)A[n]+=t,sv*=1-P(n),k++,lastTau=max(lastTau,tau[n]);}
    float age=max(c.t-u.t,0.f);sv=vmax(sv,B(1e-9));
    V pa=atBase?B(1):P(pe)+pp*HZ0,sv0=sv,pa0=pa;
    if(p[riskE+x]!=1)sv=vpow(sv,p[riskE+x]);
    if(p[peerE+x]!=1)pa=vpow(pa,p[peerE+x]);
    V f=w*W(age)*(1-own)*pa;float g=sum(f*sv),dep=k?max(lastTau/60.f-u.t,0.f):0;
    if(!x)g+=p[outage]*(expf(-dep/12)-expf(-age/12))*(sum(f)-g);
    if(cnt[k]<0)cnt[k]=powf(1+k,-p[cntE+x])*(k?1:expf(p[zero+x]));
    g=max(g*cnt[k],1e-9f);int car=carriers(u,r);float lastCopy=u.t;for(int i=0;i<u.nh;i++)if(u.h[i].at<=tau[u.h[i].n])lastCopy=max(lastCopy,u.h[i].at/60.f);
    float g1=g;if(atBase)g=powf(max(age+1-p[rival]*log2f(1+car)+8,1.f)/24,3);
    Feat F;memcpy(F.f,cf,sizeof cf);F.g0=g;
    V a=lg2(V{g1+1e-4f,1+age,1+max(age-sb,0.f),1.f+k,1.f+car,1+max(c.t-lastCopy,0.f),1+age/S/20,1+A[pe]*q[pe]})*V{.15,.5,.4,.6,.7,.4,1,.3}-V{-.5,2,1,1,.7,1,1,.7},b=lg2(sv0+.003f)*.25f+1;
    memcpy(F.f,&a,32);F.f[8]=b[0];F.f[9]=b[2];F.f[10]=b[3];F.f[11]=b[4];F.f[12]=b[6];F.f[13]=k==0;F.f[14]=pa0[2];F.f[15]=pa0[4];F.f[16]=pa0[6];F.f[17]=(sv0[3]+sv0[4])/2;
    if(useNet>>net&1){alignas(64) float h1[NH];g*=expf(clamp(nets[net].run(F.f,h1,0),-7.f,7.f));}
    out.push_back({g,live[j],d,(int)fs.size()});fs.push_back(F);}
  }}
};
