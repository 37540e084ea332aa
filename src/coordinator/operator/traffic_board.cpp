#include "coordinator/operator/traffic_board.hpp"

#include <algorithm>
#include <functional>
#include <utility>

namespace farheap::coordinator {
namespace {

constexpr std::size_t kMostBusyHeaps = 100;
/// A page may be empty, or hold a thousand objects.
constexpr std::uint64_t kObjectsInUsualPage = 100;

void add_up(protocol::Traffic& sum, const protocol::Traffic& more) {
  sum = {sum.reads + more.reads, sum.writes + more.writes, sum.pages + more.pages};
}

}  // namespace

void TrafficBoard::note(ServerId server, protocol::TrafficReport report) {
  if (servers_.insert_or_assign(server, Heard{pool_.now, std::move(report)}).second)
    std::erase_if(servers_, [this](const auto& entry) { return is_stale(entry.second); });
}

// An idle server sends none.
bool TrafficBoard::is_stale(const Heard& heard) const {
  return pool_.now - heard.at > 2 * protocol::TrafficReport::kInterval;
}

std::vector<HeapTraffic> TrafficBoard::by_heap() const {
  std::map<HeapId, protocol::Traffic> sums;
  for (const auto& [server, heard] : servers_) {
    if (is_stale(heard)) continue;
    for (const auto& [heap, traffic] : heard.report.heaps) add_up(sums[heap], traffic);
  }
  std::vector<HeapTraffic> heaps;
  for (const auto& [id, traffic] : sums) {
    const Heap* heap = pool_.catalog.find(id);
    if (heap != nullptr && !heap->record.removed)
      heaps.push_back(
          {heap->record.tenant, protocol::shown_name(heap->record), hex_id(id), traffic});
  }
  return heaps;
}

std::vector<HeapTraffic> TrafficBoard::busiest_heaps() const {
  std::vector<HeapTraffic> heaps = by_heap();
  std::ranges::stable_sort(heaps, std::greater{}, [](const HeapTraffic& heap) {
    return heap.traffic.reads + heap.traffic.writes + (heap.traffic.pages * kObjectsInUsualPage);
  });
  heaps.resize(std::min(heaps.size(), kMostBusyHeaps));
  return heaps;
}

std::map<std::string, protocol::Traffic> TrafficBoard::by_tenant() const {
  std::map<std::string, protocol::Traffic> sums;
  for (const HeapTraffic& heap : by_heap()) add_up(sums[heap.tenant], heap.traffic);
  return sums;
}

}  // namespace farheap::coordinator
