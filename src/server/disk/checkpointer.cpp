#include "server/disk/checkpointer.hpp"

#include <algorithm>
#include <string>
#include <utility>

#include "base/check.hpp"

namespace farheap::server {
namespace {

constexpr Duration kLogTickInterval = std::chrono::milliseconds(5);
/// Bytes of checkpoint for each byte of log, if the log allows so many.
constexpr std::uint64_t kCheckpointPace = 4;
constexpr std::uint64_t kLeastStepEffortBytes = 256;
constexpr std::size_t kStepBytes = std::size_t{24} << 10;
constexpr std::size_t kTailEntriesPerStep = 64;
constexpr std::size_t kFetchedObjectBytes = 8 * kCacheLineBytes;

}  // namespace

void Checkpointer::tick(Instant now) {
  if (now < next_tick_) return;
  next_tick_ = now + kLogTickInterval;
  log_.tick(now, holdings_.ledger().server_balance().used_bytes);
  unread_.tick(now);
}

bool Checkpointer::step() {
  if (!file_) return log_.wants_checkpoint() && begin();
  if (!log_.may_queue()) return false;
  if (awaits_value_ && lane_.flash()->space.is_failing()) return end(), true;
  awaits_value_ = false;
  if (file_->has_failed() || !next_in_tail_) return end(), true;
  const std::uint64_t before = file_->bytes();
  container_ ? write_objects(*container_) : write_tail();
  effort_bytes_ += std::max(file_->bytes() - before, kLeastStepEffortBytes);
  return true;
}

void Checkpointer::keep_pace(std::size_t logged_bytes) {
  for (effort_bytes_ = 0; effort_bytes_ < kCheckpointPace * logged_bytes && step();) {
    lane_.quiesce();
    outputs_.serve_reads();
  }
}

bool Checkpointer::begin() {
  const std::optional<Log::CopyName> name = log_.claim_checkpoint();
  if (!name) return false;
  std::shared_ptr<HeapCopy> heap = holdings_.find(name->heap);
  const auto cut = heap && name->shard < heap->shard_count()
                       ? heap->shard(name->shard).begin_checkpoint()
                       : std::nullopt;
  if (!cut) return log_.end_claim(*name), false;
  heap_ = std::move(heap);
  shard_ = name->shard;
  unread_.begin(heap_, shard_);
  file_ = std::make_shared<CheckpointFile>(log_, *name, *cut);
  newest_at_start_ = cut->start.marks.newest;
  written_drop_ = {};
  container_ = copy().first_container_from(0);
  next_in_tail_ = next_hash_ = 0;
  return true;
}

void Checkpointer::write_objects(protocol::ContainerId container) {
  const TableMap* tables = copy().held();
  Table* table = tables != nullptr ? tables->find(container) : nullptr;
  if (table == nullptr) {
    const ShardCopy::UnsavedDrop drop = copy().find_unsaved_drop(container);
    table = drop.table;
    // A container's drops must be loaded in order. The log has those that came after the start.
    if (table != nullptr && drop.version <= newest_at_start_ &&
        std::exchange(written_drop_, drop.version) != drop.version) {
      begin_objects().put(protocol::kDropsContainer,
                          {.key = drop.key, .version = drop.version, .erased = true});
      file_->end();
    }
  }
  const auto next = table != nullptr ? write_some(container, *table) : std::nullopt;
  next_hash_ = next.value_or(0);
  if (next) return;
  container_ = container == UINT64_MAX ? std::nullopt : copy().first_container_from(container + 1);
}

std::optional<std::uint64_t> Checkpointer::write_some(protocol::ContainerId container,
                                                      Table& table) {
  std::optional<std::uint64_t> next = table.scan(next_hash_, listed_);
  std::size_t bytes = 0;
  for (std::size_t index = 0; index < listed_.size(); ++index) {
    const auto [hash, object, stray] = listed_[index];
    if (bytes >= kStepBytes && hash > std::max(listed_[index - 1].hash, next_hash_)) {
      next = hash;
      listed_.resize(index);
      break;
    }
    prefetch_bytes(object, std::min(object->slot_bytes(), kFetchedObjectBytes));
    bytes += object->value_bytes();
  }
  if (const auto awaited = lane_.flash() != nullptr ? load_listed(container) : std::nullopt) {
    next = std::max(*awaited, next_hash_);
    if (listed_.empty()) return next;
  }
  outputs_.serve_reads();
  if (container == protocol::kDropsContainer) {
    std::erase_if(listed_,
                  [this](const auto& drop) { return drop.object->version() > newest_at_start_; });
  }
  for (HashedObject& found : listed_) {
    if (found.stray) found = copy().restore_unsaved_key(lane_, table, found);
    if (!found.stray) continue;
    Batch& batch = file_->begin(Log::Kind::kStray);
    batch.put(protocol::encode(found.hash));
    put(batch, container, found.object->key(), *found.object);
    file_->end();
  }
  Batch& batch = begin_objects();
  for (const auto& [hash, object, stray] : listed_) {
    if (!stray) put(batch, container, object->key(), *object);
  }
  file_->end();
  return next;
}

const Object* Checkpointer::load(protocol::ContainerId container, const Object& object,
                                 std::optional<std::uint64_t> hash) {
  if (!object.spilled()) return &object;
  const std::uint64_t corrupt_before = lane_.flash()->corrupt_loads;
  const Object* loaded = lane_.load(object, hash ? Access::kInWalk : Access::kAlone);
  if (lane_.flash()->corrupt_loads != corrupt_before) unread_.add(container, object, hash);
  awaits_value_ = loaded == nullptr;
  return loaded;
}

std::optional<std::uint64_t> Checkpointer::load_listed(protocol::ContainerId container) {
  std::optional<std::uint64_t> awaited;
  for (HashedObject& found : listed_) {
    if (awaited) {
      if (!lane_.prefetch(*found.object, Access::kInWalk)) break;
      continue;
    }
    found.object = load(container, *found.object, found.hash);
    if (found.object == nullptr) awaited = found.hash;
  }
  // A scan lists again the strays before its start.
  if (awaited && *awaited <= next_hash_) listed_.clear();
  if (awaited) std::erase_if(listed_, [&](const auto& found) { return found.hash >= *awaited; });
  return awaited;
}

void Checkpointer::write_tail() {
  struct Unsaved {
    KeyLog::Entry entry;
    std::string key;  // The entry's own lasts only while the copy is locked.
    bool is_held;
  };
  const auto put_kept = [this](const KeyLog::Entry& entry, std::string_view key) {
    put(file_->begin(Log::Kind::kKept), entry.container, key, *entry.replaced);
    file_->end();
  };
  std::vector<Unsaved> found;
  std::size_t bytes = 0;
  copy().read_unsaved(next_in_tail_, [&](KeyLog::Entry entry, bool is_held) {
    if (bytes >= kStepBytes) return false;
    if (entry.replaced != nullptr) {
      // NOLINTNEXTLINE(*-const-cast): only whoever pops an entry changes what it names.
      entry.replaced = const_cast<Object*>(load(entry.container, *entry.replaced, {}));
      if (entry.replaced == nullptr) return false;
    }
    bytes += (kStepBytes / kTailEntriesPerStep) +
             (entry.replaced != nullptr ? entry.replaced->value_bytes() : 0);
    // A copy lasts no longer than the key. It is small, so no read is served meanwhile.
    if (entry.is_copy) put_kept(entry, entry.key);
    if (is_held || entry.replaced != nullptr)
      found.push_back({entry, std::string(entry.key), is_held});
    return true;
  });
  for (const auto& [entry, key, is_held] : found) {
    if (is_held) {
      file_->begin(Log::Kind::kHeld).put(entry.container, {.key = key, .version = entry.version});
      file_->end();
    }
    if (entry.replaced != nullptr && !entry.is_copy) put_kept(entry, key);
  }
}

void Checkpointer::put(Batch& batch, protocol::ContainerId container, std::string_view key,
                       const Object& object) {
  file_->expect_value(object.value_bytes());
  if (const auto* value = unread_.find(container, object.version()); value && value->key == key) {
    batch.put_head(container,
                   {.key = key, .version = object.version(), .checksum = value->checksum},
                   value->bytes.size());
    return batch.put(std::string_view(value->bytes));
  }
  batch.put_head(container,
                 {.key = key,
                  .version = object.version(),
                  .checksum = object.checksum(),
                  .erased = object.erased()},
                 object.value_bytes());
  object.visit_value([&](std::string_view part) {
    batch.put(part);
    if (part.size() >= kStepBytes) outputs_.serve_reads();
  });
}

Batch& Checkpointer::begin_objects() {
  Batch& batch = file_->begin(Log::Kind::kMerged);
  batch.put(disk_format::Merged{disk_format::Merged::Cause::kFill, copy().progress().saved});
  batch.put(disk_format::ExtentChange().bytes());
  return batch;
}

void Checkpointer::end() {
  const bool lacks_values = std::exchange(awaits_value_, false) || unread_.hold_up_checkpoint();
  const bool is_whole = copy().end_checkpoint() && !file_->has_failed() && !lacks_values;
  if (is_whole) {
    FARHEAP_CHECK(!container_ && !next_in_tail_);
    file_->commit(log_.last(), copy().bytes());
  } else {
    file_->give_up();
  }
  log_.set_awaits_flash(lacks_values);
  if (lacks_values) log_.rest_from_checkpoints();
  unread_.end(is_whole);
  upkeep_.offer(heap_, shard_);
  file_ = nullptr;
  heap_ = nullptr;
}

}  // namespace farheap::server
