// ThreadSanitizer reports races that are not there unless it sees every atomic operation.
#pragma once

#ifdef __has_feature
#if __has_feature(thread_sanitizer)
#define FARHEAP_UNDER_CLANG_TSAN
#endif
#endif

#if (defined(__SANITIZE_THREAD__) || defined(FARHEAP_UNDER_CLANG_TSAN)) && \
    !defined(FARHEAP_BUILT_FOR_TSAN)
#error \
    "for -fsanitize=thread, build farheap with -DFARHEAP_SANITIZE=thread: see docs/operating/install.md"
#endif
