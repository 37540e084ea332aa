// The usual alternative: an in-process CLOCK cache, with batched write-behind to pairs of
// memcached.
//
// A query sends one multi-get to each pair that it misses on, and then waits for them all. One
// background thread writes cooled and flushed values to both servers of their pair.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <future>
#include <memory>
#include <mutex>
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
  unsigned background_cores() const override { return 1; }

  void load(std::uint64_t key, std::string_view value) override;
  void serve(Batch& batch, Checker& checker) override;
  void flush() override;

  std::uint64_t count() override;
  StoreCounters counters() const override;
  std::uint64_t resident_value_bytes() const override;

 private:
  /// One thread's connections, to every server.
  struct Links {
    std::vector<MemcachedConnection> to;
    std::size_t read_copy = 0;
    std::size_t queued_bytes = 0;
    std::atomic<std::uint64_t> misses{0};
    std::atomic<std::uint64_t> writes{0};
    std::atomic<std::uint64_t> packets{0};
    std::atomic<std::uint64_t> bytes{0};
  };
  using Found = FunctionRef<void(std::uint64_t key, std::string_view value)>;

  std::size_t shard_of(std::uint64_t key) const { return (key >> 8) % shards_.size(); }
  std::size_t pair_of(std::uint64_t key) const { return (key >> 40) % (servers_.size() / 2) * 2; }
  Links& own_links();
  void serve_range(Batch& batch, std::size_t begin, std::size_t end, Checker& checker);
  void queue_write(Links& links, std::uint64_t key, std::string_view value) const;
  void exchange(Links& links, Found found) const;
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
