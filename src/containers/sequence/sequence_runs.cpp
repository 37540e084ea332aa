// Writing a run of packed elements that lies in several chunks, whole or not at all.
//
// The chunks are all pinned before the first is changed. If they do not fit the budget together,
// the write is made as a rearrangement of its positions, which a copy in the pool can undo.
#include <algorithm>
#include <string>
#include <vector>

#include "base/pause_point.hpp"
#include "containers/common/bytes_of.hpp"
#include "containers/common/pinned_together.hpp"
#include "farheap/detail/chunked_sequence.hpp"
#include "farheap/detail/undo_copy.hpp"
#include "farheap/errors.hpp"
#include "runtime/interface/space.hpp"

namespace farheap::detail {
namespace {

// Chunks that take no more than this share of the budget are pinned however hard it is pressed.
constexpr std::size_t kBudgetBytesPerSurePin = 64;
// Remote ones that take more than this share would push each other out.
constexpr std::size_t kBudgetBytesPerFetchedPin = 2;
// A pin and its places in the tables, as those grow. They lie outside the budget, so all of a run's
// may take only a small share of it. Chunks of the default size never reach that.
constexpr std::size_t kBytesPerPin = 384;
constexpr std::size_t kBudgetBytesPerPinByte = 64;
constexpr std::size_t kPinsAlwaysAllowed = 4096;

std::size_t most_pins(std::size_t budget_bytes) {
  return std::max(budget_bytes / kBudgetBytesPerPinByte / kBytesPerPin, kPinsAlwaysAllowed);
}

void for_each_part(const Packing& packing, ItemRange positions,
                   FunctionRef<void(ItemRange)> visit) {
  while (!positions.empty()) {
    const std::uint64_t count = std::min(packing.rest_of_chunk(positions.begin), positions.size());
    visit({positions.begin, positions.begin + count});
    positions.begin += count;
  }
}

}  // namespace

void ChunkedSequence::write_run(std::uint64_t first, std::string_view elements, Access access,
                                Take replaced, FunctionRef<void()> before_writing) {
  require_outside_group();
  unwrap(space()).check_writable();
  if (elements.empty()) return;
  const ItemRange positions{first, first + packing_.count(elements.size())};
  bool is_written = false;
  keep_during(positions, [&] {
    is_written = try_write_in_one_step(first, elements, access, replaced, before_writing);
    if (is_written) return;
    std::vector<WritePin> pins = try_pin_run(positions, access);
    if (pins.empty()) return;
    const auto pin_of = [&](ItemRange part) -> WritePin& {
      return pins[packing_.chunk_of(part.begin) - packing_.chunk_of(first)];
    };
    for_each_part(packing_, positions, [&](ItemRange part) {
      check_chunk(pin_of(part).exists(), pin_of(part).view());
      replaced(packing_.part_of(pin_of(part).view(), part.begin, part.size()));
    });
    before_writing();
    for_each_part(packing_, positions, [&](ItemRange part) {
      store_run(pin_of(part), part.begin,
                elements.substr((part.begin - first) * packing_.element_bytes,
                                part.size() * packing_.element_bytes));
    });
    is_written = true;
  });
  if (is_written) return;
  if (is_rearranged_by_caller()) return write_or_fail_rearrangement(first, elements, access);
  rearrange(positions, [&](UndoCopy& copy) {
    copy.arm_as_they_stand();
    std::string old;
    for_each_part(packing_, positions, [&](ItemRange part) {
      old.resize(part.size() * packing_.element_bytes);
      read_run(part.begin, old, Access::kOnce);
      replaced(old);
    });
    before_writing();
    write_in_turn(first, elements, access);
  });
}

std::vector<WritePin> ChunkedSequence::try_pin_run(ItemRange positions, Access access) {
  note_writer();
  if (positions.end > stored_end()) settle();
  if (packing_.chunk_of(positions.size()) > most_pins(space().local_budget_bytes())) return {};
  std::vector<containers::NumberedObject> chunks;
  for_each_part(packing_, positions, [&](ItemRange part) {
    chunks.push_back({&space(), packing_.chunk_of(part.begin)});
  });
  const auto take_under = [&](std::size_t share) {
    return chunks.size() * packing_.chunk_bytes() <= space().local_budget_bytes() / share;
  };
  const auto is_local = [&](const containers::NumberedObject& chunk) {
    return space().is_local(containers::bytes_of(chunk.number));
  };
  if (!take_under(kBudgetBytesPerFetchedPin) && !std::ranges::all_of(chunks, is_local)) return {};
  while (true) {
    if (must_wait_to_write(positions)) wait_to_write(positions);
    for_each_part(packing_, positions, [&](ItemRange part) {
      pause_point("sequence.writing");
      write_chunk(part.begin, look_ahead(own_prefetcher(), part.begin, access));
    });
    std::vector<WritePin> pins(chunks.size());
    if (!containers::try_pin_together(chunks, pins, take_under(kBudgetBytesPerSurePin))) return {};
    if (!must_wait_to_write(positions)) return pins;
  }
}

// The caller could catch the error, and go on with the run part written.
void ChunkedSequence::write_or_fail_rearrangement(std::uint64_t first, std::string_view elements,
                                                  Access access) try {
  write_in_turn(first, elements, access);
} catch (const Error&) {
  rearranging_error_ = std::current_exception();
  throw;
}

}  // namespace farheap::detail
