// Reads and writes of a sequence's existing elements. They take its lock only to empty the stage.
//
// A writer raises a line's version after it changes the bytes, and a reader notes the version
// before it pins them, so a copy that looks current is current.
#include <fmt/core.h>

#include <stdexcept>
#include <utility>

#include "base/spin_lock.hpp"
#include "containers/bytes_of.hpp"
#include "farheap/detail/chunked_sequence.hpp"
#include "farheap/errors.hpp"
#include "farheap/guards.hpp"
#include "runtime/prefetch/thread_prefetcher.hpp"

namespace farheap::detail {
namespace {

using containers::bytes_of;

[[noreturn]] void throw_removed() {
  throw std::out_of_range("the element has been removed from its sequence");
}

[[noreturn]] void throw_wrong_chunk(std::size_t bytes, Packing packing) {
  throw TypeMismatch(fmt::format(
      "a chunk of this sequence has {} bytes, not {}; open it with the type that wrote it", bytes,
      packing.chunk_bytes()));
}

void check_chunk(std::string_view bytes, const Packing& packing) {
  if (packing.packed() && bytes.size() != packing.chunk_bytes()) {
    throw_wrong_chunk(bytes.size(), packing);
  }
}

// The hardware sees one short copy at a time, and would leave each to wait for memory.
void warm_next_line(std::string_view chunk, std::uint64_t position, const Packing& packing) {
  const std::size_t offset = packing.line_offset(position);
  const std::size_t start = packing.chunk_offset(position) - offset;
  const bool forward = 2 * offset < packing.line_bytes();
  const std::size_t next = forward ? start + packing.line_bytes() : start - packing.line_bytes();
  if (next >= chunk.size()) return;
  for (std::size_t at = 0; at < packing.line_bytes(); at += kCacheLineBytes) {
    prefetch_for_read(&chunk[next + at]);
  }
}

}  // namespace

void ChunkedSequence::settle_or_throw(ItemRange positions) {
  require_open();
  if (positions.begin >= begin() && !positions.empty() && positions.end <= settle()) return;
  const std::uint64_t first =
      positions.size() > 1 && positions.begin < end() ? end() : positions.begin;
  throw std::out_of_range(fmt::format("index {} is outside a sequence of {} elements",
                                      static_cast<std::int64_t>(first - begin()), size()));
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

// A run shows as a second access to a line, or as a first access at either edge of it.
ChunkedSequence::Visit ChunkedSequence::visit(std::uint64_t position, Access access,
                                              Prefetcher* prefetcher) const {
  const auto ahead = [&] {
    return look_ahead(prefetcher != nullptr ? *prefetcher : own_prefetcher(), position, access);
  };
  if (packing_.line_shift == 0) return {ahead()};
  const std::uint64_t name = (position >> packing_.line_shift) + id_;
  LineCache::Tag& tag = own_lines().tags[LineCache::slot_of(name)];
  if (tag.visited == name) return {std::max(access, tag.access), true};
  tag.access = ahead();
  tag.visited = name;
  const std::size_t offset = packing_.line_offset(position);
  return {tag.access, offset == 0 || offset + packing_.element_bytes == packing_.line_bytes()};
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
  read_stored(position, visit(position, access), take);
}

void ChunkedSequence::read_stored(std::uint64_t position, Visit visit, Take take) {
  const std::uint64_t line = position >> packing_.line_shift;
  const std::uint64_t seen = version(line).load(std::memory_order_acquire);
  const ReadPin chunk = read_chunk(position, visit.access);
  if (!packing_.packed()) {
    own_prefetcher().saw_chunk_bytes(chunk.bytes().size());
    return take(chunk.bytes());
  }
  const char* const element = chunk.bytes().data() + packing_.chunk_offset(position);
  if (visit.in_run) {
    LineCache& lines = own_lines();
    const std::size_t slot = LineCache::slot_of(line + id_);
    std::memcpy(lines.bytes[slot].data(), element - packing_.line_offset(position),
                packing_.line_bytes());
    lines.tags[slot].name = line + id_;
    lines.tags[slot].owner = id_;
    lines.tags[slot].version = seen;
    newest_line = {id_, line, &version(line), seen, lines.bytes[slot].data()};
    warm_next_line(chunk.bytes(), position, packing_);
  }
  take({element, packing_.element_bytes});
}

void ChunkedSequence::write(std::uint64_t position, std::string_view element) {
  require_stored({position, position + 1});
  if (packing_.packed()) {
    WritePin chunk = write_chunk(position, visit(position, Access::kNormal).access);
    return store_one(chunk, position, element);
  }
  if (space().is_local(bytes_of(position))) {
    if (!space().replace(bytes_of(position), element)) throw_removed();
    return;
  }
  // Without the lock, a blind put could bring back an element that another thread has just removed.
  const auto lock = lock_after_flush();
  if (!ItemRange{begin(), end()}.contains(position)) throw_removed();
  space().put(bytes_of(position), element);
}

void ChunkedSequence::update(std::uint64_t position,
                             FunctionRef<std::string_view(std::string_view)> change) {
  require_stored({position, position + 1});
  WritePin chunk = write_chunk(position, visit(position, Access::kNormal).access);
  try {
    if (!packing_.packed()) return chunk.assign(change(chunk.view()));
    store_one(chunk, position,
              change(chunk.view().substr(packing_.chunk_offset(position), packing_.element_bytes)));
  } catch (...) {
    note_undone_write();
    throw;
  }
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
  std::memcpy(&chunk.bytes()[packing_.chunk_offset(first)], elements.data(), elements.size());
  invalidate({first, first + packing_.count(elements.size())});
}

// The writer's own copy of the line stays current, which is what makes std::sort bearable.
void ChunkedSequence::store_one(WritePin& chunk, std::uint64_t position, std::string_view element) {
  std::memcpy(&chunk.bytes()[packing_.chunk_offset(position)], element.data(), element.size());
  if (packing_.line_shift == 0) return;
  const std::uint64_t line = position >> packing_.line_shift;
  const std::uint64_t before = version(line).fetch_add(1, std::memory_order_acq_rel);
  LineCache& lines = own_lines();
  const std::size_t slot = LineCache::slot_of(line + id_);
  if (!holds(lines.tags[slot], line, before)) return;
  std::memcpy(&lines.bytes[slot][packing_.line_offset(position)], element.data(), element.size());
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
