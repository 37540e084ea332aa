#include "coordinator/state/disputed_heaps.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "protocol/published_heap.hpp"

namespace farheap::coordinator {

bool DisputedHeaps::add(protocol::HeapRecord record) {
  const auto [entry, is_new] = heaps_.try_emplace(record.heap);
  const protocol::RecordId id = record.id;
  entry->second[id] = std::move(record);
  return is_new;
}

std::vector<HeapId> DisputedHeaps::drop_unheld(Roster& roster) {
  const auto is_unheld = [&](const auto& version) {
    return std::ranges::none_of(roster.servers(), [&](const auto& entry) {
      const protocol::HeapReport* report = entry.second.report_on(version.second.heap);
      return !entry.second.given_up() && report != nullptr && report->record == version.first;
    });
  };
  std::vector<HeapId> dropped;
  for (auto& [heap, versions] : heaps_) {
    std::erase_if(versions, is_unheld);
    if (versions.empty()) dropped.push_back(heap);
  }
  for (const HeapId heap : dropped) erase(heap);
  return dropped;
}

const protocol::HeapRecord* DisputedHeaps::held_by(const Server& server, HeapId heap) const {
  const auto versions = heaps_.find(heap);
  const protocol::HeapReport* report = versions != heaps_.end() ? server.report_on(heap) : nullptr;
  if (report == nullptr) return nullptr;
  const auto version = versions->second.find(report->record);
  return version != versions->second.end() ? &version->second : nullptr;
}

const protocol::HeapRecord& DisputedHeaps::newest(HeapId heap) const {
  const auto epoch = [](const auto& version) { return version.second.epoch; };
  return std::ranges::max_element(heaps_.at(heap), {}, epoch)->second;
}

std::vector<HeapId> DisputedHeaps::named(const std::string& tenant, const std::string& name) const {
  std::vector<HeapId> found;
  for (const auto& [heap, versions] : heaps_) {
    const protocol::HeapRecord& record = newest(heap);
    if (record.tenant == tenant && protocol::shown_name(record) == name) found.push_back(heap);
  }
  return found;
}

std::string DisputedHeaps::reason_for_orphan(HeapId heap) {
  return fmt::format(
      "servers hold this heap, but etcd has no record of it; keep it with `farheap heap adopt "
      "{0}`, "
      "or delete it with `farheap heap remove {0}`",
      hex_id(heap));
}

std::string DisputedHeaps::reason_for_fork(HeapId heap) {
  return fmt::format(
      "this heap has two histories; choose one with `farheap heap adopt {0} --from SERVER`, or "
      "delete it with `farheap heap remove {0}`",
      hex_id(heap));
}

}  // namespace farheap::coordinator
