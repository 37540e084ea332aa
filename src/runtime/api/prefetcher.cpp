// Three accesses in a line make a stream. Its window opens with its run, up to what hides a fetch
// at the pace that it is consumed. Streams that end with their fetches unused make later ones wait
// longer before they may fetch.
#include "farheap/prefetcher.hpp"

#include <algorithm>
#include <cstdlib>
#include <span>
#include <string_view>

#include "runtime/heap/core_heap.hpp"

namespace farheap {
namespace {

constexpr std::uint64_t kMinWindow = 2;
constexpr std::uint64_t kMaxWindow = 512;
// The windows of one prefetcher together take at most this fraction of the local budget.
constexpr std::size_t kBudgetShare = 16;
// Counting a chunk as this much keeps the windows within half of a runtime's fetches.
constexpr std::size_t kLeastBytesPerFetch = 8192;
// A window covers this many fetch times, because it is topped up in batches and replies bunch.
constexpr std::uint64_t kFetchTimesCovered = 4;
// The round trip is measured on small objects. Large ones also take time to send and unseal.
constexpr std::uint64_t kTransferNsPerByte = 2;
constexpr std::uint64_t kMaxPatience = 64;
constexpr std::int64_t kMaxSkippedChunks = 8;
// Among few chunks, random accesses take a stream's next step by chance, and would keep it alive.
constexpr std::uint64_t kChunksPerIdleVisit = 16;
constexpr std::uint64_t kLeastIdleVisits = 48;
constexpr std::uint64_t kMostIdleVisits = 4096;
constexpr std::uint64_t kStepsBeyondChance = 4;
// The search for a stream is the dear part. When it finds none for long, it runs only in bursts.
constexpr std::uint64_t kSearchBurst = 64;
constexpr std::uint64_t kSearchPeriod = 1024;
constexpr std::uint64_t kEagerSearches = 256;

std::int64_t distance(std::uint64_t from, std::uint64_t to) {
  return static_cast<std::int64_t>(to - from);
}

}  // namespace

Prefetcher::Prefetcher(std::uint64_t chunk_items, std::size_t chunk_bytes)
    : chunk_items_(std::max<std::uint64_t>(chunk_items, 1)), chunk_bytes_(chunk_bytes) {}

PrefetchPlan Prefetcher::visit(std::uint64_t item, ItemRange items, const ObjectSpace& space) {
  return visit(item, items, [&] {
    const std::size_t budget = space.local_budget_bytes();  // Throws if the heap has closed.
    return Conditions{std::chrono::steady_clock::now(),
                      runtime::core_of(space).heap().fetcher().reader().round_trip(), budget};
  });
}

PrefetchPlan Prefetcher::visit(std::uint64_t item, ItemRange items,
                               FunctionRef<Conditions()> conditions) {
  ++visits_;
  const bool searching = strays_ < kEagerSearches || strays_ % kSearchPeriod < kSearchBurst;
  if (live_ == 0 && !searching) {
    ++strays_;
    return {};
  }
  const std::uint64_t chunk_start = item - item % chunk_items_;
  for (std::size_t i = live_; i-- > 0;) {
    Stream& stream = streams_[i];
    const std::int64_t steps = steps_to(stream, item, chunk_start);
    if (steps < 0) {
      const std::uint64_t idle = visits_ - stream.last_visit;
      if (idle > kLeastIdleVisits &&
          idle > std::min(items.size() / chunk_items_ / kChunksPerIdleVisit, kMostIdleVisits)) {
        retire(i);
      }
      continue;
    }
    stream.last_visit = visits_;
    stream.item += static_cast<std::uint64_t>(steps * stream.stride);
    stream.run += static_cast<std::uint64_t>(steps);
    stream.ahead -= std::min(stream.ahead, static_cast<std::uint32_t>(steps));
    if (stream.run <= patience_) return {};
    if (steps == 0 || stream.ahead * 4 > stream.window * 3) return {.streaming = true};
    if (stream.run >= kStepsBeyondChance) strays_ = 0;
    size_window(stream, conditions());
    return top_up(stream, items);
  }
  if (searching) {
    learn(item, chunk_start);
  } else {
    ++strays_;
  }
  return {};
}

// Negative if the access is not the stream's.
std::int64_t Prefetcher::steps_to(const Stream& stream, std::uint64_t item,
                                  std::uint64_t chunk_start) const {
  if (static_cast<std::uint64_t>(std::abs(stream.stride)) != chunk_items_) {
    const std::int64_t moved = distance(stream.item, item);
    if (moved == stream.stride) return 1;
    return stream.item - chunk_start < chunk_items_ ? 0 : -1;
  }
  const std::int64_t moved = distance(stream.item, chunk_start);
  const std::int64_t forward = stream.stride > 0 ? moved : -moved;
  const std::int64_t reach = std::clamp<std::int64_t>(stream.ahead, 1, kMaxSkippedChunks);
  if (forward < 0 || forward > reach * std::abs(stream.stride)) return -1;
  return moved / stream.stride;
}

void Prefetcher::learn(std::uint64_t item, std::uint64_t chunk_start) {
  const auto seen = std::span(history_).first(std::min(remembered_, kHistory));
  if (std::ranges::any_of(seen,
                          [&](std::uint64_t at) { return at - chunk_start < chunk_items_; })) {
    return;
  }
  ++strays_;
  const std::int64_t stride = find_stride(item, chunk_start);
  if (stride == 0) {
    history_[remembered_++ % kHistory] = item;
    return;
  }
  if (live_ == kMaxStreams) {
    retire(static_cast<std::size_t>(std::ranges::min_element(streams_, {}, &Stream::last_visit) -
                                    streams_.begin()));
  }
  const bool every_chunk = static_cast<std::uint64_t>(std::abs(stride)) == chunk_items_;
  streams_[live_++] = {
      .item = every_chunk ? chunk_start : item, .stride = stride, .last_visit = visits_};
}

// Zero if this access continues no two earlier ones.
std::int64_t Prefetcher::find_stride(std::uint64_t item, std::uint64_t chunk_start) const {
  const auto seen = std::span(history_).first(std::min(remembered_, kHistory));
  const auto saw = [&](std::uint64_t first, std::uint64_t count) {
    return std::ranges::any_of(seen, [&](std::uint64_t at) { return at - first < count; });
  };
  const auto chunk = static_cast<std::int64_t>(chunk_items_);
  for (const std::int64_t stride : {chunk, -chunk}) {
    const auto step = static_cast<std::uint64_t>(stride);
    if (saw(chunk_start - step, chunk_items_) && saw(chunk_start - 2 * step, chunk_items_)) {
      return stride;
    }
  }
  for (const std::uint64_t before : seen) {
    const std::int64_t stride = distance(before, item);
    if (std::abs(stride) > chunk && saw(before - (item - before), 1)) return stride;
  }
  return 0;
}

void Prefetcher::retire(std::size_t index) {
  const Stream& stream = streams_[index];
  const std::uint64_t used = stream.run - std::min(stream.run, patience_ + 1);
  if (stream.ahead > used) {
    patience_ = std::min(patience_ * 2 + 1, kMaxPatience);
  } else if (used > 0) {
    patience_ /= 2;
  }
  streams_[index] = streams_[--live_];
}

void Prefetcher::size_window(Stream& stream, const Conditions& conditions) const {
  const std::uint64_t fetch_ns =
      static_cast<std::uint64_t>(conditions.round_trip.count()) + chunk_bytes_ * kTransferNsPerByte;
  const auto elapsed_ns = static_cast<std::uint64_t>(
      std::chrono::nanoseconds(conditions.now - stream.topped_up).count());
  const std::uint64_t steps = stream.run - stream.run_at_top_up;
  const std::uint64_t needed =
      kMinWindow + kFetchTimesCovered * fetch_ns * steps / (elapsed_ns + 1);
  // One slow step, such as a wait for a late reply, must not shut the window.
  const std::uint64_t smoothed = std::max<std::uint64_t>(needed, stream.window * 7 / 8);
  const std::uint64_t earned = 2 * (stream.run - patience_);
  const std::uint64_t affordable =
      conditions.budget_bytes / kBudgetShare / live_ / std::max(chunk_bytes_, kLeastBytesPerFetch);
  stream.window = static_cast<std::uint32_t>(std::min({smoothed, earned, affordable, kMaxWindow}));
  stream.topped_up = conditions.now;
  stream.run_at_top_up = stream.run;
}

PrefetchPlan Prefetcher::top_up(Stream& stream, ItemRange items) const {
  PrefetchPlan plan{.stride = stream.stride, .chunk_items = chunk_items_, .streaming = true};
  if (stream.window <= stream.ahead) return plan;
  const std::uint64_t lowest = items.begin - items.begin % chunk_items_;
  if (!ItemRange{lowest, items.end}.contains(stream.item)) return plan;
  const std::uint64_t room = stream.stride > 0 ? items.end - 1 - stream.item : stream.item - lowest;
  const std::uint64_t last_step = std::min<std::uint64_t>(
      stream.window, room / static_cast<std::uint64_t>(std::abs(stream.stride)));
  if (last_step <= stream.ahead) return plan;
  plan.first_item = stream.item + static_cast<std::uint64_t>(stream.stride) * (stream.ahead + 1);
  plan.count = static_cast<std::uint32_t>(last_step) - stream.ahead;
  stream.ahead += plan.count;
  return plan;
}

void PrefetchPlan::for_each_batch(FunctionRef<void(std::span<const std::string_view>)> take) const {
  constexpr std::uint32_t kBatch = 64;
  for (std::uint32_t done = 0; done < count; done += kBatch) {
    std::array<std::uint64_t, kBatch> chunks{};
    std::array<std::string_view, kBatch> keys;
    const std::uint32_t size = std::min(kBatch, count - done);
    for (std::uint32_t i = 0; i < size; ++i) {
      chunks[i] = chunk(done + i);
      keys[i] = {reinterpret_cast<const char*>(&chunks[i]), sizeof chunks[i]};
    }
    take({keys.data(), size});
  }
}

void prefetch_chunks(const ObjectSpace& space, const PrefetchPlan& plan, Access access) {
  if (plan.count == 0) return;
  plan.for_each_batch([&](auto keys) { space.prefetch(keys, access); });
}

}  // namespace farheap
