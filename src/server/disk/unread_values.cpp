#include "server/disk/unread_values.hpp"

#include <spdlog/spdlog.h>

#include <utility>

#include "server/replica/filler.hpp"

namespace farheap::server {
namespace {

/// They are a second apart.
constexpr int kTriesBeforeSalvage = 30;
constexpr int kMostFailedSearches = 10;
constexpr std::size_t kSalvagedBytesAtOnce = std::size_t{8} << 20;

}  // namespace

void UnreadValues::tick() {
  if (salvage_ && !salvage_->go_on()) end_salvage();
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
    if (tries >= kTriesBeforeSalvage && !attempt_.unsearched.empty() && !salvage_) begin_salvage();
  }
  attempt_ = {};
}

void UnreadValues::begin_salvage() {
  // Each of the reader's two windows grows to hold a large value.
  salvage_charge_ = holdings_.store().budget().try_charge((3 * attempt_.unsearched_bytes) +
                                                          (2 * Salvage::kWindowBytes));
  if (!salvage_charge_) return;
  salvaged_ = attempt_.name;
  salvage_ = std::make_shared<Salvage>(log_, salvaged_, std::move(attempt_.unsearched));
}

void UnreadValues::end_salvage() {
  const std::shared_ptr<Salvage> salvage = std::exchange(salvage_, nullptr);
  const auto charge = std::exchange(salvage_charge_, std::nullopt);
  const std::shared_ptr<HeapCopy> heap = holdings_.find(salvaged_.heap);
  const auto found = efforts_.find(salvaged_);
  if (!heap || found == efforts_.end()) return;
  Efforts& efforts = found->second;
  const bool is_final = !salvage->has_failed() || ++efforts.failed_searches >= kMostFailedSearches;
  std::size_t count = 0;
  for (auto& [name, value] : salvage->values()) {
    count += value ? 1 : 0;
    const bool is_mended = value && merger_.replace_corrupt(heap, salvaged_.shard,
                                                            {name.first,
                                                             {.hash = value->hash,
                                                              .key = value->key,
                                                              .value = value->bytes,
                                                              .version = name.second,
                                                              .checksum = value->checksum}});
    if (!is_mended && (value || is_final)) efforts.searched[name] = std::move(value);
  }
  spdlog::warn("data_dir has given {} of {} values of shard {} of heap {:016x} that flash did not",
               count, salvage->values().size(), salvaged_.shard, salvaged_.heap);
}

}  // namespace farheap::server
