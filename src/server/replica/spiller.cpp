#include "server/replica/spiller.hpp"

#include <algorithm>
#include <array>

namespace farheap::server {
namespace {

/// In percent of the memory, by rank. The ledger counts on the highest being over `kSoldPercent`.
constexpr std::array<std::uint64_t, 3> kSpillsFrom{85, 88, 94};
constexpr std::array<std::uint64_t, 3> kPromotesBelow{0, 87, 92};
/// From here on, spilling must keep up with the writes, or they will be refused.
constexpr std::uint64_t kHurriesFrom = 93;
constexpr int kStepsInAHurry = 8;
/// From here on, it goes before misses too.
constexpr std::uint64_t kIgnoresMissesFrom = 96;
/// A walk costs about 15 ns an object, so this is some 0.5 us for each 256 B that it spills.
constexpr std::uint64_t kUsualGainBytes = 8;
constexpr Duration kLeastRoundGap = std::chrono::milliseconds(2);
constexpr Duration kMostRoundGap = std::chrono::milliseconds(500);
constexpr Duration kRoundGapPerCopy = std::chrono::microseconds(20);
constexpr int kRestsPerIdleRound = 20;

}  // namespace

Spiller::Spiller(Holdings& holdings, std::size_t worker, Outputs& outputs)
    : holdings_(holdings),
      worker_(worker),
      outputs_(outputs),
      flash_(*holdings.store().lane(worker).flash()),
      pass_(holdings.store().lane(worker)) {}

void Spiller::tick(Instant now) {
  now_ = now;
  flash_.reader.tick(now);
  flash_.writer.tick(now);
  flash_.writer.set_gentle(flash_.space.has_misses(now) && memory_percent() < kIgnoresMissesFrom);
}

bool Spiller::wants_ticks() const {
  return round_.heaps || pass_.has_unpublished() || flash_.space.options().spills_everything ||
         memory_percent() >= kSpillsFrom.front() ||
         flash_.space.free_bytes() < flash_.space.bytes();
}

std::uint64_t Spiller::memory_percent() const {
  const auto refused = std::max<std::int64_t>(holdings_.ledger().refused_bytes(), 0);
  return (holdings_.store().compacted_bytes() + refused) * 100 /
         flash_.space.options().memory_bytes;
}

FlashPass::Orders Spiller::orders() const {
  if (flash_.space.options().spills_everything) return {0, false, round_.cleans};
  const std::uint64_t percent = memory_percent();
  const auto rank = static_cast<std::size_t>(round_.rank);
  FlashPass::Orders orders{.promotes = percent < kPromotesBelow[rank], .cleans = round_.cleans};
  if (percent >= kSpillsFrom[rank] && (round_.rank == Rank::kSecond || are_seconds_spent_))
    orders.spills_from_bytes = percent >= kHurriesFrom ? 1 : kUsualGainBytes;
  orders.spills_small = orders.spills_from_bytes && holdings_.store().must_spill_small();
  return orders;
}

bool Spiller::step() {
  const bool worked = take_step();
  Store& store = holdings_.store();
  if (store.budget().held_bytes() * 100 < flash_.space.options().memory_bytes * kHurriesFrom)
    return worked;
  // Only compaction turns the holes that spilling leaves into room.
  Lane& lane = store.lane(worker_);
  for (int i = 1; i < kStepsInAHurry; ++i) {
    outputs_.serve_reads();
    lane.quiesce();
    const bool tidied = lane.tidy([this] { outputs_.serve_reads(); });
    if (!take_step() && !tidied) return worked || i > 1;
  }
  return true;
}

bool Spiller::take_step() {
  flash_.reader.poll();
  flash_.writer.poll();
  if (pass_.publish()) return true;
  if (pass_.is_walking()) return pass_.walk(orders());
  if (round_.heaps) {
    if (!begin_next_copy()) end_round();
    return true;
  }
  // A value that is on its way would be written twice.
  if (now_ >= next_round_at_ && !pass_.has_unpublished() && wants_ticks()) begin_round();
  return round_.heaps != nullptr;
}

void Spiller::begin_round() {
  const FlashSpace& space = flash_.space;
  round_ = {.began = now_,
            .heaps = holdings_.heaps(),
            .began_short = memory_percent() >= kSpillsFrom.front(),
            .cleans = space.free_bytes() < space.bytes() / 4 && now_ >= next_cleaning_at_};
}

bool Spiller::begin_next_copy() {
  const FlashPass::Totals totals = pass_.take_totals();
  round_.moved_bytes += totals.spilled_bytes + totals.promoted_bytes;
  if (round_.rank == Rank::kSecond) round_.bytes_from_seconds += totals.spilled_bytes;
  if (round_.rank == Rank::kInUse) round_.preferred_stubs += totals.stubs;
  if (round_.next_heap == round_.heaps->size()) return false;

  const std::shared_ptr<HeapCopy>& heap = (*round_.heaps)[round_.next_heap];
  while (round_.next_shard < heap->shard_count()) {
    const protocol::ShardIndex shard = round_.next_shard++;
    if (!holdings_.is_workers_share(worker_, heap->id(), shard) ||
        heap->shard(shard).held() == nullptr) {
      continue;
    }
    if (!round_.record) round_.record = heap->record();
    if (shard >= round_.record->shards.size()) break;
    const auto& members = round_.record->shards[shard].members;
    const auto first = std::ranges::find_if(members, &protocol::Member::complete);
    const bool is_preferred = first != members.end() && first->server == holdings_.self();
    round_.rank = Rank::kSecond;
    if (is_preferred) round_.rank = heap->is_in_use() ? Rank::kInUse : Rank::kIdle;
    ++round_.copies;
    pass_.begin(heap, shard);
    return true;
  }
  ++round_.next_heap;
  round_.next_shard = 0;
  round_.record = nullptr;
  return true;
}

void Spiller::end_round() {
  flash_.writer.flush();
  flash_.preferred_stubs.add(static_cast<std::int64_t>(round_.preferred_stubs) -
                             flash_.preferred_stubs.get());
  const std::uint64_t share = flash_.space.options().memory_bytes / holdings_.worker_count();
  are_seconds_spent_ = round_.began_short && round_.bytes_from_seconds < share / 128;
  const Duration rest = std::min((now_ - round_.began) * kRestsPerIdleRound, kMostRoundGap);
  next_round_at_ = now_ + kLeastRoundGap + (kRoundGapPerCopy * round_.copies) +
                   (round_.moved_bytes == 0 ? rest : Duration{});
  if (round_.cleans) next_cleaning_at_ = now_ + kMostRoundGap + (now_ - round_.began);
  round_ = {};
}

}  // namespace farheap::server
