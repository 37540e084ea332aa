// Reads and writes of a sequence's existing elements. They take its lock only to empty the stage.
//
// A writer raises a line's version after it changes the bytes, and a reader notes the version
// before it pins them, so a copy that looks current is current.
#include <fmt/core.h>

#include <stdexcept>
#include <utility>

#include "containers/bytes_of.hpp"
#include "containers/thread_state.hpp"
#include "farheap/detail/chunked_sequence.hpp"
#include "farheap/errors.hpp"

namespace farheap::detail {
namespace {

using containers::bytes_of;

[[noreturn]] void throw_removed() {
  throw std::out_of_range("the element has been removed from its sequence");
}

void check_chunk(std::string_view bytes, Packing packing) {
  if (packing.packed() && bytes.size() != packing.chunk_bytes()) {
    throw TypeMismatch(fmt::format(
        "a chunk of this sequence has {} bytes, not {}; open it with the type that wrote it",
        bytes.size(), packing.chunk_bytes()));
  }
}

}  // namespace

void ChunkedSequence::require_stored(ItemRange positions) {
  require_open();
  if (positions.begin >= begin() && positions.begin < positions.end &&
      (positions.end <= stored_end() || positions.end <= settle())) [[likely]] {
    return;
  }
  const std::uint64_t first =
      positions.size() > 1 && positions.begin < end() ? end() : positions.begin;
  throw std::out_of_range(fmt::format("index {} is outside a sequence of {} elements",
                                      static_cast<std::int64_t>(first - begin()), size()));
}

Prefetcher& ChunkedSequence::own_prefetcher() const {
  return containers::thread_prefetcher(id_, packing_.chunk_elements(), packing_.chunk_bytes());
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

ReadPin ChunkedSequence::read_chunk(std::uint64_t position, Access access) const {
  ReadPin chunk = space().read(bytes_of(packing_.chunk_of(position)), access);
  if (!chunk) throw_removed();
  check_chunk(chunk.bytes(), packing_);
  return chunk;
}

WritePin ChunkedSequence::write_chunk(std::uint64_t position, Access access) const {
  WritePin chunk = space().write(bytes_of(packing_.chunk_of(position)), access);
  if (!chunk.exists()) throw_removed();
  check_chunk(chunk.view(), packing_);
  return chunk;
}

void ChunkedSequence::read(std::uint64_t position, Access access, Take take) {
  require_stored({position, position + 1});
  access = look_ahead(own_prefetcher(), position, access);
  read_stored(position, access, [&](std::string_view element) {
    if (!packing_.packed()) own_prefetcher().saw_chunk_bytes(element.size());
    take(element);
  });
}

void ChunkedSequence::read_stored(std::uint64_t position, Access access, Take take) {
  const std::uint64_t line = position >> packing_.line_shift;
  const std::uint64_t seen = version(line).load(std::memory_order_acquire);
  const ReadPin chunk = read_chunk(position, access);
  if (!packing_.packed()) return take(chunk.bytes());
  const char* const element = chunk.bytes().data() + packing_.chunk_offset(position);
  if (packing_.line_shift != 0) {
    LineCache& lines = LineCache::for_this_thread();
    const std::size_t slot = LineCache::slot_of(line + id_);
    if (std::exchange(lines.tags[slot].wanted, line + id_) == line + id_) {
      std::memcpy(lines.bytes[slot].data(), element - packing_.line_offset(position),
                  packing_.element_bytes << packing_.line_shift);
      lines.tags[slot] = {.name = line + id_, .owner = id_, .version = seen};
    }
  }
  take({element, packing_.element_bytes});
}

void ChunkedSequence::write(std::uint64_t position, std::string_view element) {
  if (packing_.packed()) return write_run(position, element, Access::kNormal);
  require_stored({position, position + 1});
  // A blind put could bring back an element that another thread has just removed.
  const auto lock = lock_after_flush();
  if (!ItemRange{begin(), end()}.contains(position)) throw_removed();
  space().put(bytes_of(position), element);
}

void ChunkedSequence::update(std::uint64_t position,
                             FunctionRef<std::string_view(std::string_view)> change) {
  require_stored({position, position + 1});
  WritePin chunk = write_chunk(position, look_ahead(own_prefetcher(), position, Access::kNormal));
  if (!packing_.packed()) return chunk.assign(change(chunk.view()));
  store_run(chunk, position,
            change(chunk.view().substr(packing_.chunk_offset(position), packing_.element_bytes)));
}

void ChunkedSequence::read_run(std::uint64_t first, std::span<char> elements, Access access) {
  if (elements.empty()) return;
  require_stored({first, first + elements.size() / packing_.element_bytes});
  for (; !elements.empty(); first += packing_.rest_of_chunk(first)) {
    const ReadPin chunk = read_chunk(first, look_ahead(own_prefetcher(), first, access));
    elements = elements.subspan(
        chunk.bytes().copy(elements.data(), elements.size(), packing_.chunk_offset(first)));
  }
}

void ChunkedSequence::write_run(std::uint64_t first, std::string_view elements, Access access) {
  if (elements.empty()) return;
  require_stored({first, first + packing_.count(elements.size())});
  for (; !elements.empty(); first += packing_.rest_of_chunk(first)) {
    const std::string_view part =
        elements.substr(0, packing_.rest_of_chunk(first) * packing_.element_bytes);
    WritePin chunk = write_chunk(first, look_ahead(own_prefetcher(), first, access));
    store_run(chunk, first, part);
    elements.remove_prefix(part.size());
  }
}

void ChunkedSequence::store_run(WritePin& chunk, std::uint64_t first, std::string_view elements) {
  elements.copy(chunk.bytes().data() + packing_.chunk_offset(first), elements.size());
  if (packing_.line_shift == 0) return;
  if (elements.size() != packing_.element_bytes) {
    return invalidate({first, first + packing_.count(elements.size())});
  }
  // The writer's own copy stays current, which is what makes std::sort bearable.
  const std::uint64_t line = first >> packing_.line_shift;
  const std::uint64_t before = version(line).fetch_add(1, std::memory_order_acq_rel);
  LineCache& lines = LineCache::for_this_thread();
  const std::size_t slot = LineCache::slot_of(line + id_);
  if (!holds(lines.tags[slot], line, before)) return;
  elements.copy(lines.bytes[slot].data() + packing_.line_offset(first), elements.size());
  lines.tags[slot].version = before + 1;
}

void ChunkedSequence::invalidate(ItemRange positions) {
  if (packing_.line_shift == 0) return;
  const std::uint64_t last = (positions.end - 1) >> packing_.line_shift;
  for (std::uint64_t line = positions.begin >> packing_.line_shift; line <= last; ++line) {
    version(line).fetch_add(1, std::memory_order_acq_rel);
  }
}

bool ChunkedSequence::is_local(std::uint64_t position) {
  require_stored({position, position + 1});
  return space().is_local(bytes_of(packing_.chunk_of(position)));
}

void ChunkedSequence::evict(std::uint64_t position) {
  require_stored({position, position + 1});
  space().evict(bytes_of(packing_.chunk_of(position)));
  const std::uint64_t end = position + packing_.rest_of_chunk(position);
  invalidate({end - packing_.chunk_elements(), end});
}

void ChunkedSequence::prefetch(std::uint64_t position, Access access) {
  require_stored({position, position + 1});
  prefetch_chunks(space(), {.first_item = packing_.chunk_of(position), .count = 1}, access);
}

}  // namespace farheap::detail
