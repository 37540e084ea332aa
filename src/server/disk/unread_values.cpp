#include "server/disk/unread_values.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "server/replica/filler.hpp"

namespace farheap::server {
namespace {

/// They are a second apart. The search starts sooner if writes wait, but gives no value up sooner.
constexpr int kTriesBeforeSalvage = 30;
constexpr int kMostFailedSearches = 10;
constexpr std::size_t kSalvagedBytesAtOnce = std::size_t{8} << 20;

}  // namespace

void UnreadValues::tick(Instant now) {
  if (salvage_ && !salvage_->go_on()) end_salvage(now);
  if (!salvage_ && holdings_.wanted_values().any()) begin_salvage_for_pulls(now);
}

void UnreadValues::begin(const std::shared_ptr<HeapCopy>& heap, protocol::ShardIndex shard) {
  attempt_.heap = heap;
  attempt_.name = {heap->id(), shard};
  const auto efforts = efforts_.find(attempt_.name);
  attempt_.efforts = efforts != efforts_.end() ? &efforts->second : nullptr;
}

void UnreadValues::add(protocol::ContainerId container, const Object& stub,
                       std::optional<std::uint64_t> hash) {
  const Salvage::Name name{container, stub.version()};
  if (const Salvage::Value* value = find(container, name.second); value && value->key == stub.key())
    return;
  ++attempt_.count;
  if (hash && attempt_.damage.size() < Filler::kMostMended)
    attempt_.damage.push_back({container, {*hash, *hash}, name.second});
  const bool is_searched = attempt_.efforts != nullptr && attempt_.efforts->searched.contains(name);
  if (!is_searched && attempt_.unsearched_bytes < kSalvagedBytesAtOnce &&
      attempt_.unsearched.try_emplace(name).second) {
    attempt_.unsearched_bytes += sizeof(Salvage::Values::value_type) + stub.footprint();
  }
}

const Salvage::Value* UnreadValues::find(protocol::ContainerId container,
                                         protocol::Version version) const {
  if (attempt_.efforts == nullptr) return nullptr;
  const auto found = attempt_.efforts->searched.find({container, version});
  if (found == attempt_.efforts->searched.end()) return nullptr;
  const std::optional<Salvage::Value>& value = found->second;
  return value ? &*value : nullptr;
}

// A value that no drive and no other copy has given is lost. Waiting on would stop every heap's
// writes for good.
bool UnreadValues::hold_up_checkpoint() const {
  return attempt_.count != 0 && (!attempt_.unsearched.empty() || !log_.is_outrunning());
}

void UnreadValues::end(bool is_committed) {
  const Log::CopyName name = attempt_.name;
  if (is_committed) efforts_.erase(name);
  if (attempt_.count != 0) {
    const int tries = is_committed ? 0 : ++efforts_[name].tries;
    if (tries <= 1) {
      spdlog::warn(
          "flash_file does not give {} values of shard {} of heap {:016x}, so its checkpoint {}",
          attempt_.count, name.shard, name.heap, is_committed ? "lacks them" : "waits");
    }
    const std::uint64_t generation = attempt_.heap->shard(name.shard).progress().generation;
    holdings_.fills().add(std::shared_ptr<Fill>(new Fill{.heap = attempt_.heap,
                                                         .shard = name.shard,
                                                         .generation = generation,
                                                         .only_mends = true,
                                                         .pulled_all = true,
                                                         .put_off = std::move(attempt_.damage)}));
    const bool is_due = !is_committed && (tries >= kTriesBeforeSalvage || log_.is_outrunning());
    if (is_due && !attempt_.unsearched.empty() && !salvage_)
      begin_salvage(name, std::move(attempt_.unsearched), attempt_.unsearched_bytes);
  }
  attempt_ = {};
}

void UnreadValues::begin_salvage(Log::CopyName copy, Salvage::Values values, std::size_t bytes) {
  // Each of the reader's two windows grows to hold a large value.
  salvage_charge_ =
      holdings_.store().budget().try_charge((3 * bytes) + (2 * Salvage::kWindowBytes));
  if (!salvage_charge_) return;
  salvaged_ = copy;
  salvage_ = std::make_shared<Salvage>(log_, salvaged_, std::move(values));
}

void UnreadValues::begin_salvage_for_pulls(Instant now) {
  for_pulls_ = holdings_.wanted_values().claim(now, kSalvagedBytesAtOnce);
  if (for_pulls_.empty()) return;
  Salvage::Values values;
  std::size_t bytes = 0;
  for (const WantedValues::Value& wanted : for_pulls_) {
    values.try_emplace(wanted.name);
    bytes += wanted.bytes;
  }
  begin_salvage(for_pulls_.front().copy, std::move(values), bytes);
  if (salvage_) return;
  for (const WantedValues::Value& wanted : for_pulls_)
    holdings_.wanted_values().settle(wanted, WantedValues::Outcome::kFailed, now);
  for_pulls_.clear();
}

void UnreadValues::end_salvage(Instant now) {
  const std::shared_ptr<Salvage> salvage = std::exchange(salvage_, nullptr);
  const auto charge = std::exchange(salvage_charge_, std::nullopt);
  const auto count = std::ranges::count_if(
      salvage->values(), [](const auto& entry) { return entry.second.has_value(); });
  spdlog::warn("data_dir has given {} of {} values of shard {} of heap {:016x} that flash did not",
               count, salvage->values().size(), salvaged_.shard, salvaged_.heap);
  const std::shared_ptr<HeapCopy> heap = holdings_.find(salvaged_.heap);
  if (for_pulls_.empty()) {
    settle_for_checkpoint(heap, *salvage);
  } else {
    settle_for_pulls(heap, *salvage, now);
  }
}

bool UnreadValues::mend(const std::shared_ptr<HeapCopy>& heap, const Salvage::Name& name,
                        const Salvage::Value& value) {
  return merger_.replace_corrupt(heap, salvaged_.shard,
                                 {name.first,
                                  {.hash = value.hash,
                                   .key = value.key,
                                   .value = value.bytes,
                                   .version = name.second,
                                   .checksum = value.checksum}});
}

void UnreadValues::settle_for_checkpoint(const std::shared_ptr<HeapCopy>& heap, Salvage& salvage) {
  const auto found = efforts_.find(salvaged_);
  if (!heap || found == efforts_.end()) return;
  Efforts& efforts = found->second;
  const bool is_final = efforts.tries >= kTriesBeforeSalvage &&
                        (!salvage.has_failed() || ++efforts.failed_searches >= kMostFailedSearches);
  for (auto& [name, value] : salvage.values()) {
    const bool is_mended = value && mend(heap, name, *value);
    if (!is_mended && (value || is_final)) efforts.searched[name] = std::move(value);
  }
}

void UnreadValues::settle_for_pulls(const std::shared_ptr<HeapCopy>& heap, Salvage& salvage,
                                    Instant now) {
  using Outcome = WantedValues::Outcome;
  for (const WantedValues::Value& wanted : for_pulls_) {
    const std::optional<Salvage::Value>& value = salvage.values()[wanted.name];
    const Damage damage{wanted.name.first, {wanted.hash, wanted.hash}, wanted.name.second};
    Outcome outcome = value || salvage.has_failed() ? Outcome::kFailed : Outcome::kNotInFiles;
    if (!heap || !heap->shard(salvaged_.shard).holds_corrupt(damage) ||
        (value && mend(heap, wanted.name, *value))) {
      outcome = Outcome::kSound;
    }
    holdings_.wanted_values().settle(wanted, outcome, now);
  }
  for_pulls_.clear();
}

}  // namespace farheap::server
