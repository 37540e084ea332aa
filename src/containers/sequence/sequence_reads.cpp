// Finding and reading a sequence's elements. A read of a local one never waits for the pool: the
// stage is moved into its chunk if that can be done at once, and else is used where it is.
//
// A writer raises a line's version after it changes the bytes, and a reader notes the version
// before it pins them, so a copy that looks current is current.
#include <fmt/core.h>

#include <algorithm>
#include <optional>
#include <stdexcept>

#include "base/spin_lock.hpp"
#include "containers/common/bytes_of.hpp"
#include "containers/common/chunk_turns.hpp"
#include "farheap/detail/chunked_sequence.hpp"
#include "farheap/detail/local_claims.hpp"
#include "farheap/errors.hpp"
#include "farheap/guards.hpp"
#include "farheap/key_batch.hpp"
#include "runtime/interface/abandoned_calls.hpp"
#include "runtime/interface/caller.hpp"
#include "runtime/interface/guard_waits.hpp"
#include "runtime/prefetch/thread_prefetcher.hpp"

namespace farheap::detail {
namespace {

using containers::bytes_of;

[[noreturn]] void throw_outside(std::uint64_t index, ItemRange all) {
  throw std::out_of_range(fmt::format("index {} is outside a sequence of {} elements",
                                      static_cast<std::int64_t>(index), all.size()));
}

[[noreturn]] void throw_wrong_chunk(std::size_t bytes, Packing packing) {
  throw TypeMismatch(fmt::format(
      "a chunk of this sequence has {} bytes, not {}; open it with the type that wrote it", bytes,
      packing.chunk_bytes()));
}

// The hardware sees one short copy at a time, and would leave each to wait for memory.
void warm_next_line(std::string_view chunk, std::uint64_t position, const Packing& packing) {
  const std::size_t offset = packing.line_offset(position);
  const std::size_t start = packing.chunk_offset(position) - offset;
  const std::size_t next =
      offset == 0 ? start + packing.line_bytes() : start - packing.line_bytes();
  if (!packing.is_edge_of_line(offset) || next >= chunk.size()) return;
  prefetch_bytes(&chunk[next], packing.line_bytes(), /*for_write=*/false);
}

}  // namespace

void ChunkedSequence::throw_removed() {
  throw std::out_of_range("the element has been removed from its sequence");
}

void ChunkedSequence::require_elements_slowly(ItemRange positions) {
  require_open();
  if (elements_scrambled_) resume_undo_to_read(positions);
  const ItemRange all = this->positions();
  if (positions.begin >= all.begin && !positions.empty() && positions.end <= all.end) {
    // A loop that pushes and then uses the last element does best to leave it in the stage.
    if (positions.begin + 1 != all.end) drain_if_local();
    return;
  }
  const std::uint64_t first =
      positions.size() > 1 && positions.begin < all.end ? all.end : positions.begin;
  throw_outside(first - all.begin, all);
}

std::unique_lock<Mutex> ChunkedSequence::lock_stage(bool in_turn) {
  const runtime::Caller& caller = runtime::Caller::current();
  if (stage_writer_.load(std::memory_order_relaxed) == &caller) {
    throw UsageError("the callback of an element's update() must not use its own container");
  }
  const runtime::GuardWaits::Wait shown(caller.guard_waits());
  shown.note_still_held();
  std::unique_lock lock(stage_mutex_, std::defer_lock);
  if (runtime::AbandonedCalls::try_lock(lock)) return lock;
  std::optional<containers::ChunkTurns::Place> place;
  if (in_turn) place.emplace(*turns_, containers::ChunkTurns::kStage);
  return runtime::AbandonedCalls::lock(stage_mutex_);
}

std::unique_lock<Mutex> ChunkedSequence::lock_if_staged(std::uint64_t position, bool in_turn) {
  if (position < stored_end()) [[likely]] {
    return {};
  }
  std::unique_lock lock = lock_stage(in_turn);
  if (position < begin() || position >= end()) throw_removed();
  if (position < stored_end()) lock.unlock();
  return lock;
}

Prefetcher& ChunkedSequence::own_prefetcher() const {
  return runtime::thread_prefetcher(id_, packing_.chunk_elements(), packing_.chunk_bytes());
}

// A stream through a sequence that cannot stay resident anyway is made non-temporal.
Access ChunkedSequence::look_ahead(Prefetcher& prefetcher, std::uint64_t position,
                                   Access access) const {
  const ItemRange stored{begin(), stored_end()};
  const PrefetchPlan plan = prefetcher.visit(position, stored, space());
  if (!plan.streaming) return access;
  if (packing_.chunk_of(stored.size()) * prefetcher.chunk_bytes() > space().local_budget_bytes()) {
    access = Access::kOnce;
  }
  prefetch_chunks(space(), plan, access);
  return access;
}

// A run shows as a second access to a line, or as a step into it from a line just visited.
ChunkedSequence::Visit ChunkedSequence::visit(std::uint64_t position, Access access,
                                              Prefetcher* prefetcher) const {
  const auto ahead = [&] {
    return look_ahead(prefetcher != nullptr ? *prefetcher : own_prefetcher(), position, access);
  };
  if (!packing_.copies_lines()) return {ahead()};
  const std::uint64_t name = (position >> packing_.line_shift) + id_;
  LineCache& lines = own_lines();
  LineCache::Visit& last = lines.visit_of(name);
  if (last.name == name) return {std::max(access, last.access), true};
  const std::size_t offset = packing_.line_offset(position);
  const std::uint64_t neighbour = offset == 0 ? name - 1 : name + 1;
  const bool stepped_in =
      packing_.is_edge_of_line(offset) && lines.visit_of(neighbour).name == neighbour;
  last = {name, ahead()};
  return {last.access, stepped_in};
}

void ChunkedSequence::check_chunk(bool exists, std::string_view bytes) const {
  if (!exists) throw_removed();
  if (packing_.packed() && bytes.size() != packing_.chunk_bytes()) {
    throw_wrong_chunk(bytes.size(), packing_);
  }
}

ReadPin ChunkedSequence::read_chunk(std::uint64_t position, Access access) const {
  ReadPin chunk = space().read(bytes_of(packing_.chunk_of(position)), access);
  if (!is_stored(position)) return {};
  check_chunk(static_cast<bool>(chunk), chunk.bytes());
  return chunk;
}

void ChunkedSequence::read(std::uint64_t position, Access access, Take take) {
  do {
    require_elements({position, position + 1});
    if (const std::unique_lock stage = lock_if_staged(position)) [[unlikely]] {
      return take({staged(position, packing_), packing_.element_bytes});
    }
  } while (!try_read_stored(position, visit(position, access), take));
}

std::uint64_t ChunkedSequence::position_of(End side, std::uint64_t index) const {
  const ItemRange all = positions();
  if (index >= all.size()) throw_outside(side == End::kFront ? index : ~index, all);
  return side == End::kFront ? all.begin + index : all.end - 1 - index;
}

// The element is found again once its chunk or the stage is held, since the ends may have moved.
void ChunkedSequence::read_nth(End side, std::uint64_t index, Take take) {
  while (true) {
    require_open();
    const std::uint64_t removals = removals_.load(std::memory_order_acquire);
    const std::uint64_t likely = position_of(side, index);
    if (elements_scrambled_) resume_undo_to_read({likely, likely + 1});
    if (likely + 1 < end() && likely >= stored_end()) drain_if_local();
    if (likely >= stored_end()) {
      const auto stage = lock_stage();
      const std::uint64_t position = position_of(side, index);
      if (position < stored_end()) continue;
      return take({staged(position, packing_), packing_.element_bytes});
    }
    Visit how = visit(likely, Access::kNormal);
    const std::uint64_t seen =
        version(likely >> packing_.line_shift).load(std::memory_order_acquire);
    const ReadPin chunk = space().read(bytes_of(packing_.chunk_of(likely)), how.access);
    const std::uint64_t position = position_of(side, index);
    if (packing_.chunk_of(position) != packing_.chunk_of(likely) || !is_stored(position)) continue;
    if (!chunk && removals_.load(std::memory_order_acquire) != removals) continue;
    check_chunk(static_cast<bool>(chunk), chunk.bytes());
    how.in_run = how.in_run && position == likely;
    return lend(chunk, position, how, seen, take);
  }
}

bool ChunkedSequence::try_read_stored(std::uint64_t position, Visit visit, Take take) {
  const std::uint64_t seen =
      version(position >> packing_.line_shift).load(std::memory_order_acquire);
  const ReadPin chunk = read_chunk(position, visit.access);
  if (chunk) lend(chunk, position, visit, seen, take);
  return static_cast<bool>(chunk);
}

void ChunkedSequence::lend(const ReadPin& chunk, std::uint64_t position, Visit visit,
                           std::uint64_t seen, Take take) {
  const std::uint64_t line = position >> packing_.line_shift;
  if (!packing_.packed()) {
    own_prefetcher().saw_chunk_bytes(chunk.bytes().size());
    return take(chunk.bytes());
  }
  const char* const element = chunk.bytes().data() + packing_.chunk_offset(position);
  if (visit.in_run) {
    LineCache& lines = own_lines();
    const std::size_t slot = lines.take_slot(line + id_);
    std::memcpy(lines.bytes[slot].data(), element - packing_.line_offset(position),
                packing_.line_bytes());
    lines.tags[slot] = {line + id_, seen};
    newest_line = {line, seen, lines.bytes[slot].data()};
    warm_next_line(chunk.bytes(), position, packing_);
  }
  take({element, packing_.element_bytes});
}

std::uint64_t ChunkedSequence::read_some(std::uint64_t first, std::span<char> elements,
                                         Access access, KeptNames* names) {
  const auto copy = [&](const char* from, std::uint64_t end) {
    const std::uint64_t count =
        std::min({packing_.count(elements.size()), packing_.rest_of_chunk(first), end - first});
    std::memcpy(elements.data(), from, count * packing_.element_bytes);
    if (names != nullptr)
      names->add_run({from, count * packing_.element_bytes}, packing_.element_bytes);
    return count;
  };
  while (true) {
    require_elements({first, first + 1});
    if (first + packing_.count(elements.size()) > stored_end()) drain_if_local();
    if (const std::unique_lock stage = lock_if_staged(first)) {
      return copy(staged(first, packing_), end());
    }
    const ReadPin chunk = read_chunk(first, look_ahead(own_prefetcher(), first, access));
    if (const std::uint64_t stored = stored_end(); chunk && first < stored) {
      const std::uint64_t count = copy(chunk.bytes().data() + packing_.chunk_offset(first), stored);
      // A removal does not wait for the pin, and may have freed an object before it was named.
      if (const std::uint64_t still = stored_end(); first >= begin() && first < still)
        return std::min(count, still - first);
    }
  }
}

void ChunkedSequence::read_run(std::uint64_t first, std::span<char> elements, Access access,
                               KeptNames* names) {
  if (elements.empty()) return;
  require_elements({first, first + packing_.count(elements.size())});
  std::uint64_t order = 0;
  do {
    order = begin_pass();
    for (std::uint64_t done = 0; done < packing_.count(elements.size());) {
      done +=
          read_some(first + done, elements.subspan(done * packing_.element_bytes), access, names);
    }
  } while (order_ != order);
}

bool ChunkedSequence::is_local(std::uint64_t position) {
  require_elements({position, position + 1});
  return position >= stored_end() || space().is_local(bytes_of(packing_.chunk_of(position)));
}

void ChunkedSequence::evict(std::uint64_t position) {
  require_elements({position, position + 1});
  if (packing_.chunk_of(position) == packing_.chunk_of(end() - 1)) settle();
  space().evict(bytes_of(packing_.chunk_of(position)));
  const std::uint64_t end = position + packing_.rest_of_chunk(position);
  invalidate({end - packing_.chunk_elements(), end});
}

void ChunkedSequence::prefetch(std::uint64_t position, Access access) {
  require_elements({position, position + 1});
  prefetch_chunks(space(), {.first_item = packing_.chunk_of(position), .count = 1}, access);
}

void ChunkedSequence::prefetch(std::span<const std::uint64_t> positions, Access access) {
  require_open();
  std::array<std::uint64_t, KeyBatch::kMostKeys> chunks{};
  std::array<std::string_view, KeyBatch::kMostKeys> keys;
  const ItemRange stored{begin(), stored_end()};
  std::size_t count = 0;
  for (const std::uint64_t position : positions) {
    if (!stored.contains(position)) continue;
    keys[count] = bytes_of(chunks[count] = packing_.chunk_of(position));
    if (++count == keys.size()) space().prefetch({keys.data(), std::exchange(count, 0)}, access);
  }
  if (count != 0) space().prefetch({keys.data(), count}, access);
}

// Two batches are on their way at once, for each of several threads.
std::size_t ChunkedSequence::batch_positions() const {
  constexpr std::size_t kBudgetShare = 64;
  const std::size_t chunk_bytes = std::max<std::size_t>(own_prefetcher().chunk_bytes(), 1);
  return std::clamp<std::size_t>(space().local_budget_bytes() / kBudgetShare / chunk_bytes, 1,
                                 KeyBatch::kMostKeys);
}

}  // namespace farheap::detail
