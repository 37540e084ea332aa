#include "runtime/heap/id_blocks.hpp"

#include <algorithm>
#include <array>
#include <optional>

#include "base/random_id.hpp"
#include "farheap/codec.hpp"
#include "farheap/detail/claims.hpp"
#include "runtime/heap/space.hpp"
#include "runtime/heap/spare_copies.hpp"

namespace farheap::runtime {
namespace {

constexpr std::string_view kIdBlockKey = "id-block";
// Release 0.3 takes blocks and leaves the copies as they are, so they run this far ahead.
constexpr std::uint64_t kLeadOfCopies = 256;
// Leaps keep below the IDs that leave a ticket no room for its serial number.
constexpr std::uint64_t kRoomyBlocks = detail::kFirstSerialBit >> IdBlocks::kBlockBits;
constexpr std::uint64_t kRoomPerLeap = 32;

}  // namespace

std::uint64_t IdBlocks::take() const {
  return advance([](std::uint64_t last) { return last + 1; });
}

void IdBlocks::leap() const {
  advance([](std::uint64_t last) {
    const std::uint64_t room = kRoomyBlocks - std::min(last, kRoomyBlocks);
    const std::uint64_t least = std::max(room / kRoomPerLeap, 2 * kLeadOfCopies);
    return last + least + (random_id() % least);
  });
}

std::uint64_t IdBlocks::random_start() {
  constexpr std::uint64_t kHalfBlock = std::uint64_t{1} << (kBlockBits - 1);
  return kHalfBlock + (random_id() % kHalfBlock);
}

// Copies that lead by more than usual were written while the record's shard was lost.
std::uint64_t IdBlocks::advance(FunctionRef<std::uint64_t(std::uint64_t)> next) const {
  const SpareCopies copies(unwrap(settings_).heap(), kIdBlockKey, kSpareCopies);
  settings_.prefetch(std::array{kIdBlockKey});
  const std::optional<std::uint64_t> copied = copies.read_largest();
  std::optional<WritePin> record;
  try {
    record = settings_.write(kIdBlockKey);
  } catch (const DataLost&) {
    if (!copied) throw;
  }
  const std::uint64_t recorded =
      record && record->exists() ? Stored<std::uint64_t>::load(record->view()) : 0;
  const bool is_current = record && copied.value_or(0) <= recorded + kLeadOfCopies;
  const std::uint64_t block = next(is_current ? recorded : copied.value_or(0));
  const std::uint64_t lead = record ? kLeadOfCopies : 0;
  if (record) {
    record->assign({reinterpret_cast<const char*>(&block), sizeof block});
    record->save_first();
    record.reset();
  }
  copies.write(block + lead);
  return block;
}

}  // namespace farheap::runtime
