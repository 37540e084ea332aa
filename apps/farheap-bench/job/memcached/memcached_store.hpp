// The usual alternative: an in-process CLOCK cache, with batched write-behind to pairs of
// memcached.
//
// Queries run in tasks, as many as on farheap, and a thread's misses share pipelined multi-gets.
// One background thread pipelines cooled and flushed values to both servers of their pair. The
// injected delay follows each answer, and its thread does other work meanwhile.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <exception>
#include <future>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/clock.hpp"
#include "job/memcached/clock_cache.hpp"
#include "job/memcached/connection.hpp"
#include "job/store.hpp"

namespace farheap::bench {

class MemcachedStore : public Store {
 public:
  /// Servers 0 and 1 are a pair, and so on. `delay` is added to each round trip.
  MemcachedStore(std::vector<transport::Endpoint> servers, std::uint64_t cap_bytes, Duration delay);
  ~MemcachedStore() override { stopping_ = true; }

  void set_delay(Duration delay) { delay_ = delay; }
  bool yields() const override { return true; }
  unsigned background_cores() const override { return 1; }

  void load(std::uint64_t key, std::string_view value) override;
  void serve(Batch& batch, Checker& checker) override;
  void flush() override;

  std::uint64_t count() override;
  StoreCounters counters() const override;
  std::uint64_t resident_value_bytes() const override;

 private:
  /// A miss, whose slot is pinned. It is on the stack of the task that waits for it.
  struct Miss {
    std::size_t access;
    ClockCache::SlotId slot;
    std::uint64_t key;
    std::uint64_t request;  // Its number on its connection.
    std::size_t* unanswered;
  };
  /// One thread's connections, to every server.
  struct Links {
    std::vector<MemcachedConnection> to;
    /// For each connection, in the order of asking.
    std::vector<std::deque<const Miss*>> asked;
    /// One waiting task polls for them all.
    bool polled = false;
    std::exception_ptr failure;
    std::size_t read_copy = 0;
    std::size_t queued_bytes = 0;
    std::atomic<std::uint64_t> misses{0};
    std::atomic<std::uint64_t> writes{0};
    std::atomic<std::uint64_t> bytes{0};
  };
  /// Values on their way to the servers.
  struct WriteBatch {
    std::vector<ClockCache*> shards;
    std::vector<std::uint64_t> last_requests;  // For each connection.
    std::optional<Instant> saved_at;
  };

  std::size_t shard_of(std::uint64_t key) const { return (key >> 8) % shards_.size(); }
  std::size_t pair_of(std::uint64_t key) const { return (key >> 40) % (servers_.size() / 2) * 2; }
  Links& own_links();
  void serve_range(Batch& batch, std::size_t begin, std::size_t end, Checker& checker);
  void queue_write(Links& links, std::uint64_t key, std::string_view value) const;
  void await_answers(Links& links, const std::size_t& unanswered);
  void exchange_gets(Links& links, std::size_t server);
  static void finish_load_batch(Links& links);
  void retire_writes(Links& links, std::deque<WriteBatch>& batches, std::size_t most_left);
  void write_behind();
  void check_writer() const;

  std::vector<transport::Endpoint> servers_;
  std::atomic<Duration> delay_;
  ValuePool values_;
  mutable std::deque<ClockCache> shards_;
  mutable std::mutex links_mutex_;
  std::vector<std::shared_ptr<Links>> links_;
  std::atomic<bool> loading_{true};
  std::atomic<std::uint64_t> flushes_asked_{0};
  std::atomic<std::uint64_t> flushes_done_{0};
  std::atomic<bool> stopping_{false};
  std::shared_future<void> writer_;
};

}  // namespace farheap::bench
