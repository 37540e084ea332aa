#include "containers/thread_state.hpp"

#include <atomic>
#include <memory>

#include "farheap/detail/line_cache.hpp"

namespace farheap {
namespace {

struct ForgetLines {
  void operator()(detail::LineCache* lines) const {
    detail::thread_lines = nullptr;
    detail::newest_line = {};
    std::default_delete<detail::LineCache>()(lines);
  }
};

}  // namespace

thread_local constinit detail::NewestLine detail::newest_line;
thread_local constinit detail::LineCache* detail::thread_lines = nullptr;

detail::LineCache& detail::make_thread_lines() {
  thread_lines = std::make_unique<LineCache>().release();
  // A container used by a later destructor of this thread gets lines that are never freed.
  thread_local const std::unique_ptr<LineCache, ForgetLines> owner(thread_lines);
  return *thread_lines;
}

std::uint64_t containers::new_owner_id() {
  // An odd step visits every number once. The golden ratio keeps all IDs as far apart as can be.
  constexpr std::uint64_t kStep = 0x9E3779B97F4A7C15ULL;
  static std::atomic<std::uint64_t> last{0};
  return last.fetch_add(kStep, std::memory_order_relaxed) + kStep;
}

}  // namespace farheap
