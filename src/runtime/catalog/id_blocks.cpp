#include "runtime/catalog/id_blocks.hpp"

#include <algorithm>
#include <exception>

#include "base/random_id.hpp"
#include "farheap/codec.hpp"
#include "runtime/catalog/lost_keys.hpp"
#include "runtime/catalog/spare_copies.hpp"
#include "runtime/catalog/unpaid_records.hpp"
#include "runtime/interface/space.hpp"

namespace farheap::runtime {
namespace {

// Release 0.3 takes blocks and leaves the copies as they are, so they run this far ahead.
constexpr std::uint64_t kLeadOfCopies = 256;
constexpr std::string_view kRestKey = "id-rest";
constexpr std::uint64_t kGrowth = 64;

/// An import brings this record along, but may not go on where its original does.
struct Rest {
  protocol::HeapId heap = 0;
  std::uint64_t first_id = 0;
};

std::uint64_t random_start() {
  constexpr std::uint64_t kHalfBlock = std::uint64_t{1} << (IdBlocks::kBlockBits - 1);
  return kHalfBlock + (random_id() % kHalfBlock);
}

// Every shard has one, since any few may be lost together. They all agree on what has been used.
constexpr std::uint32_t kCopiesToRead = 8;

SpareCopies spare_copies(const ObjectSpace& settings, std::uint32_t most = UINT32_MAX) {
  return {unwrap(settings).heap(), IdBlocks::kKey, most};
}

std::string block_record(std::uint64_t block) {
  return {reinterpret_cast<const char*>(&block), sizeof block};
}

// Zero if there is none.
std::uint64_t largest_block(const std::vector<std::string>& records) {
  std::uint64_t largest = 0;
  for (const std::string& record : records) {
    largest = std::max(largest, Stored<std::uint64_t>::load(record));
  }
  return largest;
}

}  // namespace

bool IdBlocks::any_taken() const { return static_cast<bool>(settings_.read(kKey)); }

IdBlocks::Range IdBlocks::take(std::uint64_t has_taken, std::uint64_t least) const {
  Space& settings = unwrap(settings_);
  LastBlock block = read_last();
  const std::optional<std::uint64_t> rest_begin = read_rest_of(block.number);
  std::uint64_t begin = rest_begin.value_or(0);
  if (begin == 0 || begin < least) {
    block.number = std::max(block.number + 1, least >> kBlockBits);
    begin = (block.number << kBlockBits) + (block.has_lost_record ? random_start() : 1);
    write_last(block);
  }
  const std::uint64_t block_end = (block.number + 1) << kBlockBits;
  if (!rest_begin) return {begin, block_end};
  const std::uint64_t last = (begin + (kGrowth * has_taken)) | (kFewestIds - 1);
  const Rest rest{settings.heap().id(), std::min(last + 1, block_end)};
  put_first_unpaid(settings, kRestKey, {reinterpret_cast<const char*>(&rest), sizeof rest});
  return {begin, rest.first_id};
}

std::uint64_t IdBlocks::end_of_taken() const { return (read_last().number + 1) << kBlockBits; }

void IdBlocks::adopt_copies() const {
  const SpareCopies copies = spare_copies(settings_);
  const std::uint64_t copied = largest_block(copies.read_imported());
  if (copied == 0) return;
  copies.write(block_record(copied));
  write_last(any_taken() ? read_last() : LastBlock{copied});
}

std::optional<std::uint64_t> IdBlocks::read_rest_of(std::uint64_t block) const try {
  if (is_in_lost_shard(unwrap(settings_), kRestKey)) return std::nullopt;
  if (block == 0) return 0;
  const ReadPin record = settings_.read(kRestKey);
  if (!record) return 0;
  const auto [heap, first_id] = Stored<Rest>::load(record.bytes());
  const bool is_current = heap == unwrap(settings_).heap().id() && first_id >> kBlockBits == block;
  // A rest that starts at a block's edge is what is left of the block before.
  return is_current && first_id != block << kBlockBits ? first_id : 0;
} catch (const DataLost&) {
  return std::nullopt;
}

// Copies that lead by more than usual were written while the record's shard was lost.
IdBlocks::LastBlock IdBlocks::read_last() const {
  std::uint64_t recorded = 0;
  std::exception_ptr loss;
  try {
    const ReadPin record = settings_.read(kKey);
    if (record) recorded = Stored<std::uint64_t>::load(record.bytes());
  } catch (const DataLost&) {
    loss = std::current_exception();
  }
  const bool is_new = !loss && recorded == 0;
  const std::uint64_t copied =
      is_new ? 0 : largest_block(spare_copies(settings_, kCopiesToRead).read_all());
  if (loss && copied == 0) std::rethrow_exception(loss);
  return {loss || copied > recorded + kLeadOfCopies ? copied : recorded, loss != nullptr};
}

void IdBlocks::write_last(LastBlock block) const {
  if (!block.has_lost_record) {
    WritePin record = settings_.write(kKey);
    record.assign(block_record(block.number));
    record.save_first();
  }
  spare_copies(settings_).write(
      block_record(block.number + (block.has_lost_record ? 0 : kLeadOfCopies)));
}

}  // namespace farheap::runtime
