#include "containers/thread_state.hpp"

#include <array>
#include <atomic>
#include <memory>
#include <optional>

#include "farheap/detail/line_cache.hpp"

namespace farheap {
namespace {

constexpr std::size_t kPrefetchers = 16;

struct ThreadState {
  detail::LineCache lines;
  std::array<std::uint64_t, kPrefetchers> owners{};
  std::array<std::optional<Prefetcher>, kPrefetchers> prefetchers;
  std::size_t next_victim = 0;
};

thread_local constinit ThreadState* current = nullptr;

struct ForgetState {
  void operator()(ThreadState* state) const {
    current = nullptr;
    detail::thread_lines = nullptr;
    detail::newest_line = {};
    std::default_delete<ThreadState>()(state);
  }
};

ThreadState& thread_state() {
  if (current == nullptr) [[unlikely]] {
    current = std::make_unique<ThreadState>().release();
    detail::thread_lines = &current->lines;
    // A container used by a later destructor of this thread gets a state that is never freed.
    thread_local const std::unique_ptr<ThreadState, ForgetState> owner(current);
  }
  return *current;
}

}  // namespace

thread_local constinit detail::NewestLine detail::newest_line;
thread_local constinit detail::LineCache* detail::thread_lines = nullptr;

detail::LineCache& detail::make_thread_lines() { return thread_state().lines; }

std::uint64_t containers::new_owner_id() {
  // An odd step visits every number once, and puts neighbours far apart.
  constexpr std::uint64_t kStep = 0xD6E8FEB86659FD93ULL;
  static std::atomic<std::uint64_t> last{0};
  return last.fetch_add(kStep, std::memory_order_relaxed) + kStep;
}

Prefetcher& containers::thread_prefetcher(std::uint64_t owner, std::uint64_t chunk_items,
                                          std::size_t chunk_bytes) {
  ThreadState& state = thread_state();
  for (std::size_t i = 0; i < kPrefetchers; ++i) {
    if (state.owners[i] == owner) return *state.prefetchers[i];
  }
  const std::size_t victim = state.next_victim++ % kPrefetchers;
  state.owners[victim] = owner;
  return state.prefetchers[victim].emplace(chunk_items, chunk_bytes);
}

}  // namespace farheap
