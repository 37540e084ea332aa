// How the outbox copies objects into its lanes.
//
// A lane's pages were last read by the cores that sent them, so each line that a copy writes is a
// slow cache miss, and a locked instruction waits for all of those. So a few copies are made in two
// passes, under all of their lanes' locks. The first has every locked instruction, and reserves
// their places. The second fills each place while the next ones load.
#include <algorithm>
#include <array>
#include <bit>
#include <mutex>
#include <utility>

#include "base/bits.hpp"
#include "base/pause_point.hpp"
#include "base/prefetch_to_l2.hpp"
#include "base/units.hpp"
#include "protocol/checksum.hpp"
#include "runtime/write_back/outbox.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kCopiesMadeTogether = 24;
// Enough for a partition's shards. Copiers of mixed objects would keep each other waiting with
// more.
constexpr std::size_t kMostLockedLanes = 9;
// Into the second-level cache, and from there into the first.
constexpr std::size_t kPlacesLoadedAhead = 10;
constexpr std::size_t kCopiesBroughtNear = 2;
constexpr std::size_t kBytesCopiedTogether = 16 * kKiB;

/// None is waited for, so they may be taken in any order.
class LockedLanes {
 public:
  LockedLanes() = default;  // NOLINT(*-member-init)
  LockedLanes(const LockedLanes&) = delete;
  LockedLanes& operator=(const LockedLanes&) = delete;
  ~LockedLanes() {
    for_each_bit(used_, [this](std::size_t slot) { lanes_[slot]->lock().unlock(); });
  }

  bool has_other_than(protocol::ShardIndex shard) const {
    return (used_ & ~only_bit(shard % lanes_.size())) != 0;
  }
  bool try_add(ShardLane& lane, protocol::ShardIndex shard) {
    const std::size_t slot = shard % lanes_.size();
    if ((used_ & only_bit(slot)) != 0) return lanes_[slot] == &lane;
    if (count_ == kMostLockedLanes || !lane.try_lock()) return false;
    adopt(lane, shard);
    return true;
  }
  void adopt(ShardLane& lane, protocol::ShardIndex shard) {
    const std::size_t slot = shard % lanes_.size();
    ++count_;
    used_ |= only_bit(slot);
    lanes_[slot] = &lane;
  }

 private:
  std::size_t count_ = 0;
  std::uint64_t used_ = 0;
  std::array<ShardLane*, 64> lanes_;
};

bool wait_for(ShardLane& lane, Outbox::IfStuck if_stuck) {
  pause_point("outbox.lane_taken");
  if (if_stuck == Outbox::IfStuck::kPassBy) return lane.try_lock_soon();
  lane.lock().lock();
  return true;
}

/// Such a copy gets its checksum under no lock, and is made under its own lane's alone.
bool is_long(const Outbox::Copy& copy) {
  return copy.content().value.size() >= kBytesCopiedTogether;
}

std::uint32_t checksum_of(const Outbox::Copy& copy) {
  const auto [exists, value] = copy.content();
  return exists ? protocol::object_checksum(copy.hash, value) : 0;
}

/// With no checksum.
[[gnu::always_inline]] inline protocol::WriteRecord record_for(const Outbox::Copy& copy) {
  const auto [exists, value] = copy.content();
  return {.container = copy.source->container,
          .erased = !exists,
          .key = copy.entry->key(),
          .value = {value.data(), exists ? value.size() : 0}};
}

[[gnu::noinline]] bool is_librarys_write(const Outbox::Copy& copy) {
  return copy.source->is_own_write.load(std::memory_order_relaxed)(record_for(copy));
}

[[gnu::noinline]] void write_at_once(client::RunWriter& writer, const Outbox::Copy& copy,
                                     std::uint64_t charged_bytes) {
  protocol::WriteRecord record = record_for(copy);
  record.checksum = is_long(copy) ? copy.checksum : checksum_of(copy);
  writer.add(record, charged_bytes);
}

constexpr std::size_t kSureBytes = 8 * kCacheLineBytes;

/// The first lines of a place, which cost no branch.
void load_start(const char* place, std::size_t bytes, auto load) {
#pragma GCC unroll 8
  for (std::size_t at = 0; at < kSureBytes; at += kCacheLineBytes) {
    load(place + std::min(at + kCacheLineBytes, bytes) - 1);
  }
}

void load_place(const Outbox::Copy& copy) {
  const std::size_t bytes = std::min(record_for(copy).encoded_bytes(), 2 * kKiB);
  load_start(copy.place, bytes, [](const char* line) { prefetch_to_l2(line); });
  if (bytes > kSureBytes) prefetch_to_l2(copy.place + kSureBytes, bytes - kSureBytes);
}

void bring_near(const Outbox::Copy& copy) {
  copy.entry->whereabouts().prefetch(false);
  load_start(copy.place, record_for(copy).encoded_bytes(),
             [](const char* line) { prefetch_for_write(line); });
}

void fill_place(Outbox::Copy& copy) {
  protocol::WriteRecord record = record_for(copy);
  char* const place = std::exchange(copy.place, nullptr);
  char* const value = place + record.encoded_bytes() - record.value.size();
  if (!record.erased)
    record.checksum = protocol::copy_with_checksum(value, copy.hash, record.value);
  record.encode_header_and_key(place);
}

/// Fills them when it ends, even by an exception, since their entries already look clean.
class ReservedPlaces {
 public:
  ReservedPlaces() = default;  // NOLINT(*-member-init)
  ReservedPlaces(const ReservedPlaces&) = delete;
  ReservedPlaces& operator=(const ReservedPlaces&) = delete;
  ~ReservedPlaces() {
    for (std::size_t i = 0; i < std::min(count_, kPlacesLoadedAhead); ++i) load_place(*copies_[i]);
    for (std::size_t i = 0; i < count_; ++i) {
      if (i + kPlacesLoadedAhead < count_) load_place(*copies_[i + kPlacesLoadedAhead]);
      if (i + kCopiesBroughtNear < count_) bring_near(*copies_[i + kCopiesBroughtNear]);
      fill_place(*copies_[i]);
    }
  }

  void add(Outbox::Copy& copy) {
    if (copy.place != nullptr) copies_[count_++] = &copy;
  }

 private:
  std::size_t count_ = 0;
  std::array<Outbox::Copy*, kCopiesMadeTogether> copies_;
};

}  // namespace

bool Outbox::save(std::span<Copy> copies, Saver saver, bool only_if_dirty, IfStuck if_stuck) {
  for (Copy& copy : copies) {
    lanes_[shard_of(copy.hash)].prefetch(Order::kOrdinary);
    if (only_if_dirty) dirty_.prefetch(*copy.entry);
    if (is_long(copy)) copy.checksum = checksum_of(copy);
  }
  ports_.before_copying(copies);
  WriteBackRoom::Bytes counted{};
  bool has_all = true;
  while (!copies.empty()) {
    const std::span few = copies.first(std::min(copies.size(), kCopiesMadeTogether));
    for (CopySet left = only_bit(few.size()) - 1, tried = 0; left != 0;) {
      const bool are_all_taken = std::exchange(tried, left) == left;
      const Copy& first = few[static_cast<std::size_t>(std::countr_zero(left))];
      if (are_all_taken && !wait_for(lanes_[shard_of(first.hash)], if_stuck)) {
        has_all = false;
        left &= left - 1;
      } else {
        left = save_some(few, left, are_all_taken, saver, only_if_dirty, counted);
      }
    }
    copies = copies.subspan(few.size());
  }
  count(counted);
  return has_all;
}

[[gnu::flatten]] Outbox::CopySet Outbox::save_some(std::span<Copy> copies, CopySet wanted,
                                                   bool has_first_lane, Saver saver,
                                                   bool only_if_dirty,
                                                   WriteBackRoom::Bytes& counted) {
  LockedLanes locked;
  if (has_first_lane) {
    const protocol::ShardIndex shard =
        shard_of(copies[static_cast<std::size_t>(std::countr_zero(wanted))].hash);
    locked.adopt(lanes_[shard], shard);
  }
  ReservedPlaces reserved;
  std::size_t bytes = 0;
  for (CopySet rest = wanted; rest != 0 && bytes < kBytesCopiedTogether; rest &= rest - 1) {
    const auto index = static_cast<std::size_t>(std::countr_zero(rest));
    Copy& copy = copies[index];
    const protocol::ShardIndex shard = shard_of(copy.hash);
    ShardLane& lane = lanes_[shard];
    if ((is_long(copy) && locked.has_other_than(shard)) || !locked.try_add(lane, shard)) continue;
    wanted &= ~only_bit(index);
    if (only_if_dirty && !copy.entry->has(State::kDirty)) continue;
    if (groups_.load(std::memory_order_relaxed) != nullptr) keep_growth_out_of_journal(lane, copy);
    const Ticket ticket = open_ticket();
    pause_point("outbox.copying");
    append(lane, copy, saver, Order::kOrdinary, ticket, counted);
    reserved.add(copy);
    bytes += copy.content().value.size();
  }
  pause_point("outbox.reserved");
  return wanted;
}

void Outbox::save_first(Copy& copy) {
  const Entry& entry = *copy.entry;
  ShardLane& lane = lanes_[shard_of(copy.hash)];
  lane.prefetch(Order::kFirst);
  if (is_long(copy)) copy.checksum = checksum_of(copy);
  lane.prefetch_room(Order::kFirst, entry.bytes());
  ports_.before_copying({&copy, 1});

  // A dirty entry holds an ordinary write, which may refer to what earlier first copies carry.
  const bool is_dirty = entry.has(State::kDirty);
  const Ticket referable = referable_;
  const bool waits = is_dirty && !is_saved(referable);
  if (waits) close(referable);

  WriteBackRoom::Bytes counted{};
  {
    const std::lock_guard lock(lane.lock());
    // An older, ordinary copy in the same batch would arrive after this one.
    const bool is_mirrored = copy.source->mirrors(entry.key());
    if (entry.ticket == lane.part(Order::kOrdinary).ticket || is_mirrored) close(entry.ticket);
    if (groups_.load(std::memory_order_relaxed) != nullptr) keep_growth_out_of_journal(lane, copy);
    const Ticket ticket = open_ticket();
    append(lane, copy, Saver::kCaller, Order::kFirst, ticket, counted);
    if (copy.place != nullptr) fill_place(copy);
    lane.publish_cursor(Order::kFirst);
    if (waits && is_mirrored) mirrored_->make_wait(ticket);
    lane.part(Order::kFirst).waits |= waits && !is_mirrored;
    if (!is_dirty) raise(referable_, ticket);
  }
  count(counted);
}

[[gnu::noinline]] bool Outbox::try_write_outside_runs(ShardLane& lane, const Copy& copy,
                                                      Saver saver, Order order, Ticket ticket,
                                                      WriteBackRoom::Bytes& counted) {
  const protocol::WriteRecord record = record_for(copy);
  if (!copy.source->mirrors(record.key)) {
    return groups_.load(std::memory_order_relaxed) != nullptr &&
           try_write_grouped(lane, copy, record, order, ticket);
  }
  const std::optional value = record.erased ? std::nullopt : std::optional(record.value);
  write_mirrored({{record.container, record.key, value},
                  value && copy.source->mirrored.load()->is_mere_data(*value),
                  ticket,
                  order,
                  saver,
                  record.erased ? 0 : charged_bytes(*copy.entry)},
                 counted);
  return true;
}

[[gnu::always_inline]] inline void Outbox::add_record(ShardLane& lane, Copy& copy, Saver saver,
                                                      Order order, Ticket ticket,
                                                      WriteBackRoom::Bytes& counted) {
  const Source& source = *copy.source;
  if ((source.mirrors(copy.entry->key()) || groups_.load(std::memory_order_relaxed) != nullptr) &&
      try_write_outside_runs(lane, copy, saver, order, ticket, counted)) {
    return;
  }
  const std::size_t bytes = record_for(copy).encoded_bytes();
  const std::uint64_t charged = copy.content().exists ? charged_bytes(*copy.entry) : 0;
  ShardLane::Part& part = lane.part(order);
  if ((part.ticket != ticket && !part.writer.is_empty()) || !part.writer.has_room_for(bytes))
      [[unlikely]] {
    lane.finish(order, shard_of(copy.hash), counted);
  }
  part.ticket = ticket;
  if (source.is_own_write.load(std::memory_order_relaxed) == nullptr || !is_librarys_write(copy)) {
    part.has_programs_write = true;
  }
  copy.place = part.writer.try_reserve(bytes, charged);
  if (copy.place == nullptr) [[unlikely]]
    write_at_once(part.writer, copy, charged);
  part.last_saver = saver;
  part.uncounted_bytes += static_cast<std::uint32_t>(bytes);
  if (part.uncounted_bytes >= counting_step_bytes_) part.count(counted);
}

void Outbox::write_mirrored(const MirroredCopies::Copy& copy, WriteBackRoom::Bytes& counted) {
  const auto [order, bytes] = mirrored_->add(copy);
  if (order != Order::kGrouped) {
    counted.at(static_cast<std::size_t>(copy.saver)) += static_cast<std::int64_t>(bytes);
  } else if (groups_.load()->room.take(bytes)) {
    close(copy.ticket);
  }
}

void Outbox::append(ShardLane& lane, Copy& copy, Saver saver, Order order, Ticket ticket,
                    WriteBackRoom::Bytes& counted) {
  Entry& entry = *copy.entry;
  const std::uint32_t state = entry.state.load();
  const std::atomic<SpaceIndex>* index = copy.source->index;
  copy.was_copied = index == nullptr || entry.space() == index->load(std::memory_order_relaxed);
  if (copy.was_copied) {
    add_record(lane, copy, saver, order, ticket, counted);
  } else {
    copy.unspent_credit_bytes = charged_bytes(entry);
  }

  // Before the entry looks clean, so that a barrier that finds it so seals this ticket.
  if (used_ != ticket && raise(used_, ticket)) ports_.wake(false);
  if (copy.source->last_ticket != ticket) raise(copy.source->last_ticket, ticket);
  entry.ticket.store(ticket, std::memory_order_relaxed);
  copy.was_dirty = (state & State::kDirty) != 0;
  if (copy.was_dirty) dirty_.clear(entry);
  constexpr std::uint32_t kUnsaved = State::kDirty | State::kCharged | State::kHeld;
  if ((state & kUnsaved) != 0) entry.state.fetch_and(~kUnsaved);
}

}  // namespace farheap::runtime
