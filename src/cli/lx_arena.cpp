#include <sys/mman.h>
#include <cstdlib>
#include <new>
char* g_arena; static thread_local char* g_next; static thread_local void* g_free[66];
void start_arena() { g_arena=(char*)mmap(0,2<<20,3,MAP_PRIVATE|MAP_ANONYMOUS,-1,0); g_next=g_arena+8; }
void* operator new(size_t n) { if (g_next && n <= 1016) { size_t c=(n+8+15)/16; char* p=(char*)g_free[c];
 if (p) { g_free[c]=*(void**)p; return p;} if (g_next < g_arena+(1<<20)) { p=g_next; g_next+=c*16; *(size_t*)(p)=c; return p+8; } }
 void* p = malloc(n ? n : 1); if (!p) throw std::bad_alloc(); return p; }
void operator delete(void* p) noexcept { if (g_arena && p>=g_arena && p<g_arena+(2<<20)) { size_t c=((size_t*)p)[-1]; *(void**)p=g_free[c]; g_free[c]=p; } else free(p); }
void operator delete(void* p, size_t) noexcept { operator delete(p); }
