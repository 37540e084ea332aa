#include "runtime/heap/id_blocks.hpp"

#include <algorithm>
#include <exception>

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

bool IdBlocks::any_taken() const { return static_cast<bool>(settings_.read(kIdBlockKey)); }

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
  std::uint64_t recorded = 0;
  std::exception_ptr loss;
  try {
    const ReadPin record = settings_.read(kIdBlockKey);
    if (record) recorded = Stored<std::uint64_t>::load(record.bytes());
  } catch (const DataLost&) {
    loss = std::current_exception();
  }
  const bool is_new = !loss && recorded == 0;
  const std::uint64_t copied = is_new ? 0 : copies.read_largest().value_or(0);
  if (loss && copied == 0) std::rethrow_exception(loss);
  const std::uint64_t block = next(loss || copied > recorded + kLeadOfCopies ? copied : recorded);
  if (!loss) {
    WritePin record = settings_.write(kIdBlockKey);
    record.assign({reinterpret_cast<const char*>(&block), sizeof block});
    record.save_first();
  }
  copies.write(loss ? block : block + kLeadOfCopies);
  return block;
}

}  // namespace farheap::runtime
