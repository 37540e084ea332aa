// Which sanitizer the program is compiled with.
#pragma once

#ifdef __has_feature
#if __has_feature(thread_sanitizer)
#define FARHEAP_UNDER_CLANG_TSAN
#endif
#if __has_feature(address_sanitizer)
#define FARHEAP_UNDER_CLANG_ASAN
#endif
#endif

// ThreadSanitizer reports races that are not there unless it sees every atomic operation.
#if (defined(__SANITIZE_THREAD__) || defined(FARHEAP_UNDER_CLANG_TSAN)) && \
    !defined(FARHEAP_BUILT_FOR_TSAN)
#error \
    "for -fsanitize=thread, build farheap with -DFARHEAP_SANITIZE=thread: see docs/operating/install.md"
#endif

namespace farheap::detail {

#if defined(__SANITIZE_ADDRESS__) || defined(FARHEAP_UNDER_CLANG_ASAN)
constexpr bool kUnderAddressSanitizer = true;
#else
constexpr bool kUnderAddressSanitizer = false;
#endif

}  // namespace farheap::detail
