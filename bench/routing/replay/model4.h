int tD=def("tD",4,1),tI=def2("tI",1,-0.2,1),aD=def2("aD",-.4,-1.4,1),aI=def2("aI",-1,-2,1),hopT=def2("hopT",0,0,1);
int selfI=def2("selfI",3,2,1),peerI=def2("peerI",1.7,-1,1),peerPrior=def2("peerPrior",-4.5,-6,1),peerA=def2("peerA",-1,-2,1);
int pw=def2("pw",3.5,3.6,.7),xs=def2("xs",3.9,3.7,.3),disc=def2("disc",1.5,.9,.5),kap=def("kap",0.3,.3),xsT=def("xsT",0.5,.4),rival=def("rival",0,2);
int dA=def2("dA",-6,-3.8,1),dS=def2("dS",2,2,.6),dI=def("dI",1,.5),dU=def("dU",-1,1),selfT=def2("selfT",9,9,1.5),selfA=def2("selfA",0,0,1),hopE=def2("hopE",0,0,1),back=def("back",0,1);
const V HZ0={0,2,5,10,18,30,50,90},DT={1,2.5,4,6.5,10,16,30,20};
struct Model{Sc&s;const float*p;float in[2],pr[2],quota[2];int cx[2];
 Model(Sc&s,const float*p):s(s),p(p){}
 void note(Con&c,int*e){}
 float price(int d,int used){return pr[d]*powf(min(1.f,(used+1+in[d])/quota[d]),p[dS+cx[d]]);}
 void rank(Con&c,Rec*r,int*e,bool*can,int*used,vector<int>&live,vector<U>&us,vector<Cand>&out){
  int N=s.N;V D[128],I[128],C[128],X[128];float q[128];int tau[128];static bool old=getenv("OLD");float S=old?1:c.hist;V HZ=HZ0*S;
  for(int n=0;n<N;n++)tau[n]=r[n].tau;
  for(int d=0;d<2;d++)if(e[1-d]==s.base){for(int j:live){U&u=us[j];if(u.m>>e[d]&1){int k=0;for(int i=0;i<u.nh;i++)k+=u.h[i].at<=tau[u.h[i].n]&&r[u.h[i].n].hop==1;float g=-u.t-p[rival]*log2f(1+k);
    if(u.g){int n=0;for(int i=0;i<u.g;i++)if(us[u.mem[i]].dt<0)n++,g=-us[u.mem[i]].t-1;if(n>1)g-=10/expf(p[parW+2]);}out.push_back({g,j,d});}}return;}
  float sb=tau[s.base]?c.t-s.con(tau[s.base]-1)->t:c.t;
  for(int n=0;n<N;n++){D[n]=ld(r[n].D)/255;I[n]=ld(r[n].I)/255;C[n]=ex2(ld(r[n].C)/16)-0.99f;X[n]=ex2(ld(r[n].X)/16)-0.99f;q[n]=0.02f+sum(D[n]+I[n])/8;q[n]*=q[n];}
  static thread_local vector<float> inv;inv.resize(live.size());int known=0;
  for(int j=0;j<live.size();j++){U&u=us[live[j]];float t=q[u.st];bool k=u.st==e[0]||u.st==e[1];for(int i=0;i<u.nh;i++)if(u.h[i].at<=tau[u.h[i].n])t+=q[u.h[i].n],k=1;known+=k&&!u.g;inv[j]=k?(u.g?1e-3:1)/t:0;}
  for(int d=0;d<2;d++)if(can[d]){int me=e[d],pe=e[1-d],x=s.nodes[2*me]==0?0:1;cx[d]=x;
   V d_[128],i_[128],c_[128],x_[128];float A[128],ad=expf(-p[aD+x]),ai=expf(-p[aI+x]),TD=sg(p[tD]),TI=sg(p[tI+x]),TE=sg(p[tI+x]+p[hopE+x]),TB=sg(p[tI+x]+p[hopT+x]);
   for(int n=0;n<N;n++){float a=1/q[n],ti=s.nodes[2*n]==0?0:r[n].hop>r[pe].hop?TB:r[n].hop==r[pe].hop?TE:TI;
    if(n==me)ti=sg(p[selfI+x]),a*=expf(-p[selfA+x]);else if(n==pe)ti=sg(p[peerI+x]+(x?p[back]*((r[pe].hop>r[me].hop)-(r[pe].hop<r[me].hop)):0)),a*=expf(-p[peerA+x]);
    d_[n]=D[n]*TD;i_[n]=I[n]*ti;c_[n]=C[n]*(a*ad);x_[n]=X[n]*(a*ai);A[n]=0;}
   auto P=[&](int n){V a=c_[n]+A[n],b=x_[n]+A[n];return (d_[n]*c_[n]*b+i_[n]*x_[n]*a)*(V)_mm256_rcp_ps(a*b);};
   float XS=expf(p[xs+x])*powf(S,p[xsT]),pp=expf(p[peerPrior+x]);
   V w=DT*ex2(-p[disc+x]*lg2(HZ0/10+1));
   auto W=[&](float age){V z=HZ+age+1,z2=z/(XS+max(p[kap],0.f)*max(age-sb,0.f));z2*=z2;return ex2(p[pw+x]*(lg2(z/50)-lg2(1+z2*z2)/4));};
   w/=sum(w*W(0));
   quota[d]=s.nodes[2*pe+1];pr[d]=expf(p[dA+x])*powf(min(known/quota[d],16.f),1.5);in[d]=x?sg(p[dU])*(exp2f(r[pe].intake/16.f)-1):0;
   M mm=(M)1<<me,mp=(M)1<<pe;float ST=sg(p[selfT+x]),tot=0,ah=0;for(int j=0;j<live.size();j++)if(us[live[j]].m&mm)tot+=inv[j];
   for(int j=0;j<live.size();j++){if(inv[j]==0)continue;U&u=us[live[j]];float t=inv[j];if(u.m&mm)ah+=t,A[me]=ah+ST*(tot-ah)-t;A[u.st]+=t;bool no=!(u.m&mm)||u.m&mp;
    if(no&&(x||!p[parG])){for(int i=0;i<u.nh;i++)if(u.h[i].at<=tau[u.h[i].n])A[u.h[i].n]+=t;continue;}
    V sv=B(1);for(int i=0;i<u.nh;i++){int n=u.h[i].n;if(u.h[i].at<=tau[n])A[n]+=t,sv*=1-P(n);}
    u.risk=sv;sv*=1-P(u.st);if(no)continue;
    if(u.g){sv*=expf(p[parW+x]);if(!x){V z=B(1),o=B(0);for(int i=0;i<u.g;i++){U&m=us[u.mem[i]];if(m.dat>tau[s.base])o=o*(1-m.risk)+z*m.risk,z*=1-m.risk;}sv*=o;}}
    out.push_back({sum(w*sv*W(max(c.t-u.t,0.f))*(P(pe)+pp*HZ0/50)),live[j],d});}
  }}
};
