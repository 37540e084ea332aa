#include "containers/common/thread_state.hpp"

#include <atomic>

#include "base/per_thread.hpp"
#include "farheap/detail/line_cache.hpp"

namespace farheap {
namespace {

struct ThreadLines : detail::LineCache {
  ThreadLines() = default;
  ThreadLines(const ThreadLines&) = delete;
  ThreadLines& operator=(const ThreadLines&) = delete;
  ~ThreadLines() {
    detail::thread_lines = nullptr;
    detail::newest_line = {};
  }
};

}  // namespace

thread_local constinit detail::NewestLine detail::newest_line;
thread_local constinit detail::LineCache* detail::thread_lines = nullptr;

detail::LineCache& detail::make_thread_lines() {
  thread_lines = &per_thread<ThreadLines>();
  return *thread_lines;
}

std::uint64_t containers::new_owner_id() {
  // An odd step visits every number once. The golden ratio keeps all IDs as far apart as can be.
  constexpr std::uint64_t kStep = 0x9E3779B97F4A7C15ULL;
  static std::atomic<std::uint64_t> last{0};
  return last.fetch_add(kStep, std::memory_order_relaxed) + kStep;
}

}  // namespace farheap
