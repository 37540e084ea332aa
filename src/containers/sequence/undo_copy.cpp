#include "farheap/detail/undo_copy.hpp"

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <exception>
#include <utility>

#include "base/pause_point.hpp"
#include "base/random_id.hpp"
#include "containers/common/bytes_of.hpp"
#include "containers/sequence/rewrite_credit.hpp"
#include "farheap/codec.hpp"
#include "farheap/errors.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/catalog/lost_keys.hpp"
#include "runtime/formats/key_in_shard.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::detail {
namespace {

using containers::bytes_of;

using PartLength = std::uint32_t;

constexpr std::size_t kBlocksAhead = 16;
// They fill a block's worth of the record. A longer stream has one for every few blocks.
constexpr std::size_t kMostStarts = 2048;
constexpr std::uint32_t kNoTwin = UINT32_MAX;

// Longer than a chunk's key.
struct BlockKey {
  BlockKey() = default;
  BlockKey(UndoCopy::Area area, std::uint64_t block) : bytes{static_cast<char>(area)} {
    std::memcpy(&bytes[1], &block, sizeof block);
  }
  operator std::string_view() const { return {bytes.data(), bytes.size()}; }

  std::array<char, 1 + sizeof(std::uint64_t)> bytes{};
};

void require_sound_shard(const ObjectSpace& space, std::string_view key) {
  runtime::require_sound_shard(
      unwrap(space), key,
      "a sequence cannot be rearranged, because its elements or the copy that guards them");
}

// A new sequence finds these keys absent without asking, but no later owner could open it.
ReadPin read_as_a_restart_would(const ObjectSpace& space, std::string_view key) {
  if (unwrap(space).is_flushed()) {
    runtime::require_sound_shard(unwrap(space), key,
                                 "a sequence cannot be opened, because the record of a sort");
  }
  return space.read(key, Access::kOnce);
}

// A copy that is armed has a first block, so a record that is lost matters only if one exists.
ReadPin read_undo_record(const ObjectSpace& space) {
  std::exception_ptr loss;
  try {
    return read_as_a_restart_would(space, UndoCopy::kRecordKey);
  } catch (const DataLost&) {
    loss = std::current_exception();
  }
  for (const UndoCopy::Area area : {0, 1}) {
    if (read_as_a_restart_would(space, BlockKey(area, 0))) std::rethrow_exception(loss);
  }
  return {};
}

// After a crash the copy may have the only pointer to an object, and the collector must see it.
std::size_t cut_between_pointers(std::string_view bytes, std::size_t most,
                                 const runtime::PointerIds& ids) {
  const std::size_t from = most - std::min(most, sizeof(ObjectId) - 1);
  const std::string_view searched = bytes.substr(0, most + sizeof(ObjectId::heap) - 1);
  for (const auto& entry : ids.entries()) {
    most = std::min(most, searched.find(bytes_of(entry.heap), from));
  }
  return most;
}

}  // namespace

void UndoCopy::Writer::add(std::string_view part) {
  copy_.footprint_of_[area_] += protocol::footprint(sizeof(std::uint64_t), part.size());
  if (!copy_.streamed_) return copy_.put(area_, part);
  note_start();
  stream(bytes_of(static_cast<PartLength>(part.size())));
  stream(part);
}

void UndoCopy::Writer::note_start() {
  static_assert(kMaxChunkBytes <= UINT16_MAX);
  std::vector<Start>& starts = copy_.starts_[area_];
  const Start start{parts_++, copy_.blocks_in_[area_], block_.size()};
  if (start.block < (starts.empty() ? 0 : starts.back().block) + blocks_per_start_) return;
  if (starts.size() == kMostStarts) {
    for (std::size_t i = 0; i < kMostStarts / 2; ++i) starts[i] = starts[2 * i];
    starts.resize(kMostStarts / 2);
    blocks_per_start_ *= 2;
  }
  starts.push_back(start);
}

void UndoCopy::Writer::stream(std::string_view bytes) {
  const runtime::PointerIds& ids = unwrap(copy_.space_).heap().catalog().pointer_ids();
  while (block_.size() + bytes.size() >= kMaxChunkBytes) {
    const std::size_t fitting = cut_between_pointers(bytes, kMaxChunkBytes - block_.size(), ids);
    copy_.put(area_, block_.append(bytes.substr(0, fitting)));
    block_.clear();
    bytes.remove_prefix(fitting);
  }
  block_.append(bytes);
}

ItemRange UndoCopy::Writer::end_run() {
  if (!block_.empty()) copy_.put(area_, block_);
  block_.clear();
  const std::uint64_t end = copy_.blocks_in_[area_];
  return {std::exchange(run_begin_, end), end};
}

UndoCopy::Reader::Reader(const UndoCopy& copy, Area area, ItemRange blocks,
                         std::size_t blocks_ahead)
    : copy_(&copy),
      area_(area),
      unread_(blocks),
      blocks_ahead_(blocks_ahead),
      prefetched_end_(blocks.begin) {}

bool UndoCopy::Reader::next(Take visit) {
  if (unread_.empty() && taken_bytes_ == buffer_.size()) return false;
  if (!copy_->streamed_) append_block();
  visit(
      take(copy_->streamed_ ? Stored<PartLength>::load(take(sizeof(PartLength))) : buffer_.size()));
  if (taken_bytes_ >= kMaxChunkBytes / 2) {
    buffer_.erase(0, std::exchange(taken_bytes_, 0)).shrink_to_fit();
  }
  return true;
}

std::string_view UndoCopy::Reader::take(std::size_t bytes) {
  if (bytes > kMaxChunkBytes) buffer_.reserve(bytes + 2 * kMaxChunkBytes);
  while (buffer_.size() - taken_bytes_ < bytes) append_block();
  taken_bytes_ += bytes;
  return std::string_view(buffer_).substr(taken_bytes_ - bytes, bytes);
}

void UndoCopy::Reader::append_block() {
  if (prefetched_end_ <= unread_.begin + (blocks_ahead_ + 1) / 2) {
    const std::uint64_t end = std::min(unread_.begin + 1 + blocks_ahead_, unread_.end);
    copy_->prefetch(area_, {std::exchange(prefetched_end_, end), end});
  }
  const ReadPin block = unread_.empty() ? ReadPin() : copy_->read_block(area_, unread_.begin);
  if (!block)
    throw DataLost("a sequence has lost part of the copy that it made to rearrange itself");
  buffer_.erase(0, std::exchange(taken_bytes_, 0)).append(block.bytes());
  ++unread_.begin;
}

UndoCopy::UndoCopy(ChunkedSequence& sequence, ItemRange positions)
    : sequence_(sequence),
      space_(sequence.space()),
      record_{positions},
      streamed_(!sequence.packing_.packed()) {}

UndoCopy::~UndoCopy() = default;

// Format 2 gave each element that is not packed a block of its own.
std::unique_ptr<UndoCopy> UndoCopy::left_in(ChunkedSequence& sequence) {
  const ReadPin stored = read_undo_record(sequence.space());
  if (!stored) return nullptr;
  auto copy = std::make_unique<UndoCopy>(sequence, ItemRange{});
  stored.bytes().copy(reinterpret_cast<char*>(&copy->record_), sizeof(Record));
  for (std::size_t at = sizeof(Record); at < stored.bytes().size(); at += sizeof(Start)) {
    Start& start = copy->starts_.at(copy->record_.area).emplace_back();
    stored.bytes().copy(reinterpret_cast<char*>(&start), sizeof start, at);
  }
  copy->streamed_ = copy->record_.stream_blocks != 0;
  copy->armed_ = copy->recorded_ = true;
  return copy;
}

std::uint64_t UndoCopy::parts() const {
  const Packing& packing = sequence_.packing_;
  return packing.chunk_of(record_.positions.size() + packing.chunk_elements() - 1);
}

std::uint64_t UndoCopy::part_elements() const { return sequence_.packing_.chunk_elements(); }

ItemRange UndoCopy::positions_of(std::uint64_t part) const {
  const std::uint64_t elements = part_elements();
  const std::uint64_t first = record_.positions.begin + part * elements;
  return {first, std::min(first + elements, record_.positions.end)};
}

void UndoCopy::read_elements(std::uint64_t part, Take take) {
  const ItemRange positions = positions_of(part);
  if (!sequence_.packing_.packed()) return sequence_.read(positions.begin, Access::kOnce, take);
  buffer_.resize(positions.size() * sequence_.packing_.element_bytes);
  sequence_.read_run(positions.begin, buffer_, Access::kOnce);
  take(buffer_);
}

void UndoCopy::write_elements(std::uint64_t part, std::string_view bytes) {
  sequence_.overwrite(positions_of(part), bytes);
  pause_point("undo.written");
}

std::uint64_t UndoCopy::footprint_of_elements() {
  std::uint64_t bytes = footprint_of_[record_.area];
  if (bytes != 0) return bytes;
  try {
    for_each_part([&](std::uint64_t /*part*/, std::string_view element) {
      bytes += protocol::footprint(sizeof(std::uint64_t), element.size());
    });
  } catch (const DataLost&) {
    gaps_.clear();  // Nothing is restored yet.
  }
  return bytes;
}

void UndoCopy::write_all(FunctionRef<void(Take)> give) {
  write_parts([&](VisitPart write) {
    std::uint64_t part = 0;
    give([&](std::string_view bytes) { write(part++, bytes); });
  });
}

void UndoCopy::write_parts(FunctionRef<void(VisitPart)> give) {
  if (sequence_.packing_.packed())
    return give([&](std::uint64_t part, std::string_view bytes) { write_elements(part, bytes); });
  if (!credit_)
    credit_ = std::make_unique<containers::RewriteCredit>(unwrap(space_), footprint_of_elements());
  if (!credit_->keeps_what_is_freed()) {
    try {
      credit_->buy();
      return give([&](std::uint64_t part, std::string_view bytes) {
        credit_->release(bytes_of(positions_of(part).begin), bytes.size());
        write_elements(part, bytes);
      });
    } catch (const PoolFull&) {  // NOLINT(bugprone-empty-catch)
    }
  }
  sequence_.leave_undo_pending();  // Readers wait, and so miss no element.
  write_parts_to_full_pool(give);
}

void UndoCopy::put(Area area, std::string_view block) {
  // Beside a lost record, a restart would take the block for a part of an armed copy.
  if (unwrap(space_).is_flushed()) require_sound_shard(space_, kRecordKey);
  require_sound_shard(space_, BlockKey(area, blocks_in_[area]));
  const std::uint64_t number = blocks_in_[area]++;
  blocks_made_[area] = std::max(blocks_made_[area], number + 1);
  space_.put_first(BlockKey(area, number), block, Access::kOnce);
}

std::string UndoCopy::twin_key(std::uint64_t block, std::uint32_t shard) const {
  const runtime::Space& space = unwrap(space_);
  const std::uint64_t serial = record_.twin_serial;
  return runtime::key_in_shard(space.seed(), std::string(bytes_of(block)).append(bytes_of(serial)),
                               shard, space.heap().shard_count());
}

void UndoCopy::make_twins() {
  const runtime::OpenHeap& heap = unwrap(space_).heap();
  const auto area = static_cast<Area>(record_.area);
  record_.twin_serial = (random_id() >> 8) | 1;
  for (std::uint64_t block = 0; block < blocks_in_[area]; ++block) {
    if (block % kBlocksAhead == 0) {
      prefetch(area, {block, std::min(block + (2 * kBlocksAhead), blocks_in_[area])});
    }
    const auto shard = heap.lost_shards().kept_apart_from(
        heap.shard_of(unwrap(space_).hash(BlockKey(area, block))));
    twin_shards_.push_back(shard.value_or(kNoTwin));
    if (!shard) continue;
    const std::string bytes(read_block(area, block).bytes());
    space_.put_first(twin_key(block, *shard), bytes, Access::kOnce);
  }
}

void UndoCopy::erase_twins() {
  for (; !twin_shards_.empty(); twin_shards_.pop_back()) {
    if (twin_shards_.back() == kNoTwin) continue;
    space_.erase(twin_key(twin_shards_.size() - 1, twin_shards_.back()));
  }
}

// Nothing says where the twin is, but it is seldom far.
ReadPin UndoCopy::read_block(Area area, std::uint64_t block) const {
  const BlockKey key(area, block);
  std::exception_ptr loss;
  try {
    return space_.read(key, Access::kOnce);
  } catch (const DataLost&) {
    loss = std::current_exception();
  }
  const runtime::OpenHeap& heap = unwrap(space_).heap();
  const std::uint32_t own = heap.shard_of(unwrap(space_).hash(key));
  for (std::uint32_t step = 1; record_.twin_serial != 0 && step < heap.shard_count(); ++step) {
    try {
      const std::string twin = twin_key(block, (own + step) % heap.shard_count());
      if (ReadPin pin = space_.read(twin, Access::kOnce)) return pin;
    } catch (const DataLost&) {  // NOLINT(bugprone-empty-catch)
    }
  }
  std::rethrow_exception(loss);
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

void UndoCopy::erase(Area area, ItemRange blocks) const {
  for (; !blocks.empty(); ++blocks.begin) space_.erase(BlockKey(area, blocks.begin));
}

void UndoCopy::arm_as_they_stand() {
  Writer writer(*this, 0);
  for (std::uint64_t part = 0; part < parts(); ++part) {
    read_elements(part, [&](std::string_view bytes) { writer.add(bytes); });
  }
  writer.end_run();
  arm(0);
}

// A shard may have been lost since its blocks were made, or under a chunk that is still resident.
void UndoCopy::require_sound_shards(Area area) const {
  if (unwrap(space_).is_flushed()) require_sound_shard(space_, kRecordKey);
  for (std::uint64_t block = 0; block < blocks_in_[area]; ++block) {
    require_sound_shard(space_, BlockKey(area, block));
  }
  const Packing& packing = sequence_.packing_;
  const std::uint64_t last = packing.chunk_of(record_.positions.end - 1);
  for (std::uint64_t chunk = packing.chunk_of(record_.positions.begin); chunk <= last; ++chunk) {
    require_sound_shard(space_, bytes_of(chunk));
  }
}

void UndoCopy::arm(Area area) {
  require_sound_shards(area);
  record_.area = area;
  record_.stream_blocks = streamed_ ? blocks_in_[area] : 0;
  // No restart ever sees a temporary.
  const auto guard = [this] {
    if (unwrap(space_).is_flushed()) save_record();
  };
  bool has_room = true;
  try {
    make_twins();
    guard();
  } catch (const PoolFull&) {
    has_room = false;
  }
  if (!has_room) {
    erase_twins();
    starts_[area].clear();
    guard();
  }
  pause_point("undo.recorded");
  require_sound_shards(area);  // The wait may have ended because a shard was lost.
  armed_ = true;
  sequence_.begin_reordering();
}

std::string UndoCopy::record_bytes() const {
  std::string bytes(
      bytes_of(record_).substr(0, streamed_ ? sizeof(Record) : offsetof(Record, stream_blocks)));
  for (const Start& start : starts_[record_.area]) bytes += bytes_of(start);
  return bytes;
}

// It returns once the record is saved, and so also all that was to be saved first.
void UndoCopy::save_record() {
  if (streamed_) unwrap(space_).heap().catalog().allow_format_3_records();
  const std::string bytes = record_bytes();
  if (record_in_doubt_) {
    WritePin record = space_.write(kRecordKey, Access::kOnce);
    unwrap(space_).resize(record, bytes.size(), bytes, /*unpaid=*/true);
  } else {
    space_.put(kRecordKey, bytes);
  }
  recorded_ = true;
  space_.evict(kRecordKey);
  record_in_doubt_ = false;
}

void UndoCopy::erase_record() {
  space_.erase(kRecordKey);
  record_in_doubt_ = true;
  pause_point("undo.erasing");
  space_.evict(kRecordKey);
  recorded_ = record_in_doubt_ = false;
  was_saved_ = true;
}

// An erasure that waited behind the elements could take effect long after the call had failed.
void UndoCopy::commit() {
  if (recorded_) {
    sequence_.save_first(record_.positions);
    save_record();
    try {
      erase_record();
    } catch (const Unavailable& cause) {
      if (!record_in_doubt_) throw;
      throw OutcomeUnknown(std::string(cause.what()) +
                           "; this process sees the sequence as it was, but until its next flush a "
                           "restart may see the whole change");
    }
  }
  armed_ = false;
}

void UndoCopy::give_up() {
  std::uint64_t& made = blocks_made_[record_.area];
  made = std::max(made, streamed_ ? record_.stream_blocks : parts());
  armed_ = false;
}

// If none is known, it is the end. Release 0.5 listed none.
UndoCopy::Start UndoCopy::first_start_after(std::uint64_t block) const {
  if (!streamed_) return {block + 1, block + 1};
  const std::vector<Start>& starts = starts_[record_.area];
  const auto found =
      std::ranges::partition_point(starts, [&](const Start& each) { return each.block <= block; });
  return found != starts.end() ? *found : Start{parts()};
}

ItemRange UndoCopy::gap_of(ItemRange parts) const {
  const Packing& packing = sequence_.packing_;
  const std::uint64_t first = positions_of(parts.begin).begin;
  const std::uint64_t last = positions_of(parts.end - 1).end - 1;
  return {packing.chunk_of(first) << packing.chunk_shift, last + packing.rest_of_chunk(last)};
}

// It visits all the parts that it can before it throws for a lost block.
void UndoCopy::for_each_part(VisitPart visit) {
  const bool blocks_are_small = streamed_ || sequence_.packing_.packed();
  std::vector<ItemRange> gaps;
  std::exception_ptr loss;
  for (Start from; from.part < parts();) {
    Reader reader(*this, static_cast<Area>(record_.area),
                  {from.block, streamed_ ? record_.stream_blocks : parts()},
                  blocks_are_small ? kBlocksAhead : 1);
    std::uint64_t part = from.part;
    bool is_visiting = false;
    try {
      reader.skip(from.offset);
      while (reader.next([&](std::string_view bytes) {
        is_visiting = true;
        visit(part++, bytes);
        is_visiting = false;
      })) {
      }
      break;
    } catch (const DataLost&) {
      if (is_visiting) throw;
      loss = std::current_exception();
    }
    lost_block_ = reader.next_block();
    from = first_start_after(lost_block_);
    gaps.push_back(gap_of({part, from.part}));
  }
  gaps_ = std::move(gaps);
  if (loss) std::rethrow_exception(loss);
}

void UndoCopy::check_lost_block() const {
  if (!gaps_.empty()) read_block(static_cast<Area>(record_.area), lost_block_);
}

// A lost chunk is written too, and at one stroke, for its shard may come back.
void UndoCopy::write_back_packed() {
  const Packing& packing = sequence_.packing_;
  std::string chunk(packing.chunk_bytes(), '\0');
  ItemRange filled{record_.positions.begin, record_.positions.begin};
  const auto write_chunk = [&] {
    const std::size_t bytes = filled.size() * packing.element_bytes;
    try {
      return sequence_.overwrite(filled, {&chunk[packing.chunk_offset(filled.begin)], bytes});
    } catch (const DataLost&) {  // NOLINT(bugprone-empty-catch)
      // The copy has all the elements, so the rest of the chunk holds none.
    }
    space_.put(bytes_of(packing.chunk_of(filled.begin)), chunk);
  };
  for_each_part([&](std::uint64_t number, std::string_view part) {
    const std::uint64_t first = positions_of(number).begin;
    if (filled.end != first) filled = {first, first};  // After a gap.
    while (!part.empty()) {
      const std::uint64_t room = packing.rest_of_chunk(filled.end);
      const std::size_t bytes =
          part.copy(&chunk[packing.chunk_offset(filled.end)], room * packing.element_bytes);
      part.remove_prefix(bytes);
      filled.end += packing.count(bytes);
      if (packing.count(bytes) != room && filled.end != record_.positions.end) continue;
      write_chunk();
      pause_point("undo.written");
      filled.begin = filled.end;
    }
  });
}

void UndoCopy::write_parts_to_full_pool(FunctionRef<void(VisitPart)> give) {
  const ItemRange positions = record_.positions;
  credit_->keep_what_is_freed();
  for (std::uint64_t at = positions.begin; at < positions.end; ++at) space_.erase(bytes_of(at));
  for (std::uint64_t at = positions.begin; at < positions.end; ++at) space_.evict(bytes_of(at));
  pause_point("undo.emptied");
  credit_->cover();
  give([&](std::uint64_t part, std::string_view bytes) {
    WritePin element = space_.write(bytes_of(positions_of(part).begin));
    unwrap(space_).resize(element, bytes.size(), bytes, /*unpaid=*/true);
  });
  sequence_.save_first(positions);
  for (std::uint64_t at = positions.begin; at < positions.end; ++at) space_.evict(bytes_of(at));
  credit_.reset();
}

void UndoCopy::secure_record() {
  if (record_in_doubt_) save_record();
}

void UndoCopy::write_back() {
  gaps_.clear();
  secure_record();
  if (sequence_.packing_.packed()) {
    write_back_packed();
  } else {
    write_parts([this](VisitPart write) { for_each_part(write); });
  }
  armed_ = false;
}

void UndoCopy::finish() {
  if (recorded_) {
    sequence_.save_first(record_.positions);
    erase_record();
  }
  erase_twins();
  for (const Area area : {0, 1}) {
    for (std::uint64_t& made = blocks_made_[area]; made != 0; --made) erase(area, {made - 1, made});
  }
  // A first block that outlived a crash would pass for an armed copy, were the record's shard lost.
  if (!std::exchange(was_saved_, false)) return;
  for (const Area area : {0, 1}) space_.evict(BlockKey(area, 0));
}

}  // namespace farheap::detail
