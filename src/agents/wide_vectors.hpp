// Runs a loop with the widest vector instructions that the processor has.
//
// The library is built for any x86-64, whose vectors cannot compare, multiply or convert 64-bit
// integers. The loop is compiled once more for each wider set, with all that it calls inlined, so
// keep it small.
#pragma once

#include <cstddef>

namespace farheap::agents {

#if defined(__x86_64__)

template <class Loop>
[[gnu::target("avx512f,avx512dq,avx512bw,avx512vl"), gnu::flatten]] auto with_avx512(Loop loop) {
  return loop();
}

template <class Loop>
[[gnu::target("avx2"), gnu::flatten]] auto with_avx2(Loop loop) {
  return loop();
}

template <class Loop>
auto with_wide_vectors(Loop loop) {
  // Every processor that has these two has the other two.
  if (__builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512bw")) {
    return with_avx512(loop);
  }
  return __builtin_cpu_supports("avx2") ? with_avx2(loop) : loop();
}

#else

template <class Loop>
auto with_wide_vectors(Loop loop) {
  return loop();
}

#endif

/// `to[i] = f(from[i]...)`. The output overlaps no input.
template <class Out, class F, class... In>
void map_wide(Out* to, std::size_t count, F f, const In*... from) {
  with_wide_vectors([=] {
    [=](Out* __restrict out, const In*... in) {
      for (std::size_t i = 0; i < count; ++i) out[i] = static_cast<Out>(f(in[i]...));
    }(to, from...);
  });
}

}  // namespace farheap::agents
