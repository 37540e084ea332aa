#include "farheap/detail/undo_copy.hpp"

#include <algorithm>
#include <cstring>

#include "base/pause_point.hpp"
#include "containers/bytes_of.hpp"
#include "farheap/codec.hpp"
#include "farheap/errors.hpp"
#include "runtime/heap/space.hpp"

namespace farheap::detail {
namespace {

using containers::bytes_of;

constexpr std::size_t kBlocksAhead = 16;

// Longer than a chunk's key.
struct BlockKey {
  BlockKey() = default;
  BlockKey(UndoCopy::Area area, std::uint64_t block) : bytes{static_cast<char>(area)} {
    std::memcpy(&bytes[1], &block, sizeof block);
  }
  operator std::string_view() const { return {bytes.data(), bytes.size()}; }

  std::array<char, 1 + sizeof(std::uint64_t)> bytes{};
};

}  // namespace

UndoCopy::UndoCopy(ChunkedSequence& sequence, ItemRange positions)
    : sequence_(sequence), space_(sequence.space()), record_{positions} {}

std::unique_ptr<UndoCopy> UndoCopy::left_in(ChunkedSequence& sequence) {
  const ReadPin stored = sequence.space().read(kRecordKey, Access::kOnce);
  if (!stored) return nullptr;
  auto copy = std::make_unique<UndoCopy>(sequence, ItemRange{});
  copy->record_ = Stored<Record>::load(stored.bytes());
  copy->armed_ = copy->recorded_ = true;
  return copy;
}

std::uint64_t UndoCopy::blocks() const {
  const Packing& packing = sequence_.packing_;
  return packing.chunk_of(record_.positions.size() + packing.chunk_elements() - 1);
}

ItemRange UndoCopy::positions_of(std::uint64_t block) const {
  const std::uint64_t elements = sequence_.packing_.chunk_elements();
  const std::uint64_t first = record_.positions.begin + block * elements;
  return {first, std::min(first + elements, record_.positions.end)};
}

void UndoCopy::read_elements(std::uint64_t block, Take take) {
  const ItemRange positions = positions_of(block);
  if (!sequence_.packing_.packed()) return sequence_.read(positions.begin, Access::kOnce, take);
  buffer_.resize(positions.size() * sequence_.packing_.element_bytes);
  sequence_.read_run(positions.begin, buffer_, Access::kOnce);
  take(buffer_);
}

void UndoCopy::write_elements(std::uint64_t block, std::string_view bytes) {
  sequence_.overwrite(positions_of(block), bytes);
  pause_point("undo.written");
}

void UndoCopy::put(Area area, std::uint64_t block, std::string_view bytes) {
  blocks_made_[area] = std::max(blocks_made_[area], block + 1);
  space_.put_first(BlockKey(area, block), bytes, Access::kOnce);
}

void UndoCopy::read(Area area, std::uint64_t block, Take take) const {
  const ReadPin pin = space_.read(BlockKey(area, block), Access::kOnce);
  if (!pin) throw DataLost("a sequence has lost part of the copy that it made to rearrange itself");
  take(pin.bytes());
}

void UndoCopy::prefetch(Area area, ItemRange blocks) const {
  std::array<BlockKey, kBlocksAhead> keys;
  std::array<std::string_view, kBlocksAhead> views;
  while (!blocks.empty()) {
    const std::size_t count = std::min(blocks.size(), keys.size());
    for (std::size_t i = 0; i < count; ++i) views[i] = keys[i] = BlockKey(area, blocks.begin++);
    space_.prefetch({views.data(), count}, Access::kOnce);
  }
}

void UndoCopy::erase(Area area, std::uint64_t block) const { space_.erase(BlockKey(area, block)); }

void UndoCopy::arm(Area area) {
  record_.area = area;
  // No restart ever sees a temporary.
  if (space_.internal().is_flushed()) {
    space_.put(kRecordKey, bytes_of(record_));
    recorded_ = true;
    space_.evict(kRecordKey);
  }
  armed_ = true;
}

void UndoCopy::for_each_block(FunctionRef<void(std::uint64_t, std::string_view)> visit) {
  const auto area = static_cast<Area>(record_.area);
  for (std::uint64_t block = 0; block < blocks(); ++block) {
    const std::size_t ahead = buffer_.size() > kMaxChunkBytes ? 1 : kBlocksAhead;
    if (block % ahead == 0) prefetch(area, {block, std::min(block + 2 * ahead, blocks())});
    read(area, block, [&](std::string_view bytes) { buffer_ = bytes; });
    visit(block, buffer_);
  }
}

// Elements that vary in size can take more room halfway than at the start or the end. Once they are
// all erased, the copy needs only the room that they had, though not on the same servers.
void UndoCopy::write_back_to_full_pool() {
  const ItemRange positions = record_.positions;
  for (std::uint64_t at = positions.begin; at < positions.end; ++at) space_.erase(bytes_of(at));
  for (std::uint64_t at = positions.begin; at < positions.end; ++at) space_.evict(bytes_of(at));
  for_each_block([&](std::uint64_t block, std::string_view bytes) {
    WritePin element = space_.write(bytes_of(positions.begin + block));
    space_.internal().resize(element, bytes.size(), bytes, /*unpaid=*/true);
  });
}

void UndoCopy::write_back() {
  try {
    for_each_block([this](auto block, auto bytes) { write_elements(block, bytes); });
  } catch (const PoolFull&) {
    if (sequence_.packing_.packed()) throw;
    write_back_to_full_pool();
  }
  armed_ = false;
}

void UndoCopy::finish() {
  if (recorded_) {
    sequence_.save_first(record_.positions);
    space_.erase(kRecordKey);
    space_.evict(kRecordKey);
    recorded_ = false;
  }
  for (const Area area : {0, 1}) {
    for (std::uint64_t& made = blocks_made_[area]; made != 0; --made) erase(area, made - 1);
  }
}

}  // namespace farheap::detail
