#include "server/replica/scrubber.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "protocol/checksum.hpp"

namespace farheap::server {
namespace {

constexpr std::size_t kScrubbedBetweenLooks = std::size_t{8} << 10;
/// What a step costs even in an empty shard, as footprint that takes as long.
constexpr std::size_t kBytesPerScrubStep = 512;

}  // namespace

Scrubber::Scrubber(Holdings& holdings, std::size_t worker, Outputs& outputs, Filler& filler,
                   const ScrubPace& pace)
    : holdings_(holdings),
      worker_(worker),
      lane_(holdings.store().lane(worker)),
      counts_(holdings.counts(worker)),
      outputs_(outputs),
      filler_(filler),
      pace_(pace) {}

bool Scrubber::take_step() {
  if (!next_pass_at_) {
    due_at_ = now_ + pace_.interval;
    next_pass_at_ = due_at_ + pace_.interval;
    return false;
  }
  due_at_ = std::max(due_at_, now_ - kLongestSleep);
  count_work(kBytesPerScrubStep);
  if (copy_) {
    if (!check_some(*copy_)) copy_.reset();
  } else if (!begin_next_copy()) {
    counts_.scrub_passes.add(1);
    next_heap_ = next_shard_ = 0;
    due_at_ = std::max(due_at_, *next_pass_at_);
    next_pass_at_ = due_at_ + pace_.interval;
  }
  return true;
}

bool Scrubber::begin_next_copy() {
  const auto heaps = holdings_.heaps();
  const auto found = std::ranges::lower_bound(*heaps, next_heap_, {}, &HeapCopy::id);
  if (found == heaps->end()) return false;
  HeapCopy& heap = **found;
  if (std::exchange(next_heap_, heap.id()) != heap.id()) next_shard_ = 0;
  while (next_shard_ < heap.shard_count()) {
    const protocol::ShardIndex shard = next_shard_++;
    if (!holdings_.is_workers_share(worker_, heap.id(), shard) ||
        heap.shard(shard).readable() == nullptr)
      continue;
    copy_.emplace(Copy{*found, shard, ShardWalk(lane_, heap.shard(shard), 0, 0), {}});
    return true;
  }
  next_shard_ = 0;
  return ++next_heap_ != 0;
}

bool Scrubber::check_some(Copy& copy) {
  ShardCopy& shard = copy.heap->shard(copy.shard);
  const TableMap* tables = shard.readable();
  const Table* table = tables != nullptr ? tables->find(copy.walk.container()) : nullptr;
  if (const auto from = copy.walk.within().next_scan(); from && table != nullptr)
    table->warm_up_scan(*from, [this] { outputs_.serve_reads(); });
  const bool has_more = tables != nullptr && copy.walk.step(*tables, [&](const auto& found) {
    if (!is_intact(found)) copy.damage.push_back(copy.walk.damage_at(found));
    return true;
  });
  if (has_more && copy.damage.size() < Filler::kMostMended) return true;
  if (tables != nullptr && !copy.damage.empty()) {
    counts_.scrub_finds.add(copy.damage.size());
    spdlog::warn("{} objects in shard {} of heap {:016x} are corrupt: asking the other copy",
                 copy.damage.size(), copy.shard, copy.heap->id());
    filler_.mend(copy.heap, copy.shard, shard.progress().generation,
                 std::exchange(copy.damage, {}));
  }
  return has_more;
}

bool Scrubber::is_intact(const HashedObject& found) {
  const Object& object = *found.object;
  counts_.scrubbed_bytes.add(object.footprint());
  count_work(object.footprint() - object.value_bytes());
  if (object.erased()) return !found.stray;
  std::uint32_t checksum = protocol::object_checksum(found.hash, {});
  object.visit_value([&](std::string_view part) {
    for (std::size_t at = 0; at < part.size(); at += kScrubbedBetweenLooks) {
      const std::string_view slice = part.substr(at, kScrubbedBetweenLooks);
      checksum = crc32c(slice, checksum);
      count_work(slice.size());
    }
  });
  return !found.stray && checksum == object.checksum();
}

void Scrubber::count_work(std::size_t bytes) {
  due_at_ +=
      Duration(std::chrono::seconds(1)) * static_cast<std::int64_t>(bytes) / pace_.bytes_per_s;
  bytes_since_look_ += bytes;
  if (bytes_since_look_ < kScrubbedBetweenLooks) return;
  bytes_since_look_ = 0;
  outputs_.serve_reads();
}

}  // namespace farheap::server
