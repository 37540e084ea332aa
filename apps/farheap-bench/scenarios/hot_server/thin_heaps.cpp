#include "scenarios/hot_server/thin_heaps.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <string>
#include <utility>

#include "client/write_batch.hpp"
#include "job/content.hpp"

namespace farheap::bench {
namespace {

/// As in `hot-server`.
constexpr std::uint64_t kThinBurstWrites = 70;

}  // namespace

ThinHeaps::ThinHeaps(unsigned count, std::uint64_t keys) : keys_(keys), heaps_(count) {
  for (unsigned number = 0; Heap & heap : heaps_) {
    client::HeapSession::open(
        loop_,
        {.pool = std::getenv("FARHEAP_POOL"),
         .heap_name = fmt::format("thin-{}", number++),
         .on_routes = [&heap](const client::ReadRoutes& routes) { heap.routes = routes; }},
        [&heap, done = start_call()](const std::exception_ptr& error, auto session) {
          heap.session = std::move(session);
          done(error);
        });
    wait_for_all_but(16);
  }
  wait_for_all_but(0);
  for (Heap& heap : heaps_) {
    write(heap, 0, keys, true);
    wait_for_all_but(4);
  }
  wait_for_all_but(0);
}

ThinLine ThinHeaps::open_line(unsigned heap, unsigned worker) const {
  const auto& [routes, session] = heaps_[heap];
  auto channels = std::ranges::max_element(routes.servers, {}, [](const auto& server) {
                    return server.channels.size();
                  })->channels;
  std::ranges::sort(channels, {}, [](const auto& channel) { return channel.endpoint.port(); });
  const client::ReadChannel& channel = channels.at(worker);
  return {channel.endpoint, channel.keys,
          protocol::container_seed(session->heap_id(), kThinContainer)};
}

void ThinHeaps::write_until(Instant end, double writes_per_s) {
  for (Instant due = Clock::now(); Clock::now() < end;) {
    for (; writes_per_s > 0 && due < Clock::now(); ++bursts_) {
      write(heaps_[bursts_ % heaps_.size()], bursts_ * kThinBurstWrites, kThinBurstWrites, false);
      due += from_seconds(kThinBurstWrites / writes_per_s);
    }
    loop_.run_once(std::chrono::milliseconds(1));
  }
  wait_for_all_but(0);
}

void ThinHeaps::write(Heap& heap, std::uint64_t first_key, std::uint64_t count, bool are_new) {
  client::HeapSession& session = *heap.session;
  const std::uint64_t seed = protocol::container_seed(session.heap_id(), kThinContainer);
  client::WriteBatch batch(session.heap_id(), session.shard_count());
  std::string value(kThinValueBytes, '\0');
  for (std::uint64_t i = first_key; i < first_key + count; ++i) {
    const std::uint64_t key = i % keys_;
    const std::uint64_t hash = protocol::key_hash(seed, bytes_of_key(key));
    const protocol::ShardIndex shard = protocol::shard_of(hash, session.shard_count());
    const std::uint64_t cost = are_new ? protocol::footprint(sizeof key, value.size()) : 0;
    if (are_new && !session.try_charge(shard, cost)) {
      session.charge(shard, cost, start_call());
      wait_for_all_but(0);
    }
    fill_content(value, hash);
    batch.put(shard, kThinContainer, bytes_of_key(key), value, cost);
  }
  session.write(std::move(batch), start_call());
}

client::Done ThinHeaps::start_call() {
  ++calls_;
  return [this](const std::exception_ptr& error) {
    --calls_;
    if (error) error_ = error;
  };
}

void ThinHeaps::wait_for_all_but(unsigned calls) {
  while (calls_ > calls && !error_) loop_.run_once(std::chrono::milliseconds(10));
  if (error_) std::rethrow_exception(error_);
}

}  // namespace farheap::bench
