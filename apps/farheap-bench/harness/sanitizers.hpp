// Whether this build has a sanitizer that keeps shadow memory.
#pragma once

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
#define FARHEAP_BENCH_SANITIZED
#elif defined(__has_feature)
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
#define FARHEAP_BENCH_SANITIZED
#endif
#endif

namespace farheap::bench {

#ifdef FARHEAP_BENCH_SANITIZED
inline constexpr bool kSanitized = true;
#else
inline constexpr bool kSanitized = false;
#endif

}  // namespace farheap::bench
