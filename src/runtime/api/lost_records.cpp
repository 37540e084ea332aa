#include "runtime/api/lost_records.hpp"

#include <algorithm>
#include <string_view>
#include <utility>

#include "farheap/errors.hpp"
#include "protocol/checksum.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/catalog/id_blocks.hpp"
#include "runtime/catalog/spare_copies.hpp"
#include "runtime/formats/object_keys.hpp"

namespace farheap::runtime {
namespace {

class LostRecords {
 public:
  LostRecords(RecordsByContainer& records, InheritedLoss loss, const client::Succession& succession)
      : records_(records), loss_(std::move(loss)), format_(marked_format(succession)) {}

  void restore() {
    restore_catalog();
    for (const auto& [name, record] : records_[kRootsContainer]) {
      if (record) restore_entries(Catalog::decode_root(*record));
    }
    // An import goes by the copies of the last block of IDs.
    if (is_lost(kSettingsContainer, IdBlocks::kKey)) longest_copy_of(IdBlocks::kKey);
    RecordsByKey& settings = records_[kSettingsContainer];
    if (is_lost(kSettingsContainer, kPointerIdKey))
      settings[std::string(kPointerIdKey)] = longest_copy_of(kPointerIdKey);
    std::optional<std::string>& format = settings[std::string(Catalog::kFormatKey)];
    if (format) Catalog::Outline(loss_.heap).add(kSettingsContainer, Catalog::kFormatKey, *format);
    // It is one digit.
    const bool is_earlier = format && *format <= std::to_string(InheritedLosses::kHeapFormat);
    format = std::to_string(is_earlier ? InheritedLosses::kHeapFormat
                                       : InheritedLosses::kLaterHeapFormat);
    std::ranges::sort(loss_.lacking_records);
    records_[SpareCopies::kContainer][std::string(InheritedLoss::kExportedKey)] =
        protocol::encode(loss_);
  }

 private:
  [[noreturn]] static void refuse(std::string_view what) {
    throw DataLost("the heap cannot be exported, since every copy of " + std::string(what) +
                   " is gone; have a program copy out what it can read");
  }
  bool is_lost(protocol::ContainerId container, std::string_view key) const {
    return loss_.is_in_lost_shard(container, key);
  }
  std::optional<std::string> mirror_at(const std::string& key) const {
    const RecordsByKey& mirrors = records_[MirrorFormat::kContainer];
    const auto found = mirrors.find(key);
    return found != mirrors.end() ? found->second : std::nullopt;
  }

  /// With only the mirrors' sound shards.
  MirrorFormat marked_format(const client::Succession& succession) const {
    std::vector<std::optional<std::string>> marks;
    for (const std::string& key : Mirrors::mark_keys(loss_.heap, loss_.shard_count)) {
      if (!is_lost(MirrorFormat::kContainer, key)) marks.push_back(mirror_at(key));
    }
    std::vector<protocol::ShardIndex> shards = Mirrors::marked_shards(marks, succession);
    std::erase_if(shards, [this](protocol::ShardIndex shard) {
      return shard >= loss_.shard_count || std::ranges::binary_search(loss_.shards, shard);
    });
    if (shards.empty()) refuse("some of its roots' records");
    return {loss_.heap, loss_.shard_count, std::move(shards)};
  }

  // If a crash has left the mirrors different, any is a state that it might have left in all.
  void restore_catalog() {
    for (const auto& [key, mirror] : records_[MirrorFormat::kContainer]) {
      if (!mirror || Mirrors::is_mark(key)) continue;
      const std::optional<MirrorFormat::Record> record = MirrorFormat::decode(*mirror);
      if (record && record->container < kFixedContainers &&
          is_lost(record->container, record->key) &&
          std::ranges::count(format_.keys_of(*record), key) != 0) {
        records_[record->container].emplace(record->key, record->value);
      }
    }
  }
  void restore_entries(const Catalog::Root& root) {
    const MirroredKeys* mirrored = Mirrors::of_container(root.type.name);
    if (root.type.is_object || mirrored == nullptr) return;
    for (const std::string_view key : mirrored->keys) {
      if (is_lost(root.id, key) && !try_restore(root.id, key))
        loss_.lacking_records.push_back(root.id);
    }
  }
  bool try_restore(protocol::ContainerId container, std::string_view key) {
    for (const std::string& mirror_key : format_.keys_of({container, key})) {
      const std::optional<std::string> mirror = mirror_at(mirror_key);
      if (!mirror) return true;
      if (const std::optional<MirrorFormat::Record> record = MirrorFormat::decode(*mirror)) {
        records_[container].emplace(key, record->value);
        return true;
      }
    }
    return false;
  }

  std::string longest_copy_of(std::string_view setting) const {
    std::string longest;
    for (const auto& [key, copy] : records_[SpareCopies::kContainer]) {
      if (key.starts_with(setting) && copy && copy->size() > longest.size()) longest = *copy;
    }
    if (longest.empty()) refuse("its setting " + std::string(setting));
    return longest;
  }

  RecordsByContainer& records_;
  InheritedLoss loss_;
  const MirrorFormat format_;
};

}  // namespace

void restore_lost_records(RecordsByContainer& records, InheritedLoss loss,
                          const client::Succession& succession) {
  LostRecords(records, std::move(loss), succession).restore();
}

}  // namespace farheap::runtime
