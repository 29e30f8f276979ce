#include <fcntl.h>
#include <sched.h>
#include <unistd.h>
#include <sys/mman.h>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <algorithm>
#include <string>
#include <thread>
#include <vector>
#include <map>
using namespace std;
char* buf;
double now(){return chrono::duration<double,micro>(chrono::steady_clock::now().time_since_epoch()).count();}
void pin(int c){cpu_set_t s{};CPU_SET(c,&s);sched_setaffinity(0,sizeof s,&s); sched_param p{}; sched_setscheduler(0,SCHED_BATCH,&p);}
struct C{const char*name;int c1=31,spin=3,size=20,chunk=0,mode=0,per=54,touch=0;};
int main(int,char**a){ buf=(char*)aligned_alloc(1<<21,32<<20); madvise(buf,32<<20,MADV_HUGEPAGE); for(int i=0;i<32<<20;++i)buf[i]=rand(); int f[2]; auto mk=[&](int fl){string p=string(a[1])+"/l"; int f=open(p.c_str(),O_CREAT|O_WRONLY|fl,0600); unlink(p.c_str()); return f;};
 for(int i=0;i<2;++i){f[i]=mk(O_DIRECT|O_DSYNC); for(int k=0;k<64;++k)write(f[i],buf,1<<20);}
 int seg[2]={mk(0),mk(O_DIRECT)}; long so[2]={}; int old=mk(O_DIRECT); for(int k=0;k<8;++k)write(old,buf,32<<20); fsync(old); long oo=0;
 long off[2]={};
 vector<C> cs={{"s3"},{"s16",31,16},{"s24",31,24},{"s27",31,27},{"s29",31,29},{"s32",31,32},{"s32pause",31,32,20,0,0,0,2},{"s32sleep",31,32,20,0,0,0,3},{"s32halfsleep",31,32,20,0,0,0,4}};
 vector<vector<double>> res(cs.size());
 for(int rep=0;rep<6;++rep) for(size_t k=0;k<cs.size();++k){ C c=cs[k]; atomic<int> go=0,done=0; atomic<bool> stop=false; vector<thread> t;
   for(int i=0,core=31;i<c.spin;++i,--core){ if(core==1||(core==31&&c.touch==3))continue; t.emplace_back([&,core]{pin(core); while(!stop){ if(c.touch==2&&core!=31)for(int i=0;i<200;++i)__builtin_ia32_pause(); if(c.touch==4&&core<16){usleep(200); for(double s=now();now()<s+400;);} sched_yield();}});}
   for(int i=0;i<2;++i) t.emplace_back([&,i]{pin(i?c.c1:31); int n=c.size<<10; for(int r=1;;++r){while(go<r&&!stop)sched_yield(); if(stop)return; if(off[i]+n>64<<20)off[i]=0; pwrite(f[i],buf,n,off[i]); off[i]+=n; ++done;}});
   if(c.touch==1) t.emplace_back([&]{pin(0); while(!stop){memset(mmap(0,1<<20,3,MAP_PRIVATE|MAP_ANONYMOUS,-1,0),1,1<<20); usleep(4000);}});
   if(c.chunk) t.emplace_back([&]{pin(0); long n=c.chunk<<10; for(long w=0;!stop;){ if(w+n>long(done/2)*c.per*1024+(c.mode==4?0:n/2)){if(c.mode!=4)usleep(137);continue;} w+=n;
      if(c.mode<2){pwrite(seg[0],buf,n,so[0]); if(c.mode==0&&w%(2<<20)) sync_file_range(seg[0],so[0],n,SYNC_FILE_RANGE_WRITE); else fdatasync(seg[0]); so[0]+=n;}
      else if(c.mode==3){ if(oo+n>256<<20)oo=0; pwrite(old,buf,n,oo); oo+=n;}
      else {pwrite(seg[1],buf,n,so[1]); so[1]+=n; if(w%(2<<20)<n)fdatasync(seg[1]);} }});
   pin(1); for(int r=1;r<=600;++r){double s=now(); go=r; while(done<2*r); res[k].push_back(now()-s); s=now(); while(now()<s+170);} stop=true; for(auto&x:t)x.join(); fdatasync(seg[0]); }
 for(size_t k=0;k<cs.size();++k){auto&v=res[k]; double s=0; for(double x:v)s+=x; sort(v.begin(),v.end()); printf("%s %.0f/%.0f/%.0f/%.0f; ",cs[k].name,s/v.size(),v[v.size()/2],v[v.size()*.9],v[v.size()*.99]);} puts("");
}
