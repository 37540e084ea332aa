#include "server/replica/flash_pass.hpp"

#include <algorithm>
#include <array>
#include <span>

namespace farheap::server {
namespace {

constexpr std::size_t kMovedBytesPerStep = std::size_t{16} << 10;
constexpr std::size_t kPublishedPerStep = 32;
/// A walk looks at no more than so many for each that it spills.
constexpr std::uint64_t kObjectsPerSmallValue = 16;

}  // namespace

void FlashPass::begin(std::shared_ptr<HeapCopy> heap, protocol::ShardIndex shard) {
  ShardCopy& copy = heap->shard(shard);
  source_ = std::make_shared<Source>(Source{std::move(heap), &copy, copy.progress().generation});
  go_to(copy.first_container_from(0));
}

Table* FlashPass::Source::find_table() const {
  if (kept) return copy->find_kept_table(*kept);
  const TableMap* tables = copy->held();
  return tables != nullptr ? tables->find(container) : nullptr;
}

void FlashPass::go_to(std::optional<protocol::ContainerId> container) {
  if (!container) return go_to_kept({});
  next_hash_.reset();
  source_ = std::make_shared<Source>(
      Source{source_->heap, source_->copy, source_->generation, *container});
}

void FlashPass::go_to_kept(const ShardSnapshots::TableName& from) {
  next_hash_.reset();
  const auto name = source_->copy->kept_table_after(from);
  source_ = name ? std::make_shared<Source>(
                       Source{source_->heap, source_->copy, source_->generation, 0, name})
                 : nullptr;
}

void FlashPass::leave_table() {
  if (const auto kept = source_->kept) return go_to_kept(*kept);
  const protocol::ContainerId container = source_->container;
  go_to(container == UINT64_MAX ? std::nullopt
                                : source_->copy->first_container_from(container + 1));
}

bool FlashPass::is_worth_a_walk(const Table& table, const Table::Residence& residence,
                                const Orders& orders) {
  return (residence.stubs != 0 && (orders.promotes || orders.cleans)) ||
         (orders.spills_small &&
          residence.small_values * kObjectsPerSmallValue > table.live_count()) ||
         (orders.spills_from_bytes && residence.spillable_bytes != 0 &&
          residence.spillable_bytes >= table.live_count() * *orders.spills_from_bytes);
}

bool FlashPass::walk(Orders orders) {
  if (source_->kept) orders.promotes = false;
  Table* table = source_->find_table();
  if (table == nullptr) return leave_table(), true;
  if (!next_hash_) {
    const Table::Residence residence = table->residence();
    if (!source_->kept) totals_.stubs += residence.stubs;
    if (!is_worth_a_walk(*table, residence, orders)) return leave_table(), true;
  }
  if (!orders.spills_from_bytes && !orders.promotes && !orders.cleans) return leave_table(), true;
  const ShardCopy::Progress progress = source_->copy->progress();
  if (progress.generation != source_->generation)
    return source_ = nullptr, next_hash_.reset(), true;

  const auto suits = [&](const Object& object) {
    const Object::Header is = object.header();
    if (!is.spilled) {
      return orders.spills_from_bytes && is.version <= progress.saved &&
             (orders.spills_small ? flash_.space.takes_in_need(is.value_bytes)
                                  : is.may_spill(flash_.space));
    }
    const std::optional<RecordName> name = object.record();
    return name && (orders.promotes || flash_.space.is_sparse(name->place));
  };
  const std::optional<std::uint64_t> next = table->pick(next_hash_.value_or(0), suits, picked_);
  std::size_t bytes = 0;
  for (std::span rest = picked_; !rest.empty(); rest = rest.subspan(1)) {
    const HashedObject& found = rest.front();
    next_hash_ = found.hash;
    if (bytes >= kMovedBytesPerStep && found.hash != picked_.front().hash) return true;
    const Outcome outcome =
        found.object->spilled() ? move_stub(*table, found, orders.promotes) : spill(found);
    if (outcome == Outcome::kLater) {
      for (const HashedObject& later : rest) {
        if (!lane_.prefetch(*later.object, Access::kInWalk)) break;
      }
      return bytes != 0;
    }
    bytes += found.object->value_bytes();
  }
  next_hash_ = next;
  if (!next) leave_table();
  return true;
}

FlashPass::Outcome FlashPass::spill(const HashedObject& found) {
  const Object& object = *found.object;
  // A corrupt value stays where the scrubber and a mend will find it so.
  return write(found, object.checksum(), {}, [&](char* to) {
    auto checksum = static_cast<std::uint32_t>(found.hash);
    object.visit_value([&](std::string_view part) {
      checksum = copy_with_crc32c(to, part, checksum);
      to += part.size();
    });
    return checksum == object.checksum();
  });
}

FlashPass::Outcome FlashPass::move_stub(Table& table, const HashedObject& found, bool promotes) {
  const Object& stub = *found.object;
  const RecordReader::Result read = lane_.read_record(stub, Access::kInWalk);
  if (read.status == RecordReader::Status::kAwaited) return Outcome::kLater;
  // It stays a stub until it is mended, since the drive may yet give it.
  const std::optional<RecordName> name = stub.record();
  if (read.status != RecordReader::Status::kLoaded || !name) return Outcome::kDone;
  const FlashValue& value = read.value;
  if (!promotes) {
    return write(found, value.checksum, name->place, [&](char* to) {
      return copy_with_crc32c(to, value.bytes, static_cast<std::uint32_t>(found.hash)) ==
             value.checksum;
    });
  }
  table.exchange(lane_, found.hash, stub.key(), [&](const Object& held, TableId id) -> Object* {
    if (&held != &stub) return nullptr;
    totals_.promoted_bytes += value.bytes.size();
    return Object::make(lane_, id,
                        {found.hash, stub.key(), value.bytes, name->version, value.checksum});
  });
  return Outcome::kDone;
}

FlashPass::Outcome FlashPass::write(const HashedObject& found, std::uint32_t checksum,
                                    std::optional<FlashSpace::Place> from,
                                    absl::FunctionRef<bool(char*)> copy) {
  if (flash_.space.is_failing()) return Outcome::kDone;
  const Object::Header is = found.object->header();
  const RecordWriter::Room room = flash_.writer.make_room(is.value_bytes, from.has_value());
  if (room != RecordWriter::Room::kReady)
    return room == RecordWriter::Room::kBusy ? Outcome::kLater : Outcome::kDone;
  if (const auto place = flash_.writer.add({checksum, static_cast<std::uint32_t>(found.hash)},
                                           is.value_bytes, is.version, copy)) {
    moves_.push_back({source_,
                      found.hash,
                      std::string(found.object->key(is)),
                      {*place, is.value_bytes, is.version},
                      checksum,
                      from});
    if (!from) totals_.spilled_bytes += is.value_bytes;
  }
  return Outcome::kDone;
}

bool FlashPass::publish() {
  const std::optional<RecordWriter::Ended> batch = flash_.writer.ended();
  if (!batch) return false;
  const std::size_t count = std::min(batch->records - published_of_batch_, kPublishedPerStep);
  // A value that is still in memory is safer there than on a failing drive.
  const bool is_written = batch->succeeded && !flash_.space.is_failing();
  if (!batch->succeeded) totals_.has_failed_writes = true;
  const Source* source = nullptr;
  Table* table = nullptr;
  std::array<Lookup, kPublishedPerStep> lookups;
  std::array<Table*, kPublishedPerStep> tables{};
  for (std::size_t i = 0; i < count && is_written; ++i) {
    const Move& move = moves_[i];
    if (std::exchange(source, move.source.get()) != move.source.get()) {
      table = source->find_table();
      // In a copy that has begun again, the same version may not be saved yet.
      const ShardCopy::Progress progress = source->copy->progress();
      if (progress.generation != source->generation) table = nullptr;
      FARHEAP_CHECK(table == nullptr || move.to.version <= progress.saved);
    }
    tables[i] = table;
    lookups[i] = {table, move.hash, kCacheLineBytes};
  }
  look_up({lookups.data(), count}, LookupFor::kReplacing);
  for (std::size_t i = 0; i < count; ++i, moves_.pop_front()) {
    if (tables[i] != nullptr) publish(*tables[i], moves_.front());
  }
  if ((published_of_batch_ += count) == batch->records) {
    published_of_batch_ = 0;
    flash_.writer.pop_ended();
  }
  return true;
}

void FlashPass::publish(Table& table, const Move& move) {
  table.exchange(lane_, move.hash, move.key, [&](const Object& held, TableId id) -> Object* {
    const Object::Header is = held.header();
    if (is.version != move.to.version || is.value_bytes != move.to.value_bytes) return nullptr;
    const std::optional<RecordName> name = is.spilled ? held.record() : std::nullopt;
    const bool is_same = move.from ? name && name->place == *move.from
                                   : !is.spilled && held.checksum() == move.checksum;
    return is_same ? Object::make_stub(lane_, id, move.key, move.to) : nullptr;
  });
}

void FlashPass::run_to_end(const Orders& orders) {
  while (is_walking() || has_unpublished()) {
    flash_.reader.poll();
    flash_.writer.poll();
    if (!publish() && is_walking()) walk(orders);
    if (!is_walking()) flash_.writer.flush();
    lane_.quiesce();
    lane_.tidy();
  }
}

}  // namespace farheap::server
