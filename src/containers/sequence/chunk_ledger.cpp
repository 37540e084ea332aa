#include "containers/sequence/chunk_ledger.hpp"

#include <algorithm>
#include <utility>

#include "base/pause_point.hpp"
#include "containers/common/bytes_of.hpp"
#include "containers/common/chunk_turns.hpp"
#include "containers/common/deposit.hpp"
#include "containers/common/strays.hpp"
#include "farheap/codec.hpp"
#include "runtime/interface/space.hpp"

namespace farheap::containers {
namespace {

// An ordered erase stays in local memory until the next barrier, which waits for the sequence's
// lock. So above this many, the ledger waits for the header itself and erases plainly.
constexpr std::uint64_t kMaxOrderedErases = 1024;

ItemRange overlap(ItemRange a, ItemRange b) {
  const std::uint64_t begin = std::max(a.begin, b.begin);
  return {begin, std::max(begin, std::min(a.end, b.end))};
}

}  // namespace

ChunkLedger::ChunkLedger(ObjectSpace space, detail::Packing packing, std::uint64_t origin,
                         ChunkTurns& turns)
    : space_(std::move(space)), packing_(packing), turns_(turns), published_{origin, origin} {
  const ReadPin header = space_.read(kHeaderKey);
  had_header_ = static_cast<bool>(header);
  if (had_header_) published_ = Stored<ItemRange>::load(header.bytes());
  if (!published_.empty()) held_ = chunks_of(published_);
  furthest_end_ = published_.end;
}

void ChunkLedger::finish_opening() const {
  const std::uint64_t expected = held_.size() + (had_header_ ? 1 : 0);
  if (!free_strays_near_the_ends(expected)) {
    containers::free_strays(space_, expected, [&](std::string_view key) {
      return key == kHeaderKey || (key.size() == sizeof(std::uint64_t) &&
                                   held_.contains(Stored<std::uint64_t>::load(key)));
    });
  }
  // Paid for now, so that a flush never needs room in the pool.
  if (!had_header_) space_.put(kHeaderKey, bytes_of(published_));
}

// Pushes and pops that no flush covered leave their chunks just outside the ends, with gaps. So the
// work follows their number, not the sequence's size. False once a scan of the keys would be as
// quick.
bool ChunkLedger::free_strays_near_the_ends(std::uint64_t expected_objects) const try {
  constexpr std::uint64_t kKeysScannedPerErase = 8;
  for (std::uint64_t reach = 0;;) {
    const std::uint64_t objects = space_.count();
    if (objects <= expected_objects) return true;
    const std::uint64_t next_reach = 2 * (reach + objects - expected_objects);
    if (next_reach > held_.size() / kKeysScannedPerErase) return false;
    for (; reach < next_reach; ++reach) {
      space_.erase(bytes_of(held_.end + reach));
      if (reach < held_.begin) space_.erase(bytes_of(held_.begin - reach - 1));
    }
  }
} catch (const DataLost&) {
  return true;  // A lost shard cannot be counted, and strays only take up room.
}

// An empty sequence that stands in the middle of a chunk keeps that chunk.
ItemRange ChunkLedger::chunks_of(ItemRange positions) const {
  return {packing_.chunk_of(positions.begin),
          packing_.chunk_of(positions.end + packing_.chunk_elements() - 1)};
}

std::uint64_t ChunkLedger::dead_chunks(ItemRange positions) const {
  return held_.size() - overlap(held_, chunks_of(positions)).size();
}

void ChunkLedger::put(std::uint64_t chunk, std::string_view bytes, Deposit* deposit) {
  // A chunk that is one element has no empty slots, so it is exempt from the third rule.
  if (packing_.packed() && !holds(chunk)) {
    const bool below = chunk < held_.begin;
    if (below ? erased_below_ : erased_above_) wait_for_header();
  }
  deposit != nullptr ? void(deposit->put(chunk, bytes)) : space_.put(bytes_of(chunk), bytes);
  held_ = held_.empty() ? ItemRange{chunk, chunk + 1}
                        : ItemRange{std::min(held_.begin, chunk), std::max(held_.end, chunk + 1)};
}

void ChunkLedger::save_new(ItemRange positions, ItemRange saved) const {
  saved = overlap(positions, saved);
  if (saved.empty()) return save_first(positions);
  save_first({positions.begin, saved.begin});
  save_first({saved.end, positions.end});
}

bool ChunkLedger::try_save_new(ItemRange positions, ItemRange& saved) const {
  saved = overlap(positions, saved);
  if (saved.empty()) saved = {positions.begin, positions.begin};
  while (saved != positions) {
    const ItemRange rest = saved.end < positions.end ? ItemRange{saved.end, positions.end}
                                                     : ItemRange{positions.begin, saved.begin};
    const std::uint64_t chunk =
        packing_.chunk_of(saved.end < positions.end ? rest.begin : rest.end - 1);
    const ItemRange part =
        overlap(rest, {chunk << packing_.chunk_shift, (chunk + 1) << packing_.chunk_shift});
    const ItemRange before = saved;
    saved = {std::min(saved.begin, part.begin), std::max(saved.end, part.end)};
    if (!space_.is_local(bytes_of(chunk))) continue;
    unwrap(space_).wait_for_outbox();
    WritePin pin = unwrap(space_).try_write(bytes_of(chunk));
    if (pin.is_held()) {
      unwrap(space_).save_first(pin);
    } else if (!unwrap(space_).try_save_first_past_callback(bytes_of(chunk))) {
      saved = before;
      return false;
    }
  }
  return true;
}

void ChunkLedger::publish(ItemRange saved, ItemRange positions) {
  write_header(overlap(saved, positions), positions);
}

void ChunkLedger::trim(ItemRange positions) {
  write_header(published_.empty() ? published_ : overlap(published_, positions), positions);
}

void ChunkLedger::prepare_to_add(ItemRange positions, std::uint64_t count) {
  if (count <= packing_.rest_of_chunk(positions.end) || furthest_end_ <= positions.end) return;
  if (!unwrap(space_).is_flushed()) return;
  publish(overlap(published_, positions), {positions.begin, positions.end + count});
  wait_for_header();
}

void ChunkLedger::write_header(ItemRange header, ItemRange positions) {
  furthest_end_ = std::max(furthest_end_, header.end);
  if (header != published_) space_.put(kHeaderKey, bytes_of(header));
  const ItemRange covered = chunks_of(std::exchange(published_, header));
  free_all_but(chunks_of(positions), covered);
  // A chunk that is kept outside the new header must later wait for it too.
  const ItemRange kept = overlap(held_, covered);
  if (kept.empty()) return;
  erased_below_ = erased_below_ || kept.begin < chunks_of(header).begin;
  erased_above_ = erased_above_ || kept.end > chunks_of(header).end;
}

void ChunkLedger::save_first(ItemRange positions) const {
  if (positions.empty()) return;
  pause_point("ledger.saving_first");
  const ItemRange chunks = chunks_of(positions);
  for (std::uint64_t chunk = chunks.begin; chunk < chunks.end; ++chunk) {
    if (!space_.is_local(bytes_of(chunk))) continue;
    unwrap(space_).wait_for_outbox();  // Before the pin, so that readers do not wait too.
    const ChunkTurns::Place place(turns_, chunk);
    WritePin pin = space_.write(bytes_of(chunk), Access::kOnce);
    unwrap(space_).save_first(pin);
  }
}

// `covered` are the chunks of the header before this one. A chunk that no header has covered needs
// no order, so what passes through a short queue never reaches the pool.
void ChunkLedger::free_all_but(ItemRange chunks, ItemRange covered) {
  if (erased_below_) covered.begin = 0;
  if (erased_above_) covered.end = UINT64_MAX;
  const ItemRange suspect = overlap(held_, covered);
  erased_below_ = erased_below_ || (!suspect.empty() && suspect.begin < chunks.begin);
  erased_above_ = erased_above_ || (!suspect.empty() && suspect.end > chunks.end);
  if (suspect.size() - overlap(suspect, chunks).size() > kMaxOrderedErases) {
    wait_for_header();
    covered = {};
  }
  const auto erase = [&](std::uint64_t chunk) {
    covered.contains(chunk) ? space_.erase_last(bytes_of(chunk)) : space_.erase(bytes_of(chunk));
  };
  for (; !held_.empty() && held_.begin < chunks.begin; ++held_.begin) erase(held_.begin);
  for (; !held_.empty() && held_.end > chunks.end; --held_.end) erase(held_.end - 1);
}

void ChunkLedger::wait_for_header() {
  space_.evict(kHeaderKey);
  furthest_end_ = published_.end;
  erased_below_ = false;
  erased_above_ = false;
}

}  // namespace farheap::containers
