#include "job/memcached/memcached_store.hpp"

#include <absl/cleanup/cleanup.h>
#include <algorithm>
#include <array>
#include <thread>

#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "farheap/task.hpp"

namespace farheap::bench {
namespace {

// For all servers. Small enough that a read never waits long behind one in memcached's one thread.
constexpr std::size_t kWriteBatchBytes = 64 * kKiB;
constexpr std::size_t kWriteBatchesInFlight = 4;
constexpr std::size_t kLoadBatchBytes = 256 * kKiB;
constexpr std::size_t kShardBytes = 128 * kKiB;

void ignore_values(std::uint64_t /*key*/, std::string_view /*value*/) {}

}  // namespace

MemcachedStore::MemcachedStore(std::vector<transport::Endpoint> servers, std::uint64_t cap_bytes,
                               Duration delay)
    : servers_(std::move(servers)), delay_(delay), values_(2 * cap_bytes) {
  // The rest is for free blocks, write-behind's overdraft and the program itself.
  const std::uint64_t budget_bytes = (cap_bytes - std::min(cap_bytes / 2, 20 * kMiB)) / 8 * 7;
  while (shards_.size() * kShardBytes <= budget_bytes) shards_.emplace_back(values_, kShardBytes);
  writer_ = std::async(std::launch::async, [this] { write_behind(); });
}

// A thread takes over the connections of one that has ended.
MemcachedStore::Links& MemcachedStore::own_links() {
  thread_local std::shared_ptr<Links> own;
  if (own) return *own;
  const std::scoped_lock lock(links_mutex_);
  for (const std::shared_ptr<Links>& links : links_) {
    if (links.use_count() == 1) return *(own = links);
  }
  own = links_.emplace_back(std::make_shared<Links>());
  own->read_copy = links_.size() % 2;
  for (const transport::Endpoint& server : servers_) own->to.emplace_back(server);
  own->asked.resize(servers_.size());
  return *own;
}

void MemcachedStore::queue_write(Links& links, std::uint64_t key, std::string_view value) const {
  links.to[pair_of(key)].add_set(key, value);
  links.to[pair_of(key) + 1].add_set(key, value);
  links.queued_bytes += value.size();
  links.writes.fetch_add(1, std::memory_order_relaxed);
}

void MemcachedStore::finish_load_batch(Links& links) {
  for (MemcachedConnection& server : links.to) server.send();
  for (MemcachedConnection& server : links.to) {
    server.receive(&ignore_values);
    links.bytes += server.take_bytes_moved();
  }
  links.queued_bytes = 0;
}

// The load goes straight to the servers.
void MemcachedStore::load(std::uint64_t key, std::string_view value) {
  Links& links = own_links();
  queue_write(links, key, value);
  if (links.queued_bytes >= kLoadBatchBytes) finish_load_batch(links);
}

void MemcachedStore::serve(Batch& batch, Checker& checker) {
  const std::size_t step = batch.fetch == Batch::Fetch::kInTurn ? 1 : batch.size;
  for (std::size_t i = 0; i < batch.size; i += step) serve_range(batch, i, i + step, checker);
}

void MemcachedStore::serve_range(Batch& batch, std::size_t begin, std::size_t end,
                                 Checker& checker) {
  std::array<Miss, Batch::kMaxKeys> misses;
  std::size_t missed = 0;
  std::size_t unanswered = 0;
  const auto finish = [&](ClockCache& shard, std::size_t i, ClockCache::SlotId id) {
    ClockCache::Slot& slot = shard[id];
    if (slot.value != nullptr) {
      slot.dirty = slot.dirty || batch.writes(i);
      batch.visit(checker, i, slot.bytes());
    } else {
      checker.missing(batch.ranks[i]);
    }
    shard.unpin(id);
  };

  Links& links = own_links();
  for (std::size_t i = begin; i < end; ++i) __builtin_prefetch(&shards_[shard_of(batch.keys[i])]);
  for (std::size_t i = begin; i < end; ++i) {
    const std::uint64_t key = batch.keys[i];
    ClockCache& shard = shards_[shard_of(key)];
    std::unique_lock lock(shard.lock);
    while (shard.overfull() && missed == 0) {
      lock.unlock();
      check_writer();
      farheap::yield();
      lock.lock();
    }
    const ClockCache::SlotId id = shard.pin(key);
    if (shard[id].value != nullptr) {
      finish(shard, i, id);
    } else {
      const std::size_t server = pair_of(key) + links.read_copy;
      misses[missed] = {i, id, key, links.to[server].requests_sent() + 1, &unanswered};
      links.to[server].add_get(key);
      links.asked[server].push_back(&misses[missed++]);
      ++unanswered;
    }
  }
  if (missed == 0) return;

  links.misses += missed;
  await_answers(links, unanswered);
  farheap::sleep_for(delay_.load(std::memory_order_relaxed));
  for (const Miss& miss : std::span(misses).first(missed)) {
    ClockCache& shard = shards_[shard_of(miss.key)];
    const std::scoped_lock lock(shard.lock);
    finish(shard, miss.access, miss.slot);
  }
}

void MemcachedStore::await_answers(Links& links, const std::size_t& unanswered) {
  farheap::wait_until([&] { return unanswered == 0 || !links.polled; });
  if (links.failure) std::rethrow_exception(links.failure);
  if (unanswered == 0) return;
  links.polled = true;
  const absl::Cleanup step_down = [&] { links.polled = false; };
  try {
    while (true) {
      for (std::size_t server = 0; server < links.to.size(); ++server) exchange_gets(links, server);
      if (unanswered == 0) return;
      farheap::yield();
    }
  } catch (...) {
    links.failure = std::current_exception();
    throw;
  }
}

void MemcachedStore::exchange_gets(Links& links, std::size_t server) {
  std::deque<const Miss*>& asked = links.asked[server];
  if (asked.empty()) return;
  MemcachedConnection& connection = links.to[server];
  const auto answer_first = [&] {
    --*asked.front()->unanswered;
    asked.pop_front();
  };
  const auto pass_absent_keys = [&] {
    while (!asked.empty() && asked.front()->request <= connection.requests_answered()) {
      answer_first();
    }
  };
  connection.poll([&](std::uint64_t key, std::string_view value) {
    pass_absent_keys();
    while (!asked.empty() && asked.front()->key != key) answer_first();
    if (asked.empty()) throw Error("memcached sent a value that nobody asked for");
    ClockCache& shard = shards_[shard_of(key)];
    const std::scoped_lock lock(shard.lock);
    shard.fill(asked.front()->slot, value);
    answer_first();
  });
  pass_absent_keys();
  connection.send();
  links.bytes.fetch_add(connection.take_bytes_moved(), std::memory_order_relaxed);
}

void MemcachedStore::write_behind() {
  Links& links = own_links();
  std::deque<WriteBatch> batches;
  WriteBatch batch;
  const auto send = [&](std::size_t most_in_flight) {
    for (MemcachedConnection& server : links.to) {
      server.send();
      batch.last_requests.push_back(server.requests_sent());
    }
    links.queued_bytes = 0;
    batches.push_back(std::exchange(batch, {}));
    retire_writes(links, batches, most_in_flight);
  };
  while (!stopping_) {
    const std::uint64_t flushes = flushes_asked_;
    const std::uint64_t writes = links.writes;
    for (ClockCache& shard : shards_) {
      const std::size_t queued_bytes = links.queued_bytes;
      {
        const std::scoped_lock lock(shard.lock);
        if (flushes != flushes_done_) shard.queue_all_dirty();
        shard.take_queued(
            [&](std::uint64_t key, std::string_view value) { queue_write(links, key, value); });
      }
      if (links.queued_bytes != queued_bytes) batch.shards.push_back(&shard);
      if (links.queued_bytes >= kWriteBatchBytes) send(kWriteBatchesInFlight);
    }
    send(0);  // A shard has one batch in flight at a time.
    flushes_done_ = flushes;
    if (links.writes - writes < shards_.size()) {
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
    }
  }
}

// Waits only while more than `most_left` batches are in flight.
void MemcachedStore::retire_writes(Links& links, std::deque<WriteBatch>& batches,
                                   std::size_t most_left) {
  while (batches.size() > most_left) {
    for (MemcachedConnection& server : links.to) {
      server.poll(&ignore_values);
      links.bytes += server.take_bytes_moved();
    }
    const Instant now = Clock::now();
    for (WriteBatch& batch : batches) {
      const bool answered = std::ranges::equal(batch.last_requests, links.to, std::less_equal{}, {},
                                               &MemcachedConnection::requests_answered);
      if (answered && !batch.saved_at) batch.saved_at = now + delay_.load();
    }
    for (; !batches.empty() && batches.front().saved_at.value_or(Instant::max()) <= now;
         batches.pop_front()) {
      for (ClockCache* shard : batches.front().shards) {
        const std::scoped_lock lock(shard->lock);
        shard->finish_writes();
      }
    }
  }
}

void MemcachedStore::check_writer() const {
  const std::shared_future<void> writer = writer_;
  if (writer.wait_for(Duration{}) == std::future_status::ready) writer.get();
}

void MemcachedStore::flush() {
  if (loading_.exchange(false)) {
    const std::scoped_lock lock(links_mutex_);
    for (const std::shared_ptr<Links>& links : links_) {
      if (links.use_count() == 1) finish_load_batch(*links);  // A loader's last batch.
    }
  }
  for (const std::uint64_t ticket = ++flushes_asked_; flushes_done_ < ticket; check_writer()) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

std::uint64_t MemcachedStore::count() {
  std::uint64_t items = 0;
  for (const transport::Endpoint& server : servers_) {
    items += MemcachedConnection(server).count_items();
  }
  return items / 2;
}

StoreCounters MemcachedStore::counters() const {
  const std::scoped_lock lock(links_mutex_);
  StoreCounters total;
  for (const std::shared_ptr<Links>& links : links_) {
    total.misses += links->misses;
    total.write_backs += links->writes;
    total.bytes += links->bytes;
  }
  return total;
}

std::uint64_t MemcachedStore::resident_value_bytes() const {
  std::uint64_t bytes = 0;
  for (ClockCache& shard : shards_) {
    const std::scoped_lock lock(shard.lock);
    bytes += shard.value_bytes();
  }
  return bytes;
}

}  // namespace farheap::bench
