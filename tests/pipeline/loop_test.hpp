// What the tests of `Loop` share. Their heap's timeout is an hour, so a call that waits for a
// paused pool hangs its test, as does a loop that sleeps with no alarm set.
#pragma once

#include <gtest/gtest.h>
#include <poll.h>

#include <array>
#include <chrono>
#include <coroutine>
#include <cstdint>
#include <exception>
#include <functional>
#include <optional>
#include <thread>
#include <utility>
#include <vector>

#include "farheap/loop.hpp"
#include "support/pool_test.hpp"

namespace farheap::testing {

struct Tab {
  std::uint64_t total = 0;
  std::array<char, 1000> padding{};
};
using Tabs = HashMap<std::uint64_t, Tab>;

struct AddOne {
  using Note = std::uint64_t;

  static void read(std::uint64_t /*key*/, const Tab& tab, Note& note) { note = tab.total; }
  void update(std::uint64_t /*key*/, Tab& tab, Note& note) const {
    note = ++tab.total;
    if (afterwards) afterwards();
  }

  std::function<void()> afterwards;
};
using Additions = LoopPipeline<std::uint64_t, Tab, AddOne>;

inline std::vector<Additions::Visit> additions(std::uint64_t first, std::uint64_t count) {
  std::vector<Additions::Visit> visits(count);
  for (Additions::Visit& visit : visits) visit = {.key = first++, .writes = true};
  return visits;
}

/// It starts at once, and its frame lasts as long as this does.
class Coroutine {
 public:
  // NOLINTBEGIN(readability-identifier-naming,readability-convert-member-functions-to-static)
  struct promise_type {
    Coroutine get_return_object() {
      return Coroutine(std::coroutine_handle<promise_type>::from_promise(*this));
    }
    std::suspend_never initial_suspend() { return {}; }
    std::suspend_always final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }
  };
  // NOLINTEND(readability-identifier-naming,readability-convert-member-functions-to-static)

  Coroutine(Coroutine&& other) noexcept : frame_(std::exchange(other.frame_, nullptr)) {}
  ~Coroutine() {
    if (frame_) frame_.destroy();
  }
  bool is_done() const { return frame_.done(); }

 private:
  explicit Coroutine(std::coroutine_handle<> frame) : frame_(frame) {}

  std::coroutine_handle<> frame_;
};

inline bool is_readable(const Loop& loop, int timeout_ms = 0) {
  pollfd watched{.fd = loop.descriptor(), .events = POLLIN, .revents = 0};
  return ::poll(&watched, 1, timeout_ms) == 1;
}

/// It polls only when the descriptor says to.
inline void run_until(Loop& loop, FunctionRef<bool()> is_over) {
  while (!is_over()) {
    if (is_readable(loop, -1)) loop.poll();
  }
}

/// For so long that a visit which cannot run is left to a task.
inline void poll_a_while(Loop& loop) {
  for (int polls = 0; polls < 30; ++polls) {
    loop.poll();
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

template <class T>
T result_of(Loop& loop, Operation<T> operation) {
  run_until(loop, [&] { return operation.is_done(); });
  return operation.take();
}

class LoopTest : public PoolTest {
 protected:
  // The budget is the least that gives two partitions.
  Heap& heap() {
    if (!heap_) {
      heap_ = Heap::open("test", {.timeout = std::chrono::hours(1),
                                  .runtime = Runtime({.budget_bytes = 32 << 20})});
    }
    return *heap_;
  }
  /// The first `local` keys are resident, and the next `remote` are not.
  Tabs fill(std::uint64_t local, std::uint64_t remote = 0) {
    auto map = heap().root<Tabs>("tabs");
    for (std::uint64_t key = 0; key < local + remote; ++key) map.put(key, {});
    heap().flush();
    for (std::uint64_t key = local; key < local + remote; ++key) map.ref(key).evict();
    return map;
  }
  static std::uint64_t total(const Tabs& map, std::uint64_t key) {
    return map.find(key).load(&Tab::total);
  }
  void pause_pool() {
    for (std::size_t i = 0; i < pool_options().servers; ++i)
      pool().pause(cluster::NodeKind::kServer, i);
    is_paused_ = true;
  }
  void resume_pool() {
    for (std::size_t i = 0; i < pool_options().servers; ++i)
      pool().resume(cluster::NodeKind::kServer, i);
    is_paused_ = false;
  }
  void TearDown() override {
    if (is_paused_) resume_pool();
    heap_.reset();
    PoolTest::TearDown();
  }

 private:
  std::optional<Heap> heap_;
  bool is_paused_ = false;
};

}  // namespace farheap::testing
