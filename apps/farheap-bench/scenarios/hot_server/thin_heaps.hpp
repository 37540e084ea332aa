// Many heaps with real sessions and channels, but no runtimes. One thread runs them all.
#pragma once

#include <cstdint>
#include <deque>
#include <exception>
#include <memory>

#include "client/heap_session.hpp"
#include "client/read_routes.hpp"
#include "scenarios/hot_server/thin_sender.hpp"
#include "transport/event_loop.hpp"

namespace farheap::bench {

class ThinHeaps {
 public:
  /// Opens and fills them, in the pool that FARHEAP_POOL names.
  ThinHeaps(unsigned count, std::uint64_t keys);

  /// To one worker of the server that the heap reads from.
  ThinLine open_line(unsigned heap, unsigned worker) const;
  /// Keeps the sessions going, and overwrites objects in bursts, each with the value that it has.
  void write_until(Instant end, double writes_per_s);

 private:
  struct Heap {
    client::ReadRoutes routes;
    std::shared_ptr<client::HeapSession> session;
  };

  void write(Heap& heap, std::uint64_t first_key, std::uint64_t count, bool are_new);
  client::Done start_call();
  void wait_for_all_but(unsigned calls);

  std::uint64_t keys_;
  std::uint64_t bursts_ = 0;
  unsigned calls_ = 0;
  std::exception_ptr error_;
  transport::EventLoop loop_;
  std::deque<Heap> heaps_;
};

}  // namespace farheap::bench
