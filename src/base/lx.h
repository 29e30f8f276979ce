#pragma once
#include <cstdio>
inline int get_lx() { static int v = [] { int x = 0; if (FILE* f = fopen("/tmp/lx", "r")) { if (fscanf(f, "%d", &x) != 1) x = 0; fclose(f); } return x; }(); return v; }
