#include <bits/stdc++.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <fcntl.h>
#include <immintrin.h>
using namespace std;
typedef float V __attribute__((vector_size(32))); typedef int VI __attribute__((vector_size(32)));
static inline V B(float x){return _mm256_set1_ps(x);}
static inline V vmax(V a,V b){return _mm256_max_ps(a,b);} static inline V vmin(V a,V b){return _mm256_min_ps(a,b);}
static inline V rcp(V a){return _mm256_rcp14_ps(a);}
static inline V ex2(V x){x=vmax(x,B(-100));V f=_mm256_floor_ps(x),r=x-f;V p=1+r*(0.6951f+r*(0.2262f+r*0.0787f));return (V)((VI)p+(__builtin_convertvector(f,VI)<<23));}
static inline V lg2(V x){VI i=(VI)x;V e=__builtin_convertvector((i>>23)-127,V),m=(V)((i&0x7fffff)|0x3f800000)-1;return e+m*(1.4381f+m*(-0.6749f+m*(0.3172f+m*-0.0804f)));}
static inline V vpow(V x,float e){return ex2(e*lg2(x+1e-20f));}
static inline float sum(V v){return v[0]+v[1]+v[2]+v[3]+v[4]+v[5]+v[6]+v[7];}
static inline V ld(const uint8_t*p){return _mm256_cvtepi32_ps(_mm256_cvtepu8_epi32(_mm_loadl_epi64((const __m128i*)p)));}
static inline float sg(float x){return 1/(1+expf(-x));} static inline float lgt(float p){return logf(p/(1-p));}
struct Rec{uint8_t D[8],I[8],C[8],X[8];uint16_t tau;uint8_t hop,nv,intake,fixed,trip,plan;};
struct Con{float a,b,t,end,cap,stretch;};
struct Nd{float role,disk,fixed,complies;};
struct Sc{string name,var,fam;int N,NC,NU,base;Nd*nodes;float*units;char*cons;
 Con*con(int i){return (Con*)(cons+(size_t)i*(24+40*N));}};
vector<Sc> S;
vector<string> PN;vector<float> P0,PS;
int def(string n,float v,float s){PN.push_back(n);P0.push_back(v);PS.push_back(s);return PN.size()-1;}
int def2(string n,float a,float b,float s){int i=def(n+".s",a,s);def(n+".r",b,s);return i;}
struct H{uint16_t n,at;};
typedef unsigned __int128 M;
struct Pc{M m;int bat,nh;H h[30];};
struct U{float t,dt,first;int st,dat,np,nb;uint8_t cnt[128];Pc pc[48];};
struct Res{float obj,tail,p99,p50,mean,link,budget,share,stationShare;};
struct Cand{float g;int u,dir,pc;};int KK=def("K",1,0);
int Meet=def("meet",0,0),Stays=def("stays",0,0),Blind=def("blind",0,0),Load=def("load",1,0),MaxStay=def("maxStay",600,0),MaxCredit=def("maxCredit",3600,0),LinkW=def("linkW",0.02,0);
int CapS=def("capS",1,0),CapR=def("capR",1,0),CapB=def("capB",1,0);
#include MODEL
Res run(Sc&s,const float*p,uint32_t seed,float load,float blind=0){
 static thread_local vector<U> us; int N=s.N,NU=0,K=p[KK]; us.resize(s.NU/4+8); mt19937 rg(seed); auto rnd=[&]{return (rg()>>8)/16777216.f;};
 {vector<int> cnt(N,seed%4);for(int i=0;i<s.NU;i++){int st=s.units[2*i+1];if(++cnt[st]%4)continue;if(NU==us.size())break;U&u=us[NU++];u.t=s.units[2*i];u.st=st;u.dat=1<<30;u.dt=-1;u.np=u.nb=0;memset(u.cnt,0,128);u.cnt[st]=K;}}
 int hi=0,left=NU; double meetS=0,link=0,stayS=0,stayStation=0,contactS=0,stopS=0; vector<Cand> cs; vector<int> live,lo(N,0); Model md(s,p); vector<float> credit(N,0),until(N,0);
 for(int ci=0;ci<s.NC&&left;ci++){Con&c=*s.con(ci);Rec*r=(Rec*)(&c+1);int e[2]={(int)c.a,(int)c.b},now=max(c.t*60,0.f);float r1=rnd(),r2=rnd();
  while(hi<NU&&us[hi].t<(c.t+c.end)/2)hi++;
  int tb=r[s.base].tau,l=max(lo[e[0]],lo[e[1]]);while(l<hi&&us[l].dat<=tb)l++;lo[e[0]]=lo[e[1]]=l;
  int veh=-1;for(int d=0;d<2;d++){int n=e[d];if(s.nodes[n].fixed)continue;float add=max(c.end-max(c.t,until[n]),0.f)*3600;until[n]=max(until[n],c.end);contactS+=add;
   credit[n]=min(credit[n]+p[Stays]*add,p[MaxCredit]);if(s.nodes[n].complies&&s.nodes[e[1-d]].fixed)veh=n;}
  int veh2=-1;if(p[Meet]&&p[Stays]&&s.nodes[e[0]].complies&&s.nodes[e[1]].complies)veh=e[0],veh2=e[1];
  float secs=(c.end-c.t)*3600,fcap=K*c.cap/load*p[e[0]==s.base||e[1]==s.base?CapB:s.nodes[e[0]].role==0||s.nodes[e[1]].role==0?CapS:CapR],unitS=secs/fcap;if(veh>=0&&veh2<0){stopS+=secs;fcap*=1+blind;stayS+=blind*secs;}
  int cap=fcap+r1;if(p[Stays]==0)veh=-1;
  if(!cap&&veh<0)continue;
  bool can[2];for(int d=0;d<2;d++)can[d]=e[d]!=s.base&&s.nodes[e[1-d]].role!=0;
  live.clear();int nc[2]={0,0},used[2]={0,0};M m0=(M)1<<e[0],m1=(M)1<<e[1];
  for(int i=l;i<hi;i++){U&u=us[i];if(u.dat<=tb)continue;live.push_back(i);int x=u.cnt[e[0]],y=u.cnt[e[1]];used[0]+=x;used[1]+=y;nc[0]+=x&&y<K;nc[1]+=y&&x<K;}
  float quota[2]={K*s.nodes[e[1]].disk/load,K*s.nodes[e[0]].disk/load};
  for(int d=0;d<2;d++)can[d]=can[d]&&nc[d]&&used[1-d]+1<=quota[d];
  if(!can[0]&&!can[1])continue;
  cs.clear();md.load=load;md.quota=quota;md.rank(c,r,e,can,live,us,cs);
  auto cmp=[](const Cand&a,const Cand&b){return a.g<b.g;};make_heap(cs.begin(),cs.end(),cmp);float spent=0;int kind=e[0]==s.base||e[1]==s.base?2:s.nodes[e[0]].role==0||s.nodes[e[1]].role==0?0:1;
  if(veh2>=0)kind=3;
  while(cs.size()){pop_heap(cs.begin(),cs.end(),cmp);Cand k=cs.back();cs.pop_back();int to=e[1-k.dir];U&u=us[k.u];if(to==s.base?u.nb>=K:u.cnt[to]>=K)continue;if(k.pc<0&&u.np==48)continue;
   if(to!=s.base){if(!can[k.dir]){if(!can[1-k.dir])break;continue;}
    if(used[1-k.dir]+1>quota[k.dir]||k.g<md.price(k.dir,used[1-k.dir])){can[k.dir]=0;continue;}}
   if(cap>0)cap--;else{ if(veh<0)break;
    float allowed=min((veh2<0?credit[veh]:min(credit[veh],credit[veh2]))-md.reserve(k,u,kind,veh,c,r,cs.size(),spent==0),p[MaxStay]-spent);if(allowed<(spent?1:30))break;
    float t=min(allowed,unitS);credit[veh]-=t;if(veh2>=0)credit[veh2]-=t,meetS+=2*t,stayS-=t;spent+=t;stayS+=t;stayStation+=kind==0?t:0;if(t<unitS){veh=-1;if(r2*unitS>t)break;}}
   link++;
   if(k.pc<0){k.pc=u.np++;u.pc[k.pc].m=0;u.pc[k.pc].nh=0;u.pc[k.pc].bat=1<<30;}
   Pc&q=u.pc[k.pc];
   if(to==s.base){q.bat=now;if(++u.nb==K){u.dat=now;u.dt=max((c.t+c.end)/2-u.t,0.01f);left--;}}
   else{used[1-k.dir]++;u.cnt[to]++;q.m|=(M)1<<to;if(q.nh<30)q.h[q.nh++]={(uint16_t)to,(uint16_t)now};}
  }
 }
 vector<float> L;float end=s.con(s.NC-1)->end;double mean=0;for(int i=0;i<NU;i++){U&u=us[i];L.push_back(u.dt>0?u.dt:end+48-u.t);mean+=L.back();}
 sort(L.begin(),L.end());int n=L.size();double t=0,k=0;for(int i=n*0.98;i<n*0.997;i++)t+=log(L[i]),k++;
 Res o;o.mean=mean/n;o.p99=L[n*0.99];o.p50=L[n/2];o.link=link/n/K;o.tail=exp(t/k);o.obj=t/k+0.12*log(o.mean)+0.05*log(L[n*0.999])+p[LinkW]*log(o.link);o.budget=(stayS+meetS)/contactS;o.share=stayS/max(stopS,1.);o.stationShare=stayStation/max(stayS,1.);return o;
}
int T=6;
template<class F>void par(int n,F f){atomic<int> i(0);vector<thread> t;for(int k=0;k<T;k++)t.emplace_back([&]{_MM_SET_FLUSH_ZERO_MODE(_MM_FLUSH_ZERO_ON);for(int j;(j=i++)<n;)f(j);});for(auto&x:t)x.join();}
int envi(const char*n,int d){return getenv(n)?atoi(getenv(n)):d;}
float sustain(Sc&s,const float*p,int seed){float lo=log(.3),hi=log(5);for(int i=0;i<7;i++){float m=(lo+hi)/2;(run(s,p,seed,exp(m)).p99<=72?lo:hi)=m;}return exp((lo+hi)/2);}
void eval(vector<float>&p,string tag){int R=envi("R",2);vector<Res> res(S.size()*R);
 par(res.size(),[&](int j){Sc&s=S[j/R];Res&o=res[j]=run(s,p.data(),j%R,p[Load]);if(p[Blind]){auto q=p;q[Stays]=0;o=run(s,q.data(),j%R,p[Load],o.share);}if(getenv("SUST"))o.p99=sustain(s,p.data(),j%R);});
 map<string,array<double,9>> g;
 for(int j=0;j<res.size();j++){Sc&s=S[j/R];Res&o=res[j];vector<string> ks={s.fam=="govan"?s.var+" govan":s.var};if(getenv("FAM"))ks.push_back(s.var+"/"+s.fam);for(auto&k:ks){auto&a=g[k];a[0]++;a[1]+=o.obj;a[2]+=log(o.tail);a[3]+=log(o.p99);a[4]+=log(o.p50);a[5]+=log(o.link);a[6]+=o.budget;a[7]+=o.stationShare;}}
 for(auto&[k,a]:g)printf("%-30s obj %.4f tail %.2f p99 %.3f p50 %.2f link %.2f budget %.3f atStation %.2f  %s\n",k.c_str(),a[1]/a[0],exp(a[2]/a[0]),exp(a[3]/a[0]),exp(a[4]/a[0]),exp(a[5]/a[0]),a[6]/a[0],a[7]/a[0],tag.c_str());fflush(stdout);}
void setp(vector<float>&p,string a){stringstream ss(a);for(string x;getline(ss,x,',');){int e=x.find('=');regex n(x.substr(0,e));int k=0;for(int i=0;i<PN.size();i++)if(regex_match(PN[i],n)){k++;if(x[e+1]=='d')p[i]=P0[i];else if(x[e+1]=='+')p[i]+=stof(x.substr(e+2));else p[i]=stof(x.substr(e+1));}if(!k){printf("unknown %s\n",x.c_str());exit(1);}}}
int main(int c,char**v){ T=envi("T",6);
 for(auto&f:filesystem::recursive_directory_iterator("d")){if(!f.is_regular_file())continue;Sc s;s.name=f.path().string().substr(2);if(!regex_search(s.name,regex(getenv("F"))))continue;int a=s.name.find('/'),b=s.name.rfind('-');s.var=s.name.substr(0,a);s.fam=s.name.substr(a+1,b-a-1);
  int fd=open(f.path().c_str(),O_RDONLY);struct stat st;fstat(fd,&st);if(st.st_size<100)continue;float*m=(float*)mmap(0,st.st_size,PROT_READ,MAP_SHARED,fd,0);
  s.N=m[0];s.NC=m[1];s.NU=m[2];s.base=m[3];s.nodes=(Nd*)(m+4);s.units=m+4+4*s.N;s.cons=(char*)(s.units+2*s.NU);if((char*)s.con(s.NC)-(char*)m!=st.st_size)continue;S.push_back(s);}
 sort(S.begin(),S.end(),[](auto&a,auto&b){return a.name<b.name;});
 vector<float> p=P0;{ifstream f(v[2]);string n;float x;while(f>>n>>x)for(int i=0;i<PN.size();i++)if(PN[i]==n&&PS[i])p[i]=x;}
 if(getenv("SET"))setp(p,getenv("SET"));
 string cmd=v[1];printf("%zu fleets\n",S.size());
 if(cmd=="eval"){eval(p,"");for(int i=3;i<c;i++){auto q=p;setp(q,v[i]);eval(q,v[i]);}return 0;}
 // es IN OUT SECONDS RATE
 if(getenv("ONLY"))for(int i=0;i<PN.size();i++)if(!regex_match(PN[i],regex(getenv("ONLY"))))PS[i]=-fabs(PS[i]);
 double secs=atof(v[4]),lr=atof(v[5]);int PAIRS=envi("PAIRS",56),D=p.size();mt19937 g(time(0));float sigma=envi("SIGMA",50)/100.,stayShare=envi("STAYP",0)/100.,high=envi("HIGH",130)/100.;
 vector<float> avg=p;auto t0=chrono::steady_clock::now();int nextEval=1;
 for(int it=0;;it++){double el=chrono::duration<double>(chrono::steady_clock::now()-t0).count()/secs;
  if(el*2>nextEval){nextEval++;eval(avg,to_string(it));ofstream f(v[3]);for(int i=0;i<D;i++)f<<PN[i]<<" "<<setprecision(3)<<avg[i]<<"\n";if(el>=1)break;}
  vector<vector<float>> E(PAIRS,vector<float>(D));vector<int> sc(PAIRS),sd(PAIRS);vector<float> y(2*PAIRS);for(int k=0;k<PAIRS;k++){sc[k]=g()%S.size();sd[k]=g()>>1;for(auto&x:E[k])x=g()&1?1:-1;}
  par(2*PAIRS,[&](int j){int k=j/2;auto q=p;for(int i=0;i<D;i++)q[i]+=(j&1?-1:1)*sigma*E[k][i]*max(PS[i],0.f);if(stayShare)q[Stays]=sd[k]/7%100<stayShare*100?0.1:0;y[j]=run(S[sc[k]],q.data(),sd[k],0.85*pow(high/0.85,sd[k]/1000%100/100.)).obj;});
  double ms=0;for(int k=0;k<PAIRS;k++)ms+=fabs(y[2*k]-y[2*k+1])/PAIRS;
  for(int i=0;i<D;i++){double gr=0;for(int k=0;k<PAIRS;k++)gr+=clamp((y[2*k]-y[2*k+1])/ms,-3.,3.)*E[k][i];p[i]-=lr*(1-0.6*el)*max(PS[i],0.f)*gr/PAIRS;avg[i]+=(p[i]-avg[i])*min(1.,4./(it+4));}
 }
}
