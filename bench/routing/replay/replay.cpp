#include <bits/stdc++.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <fcntl.h>
#include <immintrin.h>
using namespace std;
typedef float V __attribute__((vector_size(32))); typedef int VI __attribute__((vector_size(32)));
static inline V B(float x){return _mm256_set1_ps(x);}
static inline V vmax(V a,V b){return _mm256_max_ps(a,b);} static inline V vmin(V a,V b){return _mm256_min_ps(a,b);}
static inline V ex2(V x){x=vmax(x,B(-100));V f=_mm256_floor_ps(x),r=x-f;V p=1+r*(0.6951f+r*(0.2262f+r*0.0787f));return (V)((VI)p+(__builtin_convertvector(f,VI)<<23));}
static inline V lg2(V x){VI i=(VI)x;V e=__builtin_convertvector((i>>23)-127,V),m=(V)((i&0x7fffff)|0x3f800000)-1;return e+m*(1.4381f+m*(-0.6749f+m*(0.3172f+m*-0.0804f)));}
static inline float sum(V v){return v[0]+v[1]+v[2]+v[3]+v[4]+v[5]+v[6]+v[7];}
static inline V ld(const uint8_t*p){return _mm256_cvtepi32_ps(_mm256_cvtepu8_epi32(_mm_loadl_epi64((const __m128i*)p)));}
static inline float sg(float x){return 1/(1+expf(-x));}
struct Rec{uint8_t D[8],I[8],C[8],X[8];uint16_t tau;uint8_t hop,nv,intake,fixed,e0,e1;};
struct Con{float a,b,t,end,cap,hist;};
struct Sc{string name,grp,fam;int seed,N,NC,NU,base;float*nodes,*units;char*cons;float bound;
 Con*con(int i){return (Con*)(cons+(size_t)i*(24+40*N));}};
vector<Sc> S;
vector<string> PN;vector<float> P0,PS;
int def(string n,float v,float s){PN.push_back(n);P0.push_back(v);PS.push_back(s);return PN.size()-1;}
int def3(string n,float a,float b,float c,float s){int i=def(n+".s",a,s);def(n+".r",b,s);def(n+".b",c,s);return i;}
int def2(string n,float a,float b,float s){int i=def(n+".s",a,s);def(n+".r",b,s);return i;}
struct H{uint16_t n,at;};
typedef unsigned __int128 M;
struct U{V risk;int par,mem[8],g;float first,t,born,dt;int st,dat;M m;int nh;H h[40];};
struct Res{float obj,p99,mean,p999,link;};
struct Cand{float g;int u,dir;};
int parG=def("parG",0,0),parStride=def("parStride",2.3,.6),parW=def3("parW",0,-1,-2,1);
#include MODEL
Res run(Sc&s,const float*p){
 static thread_local vector<U> us; int N=s.N,G=p[parG],STR=max(1,(int)expf(p[parStride]));us.resize(s.NU*2);int NU=0;vector<int> id(s.NU);
 for(int i=0;i<s.NU;i++){U&u=us[id[i]=NU++];u.born=u.t=s.units[2*i];u.st=s.units[2*i+1];u.dat=1<<30;u.dt=-1;u.m=(M)1<<u.st;u.nh=0;u.g=0;u.par=-1;u.risk=B(0);
  if(G&&i/STR%G==G-1){U&v=us[NU];v=u;v.g=G;for(int k=0;k<G;k++)us[v.mem[k]=id[i-k*STR]].par=NU;v.t=us[v.mem[G/2]].t;NU++;}}
 vector<int> lo(N,0); int hi=0,left=s.NU; double link=0; vector<Cand> cs; vector<int> live; Model md(s,p);
 for(int ci=0;ci<s.NC&&left;ci++){Con&c=*s.con(ci);Rec*r=(Rec*)(&c+1);int e[2]={(int)c.a,(int)c.b};
  while(hi<NU&&us[hi].born<(c.t+c.end)/2)hi++;
  int tb=r[s.base].tau,l=max(lo[e[0]],lo[e[1]]);while(l<hi&&us[l].dat<=tb)l++;lo[e[0]]=lo[e[1]]=l;
  md.note(c,e);
  int cap=c.cap;if(!cap)continue;
  bool can[2];for(int d=0;d<2;d++)can[d]=e[d]!=s.base&&s.nodes[2*e[1-d]]!=0;
  live.clear();int nc[2]={0,0},used[2]={0,0};M m0=(M)1<<e[0],m1=(M)1<<e[1];
  for(int i=l;i<hi;i++){U&u=us[i];if(u.dat<=tb)continue;live.push_back(i);bool x=u.m&m0,y=u.m&m1;used[0]+=x;used[1]+=y;nc[0]+=x&&!y;nc[1]+=y&&!x;}
  for(int d=0;d<2;d++)can[d]=can[d]&&nc[d]&&used[1-d]+1<=s.nodes[2*e[1-d]+1];
  if(!can[0]&&!can[1])continue;
  cs.clear();md.rank(c,r,e,can,used,live,us,cs);
  auto cmp=[](const Cand&a,const Cand&b){return a.g<b.g;};make_heap(cs.begin(),cs.end(),cmp);
  while(cap&&cs.size()){pop_heap(cs.begin(),cs.end(),cmp);Cand k=cs.back();cs.pop_back();int to=e[1-k.dir];U&u=us[k.u];
   if(to==s.base){if(u.dat<=ci+1)continue;auto dl=[&](U&u){u.dat=ci+1;u.dt=max((c.t+c.end)/2-u.t,0.01f);left-=!u.g;};dl(u);
    if(u.g||u.par>=0){U&v=u.g?u:us[u.par];int n=0,w;for(int k=0;k<v.g;k++)if(us[v.mem[k]].dt<0)n++,w=v.mem[k];if(n==1&&v.dt>0)dl(us[w]);else if(!n&&v.dt<0)dl(v);}}
   else{if(!can[k.dir]){if(!can[1-k.dir])break;continue;}
    if(used[1-k.dir]+1>s.nodes[2*to+1]||k.g<md.price(k.dir,used[1-k.dir])){can[k.dir]=0;continue;}
    used[1-k.dir]++;u.m|=(M)1<<to;if(!u.nh)u.first=c.t-u.t;if(u.nh<40)u.h[u.nh++]={(uint16_t)to,(uint16_t)(ci+1)};}
   cap--;link++;}
 }
 if(getenv("DIAG")){string o=s.name;for(int d=0;d<21;d++){int n=0,slow=0;float f=0,m=0,h=0,sf=0;for(int i:id)if(int(us[i].t/24)==d){U&u=us[i];n++;f+=u.first;m+=u.dt;if(u.dt>2.5*s.bound){slow++;sf+=u.first;for(int k=0;k<u.nh;k++)h+=s.con(u.h[k].at-1)->t<u.t+2*s.bound;}}char b[99];sprintf(b," [%.0f %.0f %d%% f%.0f h%.1f]",f/n,m/n,100*slow/n,sf/max(slow,1),h/max(slow,1));o+=b;}puts(o.c_str());}
 vector<float> L;float end=s.con(s.NC-1)->end;double mean=0;for(int i:id){U&u=us[i];L.push_back(u.dt>0?u.dt:end+48-u.t);mean+=L.back();}
 sort(L.begin(),L.end());int n=L.size();double t=0,k=0;for(int i=n*0.98;i<n*0.997;i++)t+=log(L[i]/s.bound),k++;
 Res o;o.mean=mean/n/s.bound;o.p99=L[n*0.99]/s.bound;o.p999=L[n*0.999]/s.bound;o.link=link/n;o.obj=t/k+0.15*log(o.mean)+0.05*log(o.p999);return o;
}
int T=28;
template<class F>void par(int n,F f){atomic<int> i(0);vector<thread> t;for(int k=0;k<T;k++)t.emplace_back([&]{_MM_SET_FLUSH_ZERO_MODE(_MM_FLUSH_ZERO_ON);for(int j;(j=i++)<n;)f(j);});for(auto&x:t)x.join();}
bool isDev(Sc&s){if(s.grp=="tar")return s.seed>=9;return s.grp=="rpy"||s.grp=="preset"&&s.seed<=2||s.grp!="preset"&&s.grp!="rgo"&&s.seed<=3;}
void eval(vector<float>&p,int detail,bool all,string tag=""){vector<int> ix;for(int i=0;i<S.size();i++)if(all||isDev(S[i]))ix.push_back(i);
 sort(ix.begin(),ix.end(),[](int a,int b){return S[a].NC*S[a].N>S[b].NC*S[b].N;});
 vector<Res> R(ix.size());par(ix.size(),[&](int j){R[j]=run(S[ix[j]],p.data());});
 map<string,array<double,2>> g;auto add=[&](string k,double v){g[k][0]+=v;g[k][1]++;};
 for(int j=0;j<ix.size();j++){Sc&s=S[ix[j]];double v=log(R[j].p99);add(s.grp,v);if(s.fam=="acklag"||s.fam=="small-disk"||s.fam=="govan"||detail&&(s.grp=="field"||s.grp=="preset"||s.grp=="disp"))add("~"+s.fam,v);add("OBJ",R[j].obj);add("LINK",log(R[j].link));add("MEAN",log(R[j].mean));}
 printf("%s ",tag.c_str());for(auto&[k,v]:g)printf("%s %.3f ",k.c_str(),exp(v[0]/v[1]));puts("");fflush(stdout);}
void setp(vector<float>&p,string a){stringstream ss(a);for(string x;getline(ss,x,',');){int e=x.find('=');regex n(x.substr(0,e));for(int i=0;i<PN.size();i++)if(regex_match(PN[i],n)){if(x[e+1]=='+')p[i]+=stof(x.substr(e+2));else p[i]=stof(x.substr(e+1));if(x.back()=='!')PS[i]=0;}}}
int main(int c,char**v){ if(getenv("T"))T=atoi(getenv("T")); string dir=getenv("D")?getenv("D"):"forecasts";
 for(auto&f:filesystem::directory_iterator(dir)){Sc s;s.name=f.path().filename();if(getenv("F")&&!regex_search(s.name,regex(getenv("F"))))continue;int a=s.name.find('.'),b=s.name.rfind('.');s.grp=s.name.substr(0,a);s.fam=s.name.substr(a+1,b-a-1);s.seed=stoi(s.name.substr(b+1));
  ifstream j("res/bound/"+s.name);string js;getline(j,js);size_t k=js.find("\"byte_p99_s\": ");if(k==string::npos)continue;s.bound=atof(js.c_str()+k+14)/3600;if(s.bound<=0||s.bound>(s.grp[0]=='r'?72:150))continue;
  int fd=open(f.path().c_str(),O_RDONLY);struct stat st;fstat(fd,&st);if(st.st_size<100)continue;float*m=(float*)mmap(0,st.st_size,PROT_READ,MAP_SHARED,fd,0);
  s.N=m[0];s.NC=m[1];s.NU=m[2];s.base=m[3];s.nodes=m+4;s.units=s.nodes+2*s.N;s.cons=(char*)(s.units+2*s.NU);if((char*)s.con(s.NC)-(char*)m!=st.st_size)continue;S.push_back(s);}
 sort(S.begin(),S.end(),[](auto&a,auto&b){return a.name<b.name;});
 vector<float> p=P0;{ifstream f(v[2]);string n;float x;while(f>>n>>x)for(int i=0;i<PN.size();i++)if(PN[i]==n)p[i]=x;}
 if(getenv("SET"))setp(p,getenv("SET"));
 string cmd=v[1];
 if(cmd=="cal"){float hz[8]={0,2,5,10,18,30,50,90};map<string,array<double,27>> g;
  for(auto&s:S){vector<vector<pair<int,float>>> bt(s.N);for(int i=0;i<s.NC;i++){Con&c=*s.con(i);if(c.a==s.base||c.b==s.base)bt[c.a+c.b-s.base].push_back({i+1,c.t});}
   vector<int> ls(s.N,0);
   for(int i=0;i<s.NC;i++){Con&c=*s.con(i);Rec*r=(Rec*)(&c+1);if(c.t>500)break;if(s.nodes[2*(int)c.a]&&s.nodes[2*(int)c.b])continue;ls[c.a]=ls[c.b]=i+1;
    for(int n=0;n<s.N;n++)if(s.nodes[2*n]==1&&ls[n]){auto it=lower_bound(bt[n].begin(),bt[n].end(),make_pair(ls[n],0.f));if(it!=bt[n].end()&&it->first<=r[n].tau||c.t-s.con(ls[n]-1)->t>150)continue;float t=it==bt[n].end()?1e9:it->second-c.t;
     for(int k:{0,4,6}){auto&a=g[(s.fam=="acklag"||s.fam=="govan"?s.fam:s.grp)+(c.t<200?" early ":" late ")+to_string(k)];float p=r[n].D[k]/255.;int b=p*8+.5;a[b]++;a[9+b]+=t<=hz[k];a[18]++;a[19]+=pow(p-(t<=hz[k]),2);}}}}
  for(auto&[k,a]:g){printf("%s brier %.3f:",k.c_str(),a[19]/a[18]);for(int b:{0,1,2,4,6,7,8})printf(" %.0f%%>%.2f",100*a[b]/a[18],a[9+b]/(a[b]+1e-9));puts("");}return 0;}
 if(cmd=="eval"||cmd=="all"){eval(p,1,cmd=="all");for(int i=3;i<c;i++){auto q=p;setp(q,v[i]);eval(q,0,cmd=="all",v[i]);}return 0;}
 double secs=atof(v[4]),lr=atof(v[5]);int PAIRS=128,D=p.size();mt19937 g(time(0));normal_distribution<float> nd;
 vector<double> w;for(auto&s:S)w.push_back(isDev(s)||s.fam=="three"?0:s.grp=="tar"?4:s.grp=="ownlate"?2:s.grp=="rgo"?0.7:s.fam=="small-disk"||s.fam=="acklag"?2:1);discrete_distribution<int> pick(w.begin(),w.end());
 vector<float> mom(D),avg=p;auto t0=chrono::steady_clock::now();int nextEval=1;
 for(int it=0;;it++){double el=chrono::duration<double>(chrono::steady_clock::now()-t0).count()/secs;
  if(el*3>nextEval){nextEval++;eval(avg,el>=1,0,to_string(it));ofstream f(v[3]);for(int i=0;i<D;i++)f<<PN[i]<<" "<<setprecision(3)<<avg[i]<<"\n";if(el>=1)break;}
  vector<vector<float>> E(PAIRS,vector<float>(D));vector<int> sc(PAIRS);for(int k=0;k<PAIRS;k++){sc[k]=pick(g);for(auto&x:E[k])x=g()&1?1:-1;}
  sort(sc.begin(),sc.end(),[](int a,int b){auto f=[](Sc&s){return s.NC*s.N*(s.name.find("ack")!=string::npos||s.fam=="small-disk"?3:1);};return f(S[a])>f(S[b]);});
  vector<float> o(2*PAIRS);float sig=getenv("SIG")?atof(getenv("SIG")):0.4;
  par(2*PAIRS,[&](int j){auto q=p;for(int i=0;i<D;i++)q[i]+=(j&1?-1:1)*sig*PS[i]*E[j/2][i];o[j]=run(S[sc[j/2]],q.data()).obj;});
  vector<float> gr(D);double ss=0;for(int k=0;k<PAIRS;k++){float d=o[2*k]-o[2*k+1];d=0.08*asinh(d/0.08);ss+=d*d;for(int i=0;i<D;i++)gr[i]+=d*E[k][i];}
  for(int i=0;i<D;i++){mom[i]=0.5*mom[i]+0.5*gr[i]/sqrt(ss);p[i]-=lr*(1-0.7*el)*PS[i]*mom[i];avg[i]+=0.2*(p[i]-avg[i]);}
 }
}
