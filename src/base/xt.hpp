#pragma once
#include <x86intrin.h>
#include <algorithm>
#include <cstdio>
#include <vector>
namespace xt {
struct alignas(128) S {
  volatile unsigned long t;
};
inline S s[16];
inline void at(int i) { s[i].t = __rdtsc(); }
alignas(128) inline volatile int v;
alignas(128) inline std::vector<long> d[4][16];
inline int cnt;
inline void rec(int n) {
  for (int i = 1; i < n; i++) {
    d[v][i].push_back((long)(s[i].t - s[i - 1].t));
  }
  d[v][0].push_back(s[n - 1].t - s[0].t);
  if (++cnt % 256 == 0) {
    v = (v + 1) % 2;
  }
}
inline void dump(int n) {
  for (int k = 0; k < 2; k++) {
    for (int i = 0; i < n; i++) {
      auto& x = d[k][i];
      std::sort(x.begin(), x.end());
      fprintf(stderr, "%d:%.2f ", i, x[x.size() / 2] / 2596.);
    }
    fprintf(stderr, "\n");
  }
}
}  // namespace xt
