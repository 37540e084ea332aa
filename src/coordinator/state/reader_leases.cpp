#include "coordinator/state/reader_leases.hpp"

#include <chrono>
#include <cstddef>
#include <utility>

namespace farheap::coordinator {
namespace {

using protocol::RenewLease;

/// A longer time between ticks means that this process was stopped.
constexpr Duration kLongestTickGap = std::chrono::seconds(5);
constexpr Duration kTimeBetweenLeaseSweeps = std::chrono::seconds(1);
/// Later readers of one version share a lease, which none of them can end.
constexpr std::size_t kMostListedReaders = 65536;

}  // namespace

void ReaderLeases::tick(Instant now, bool is_listening) {
  if (now - std::exchange(ticked_at_, now) > kLongestTickGap || !is_listening)
    listening_since_ = now;
  if (now - listening_since_ < RenewLease::kLeaseTime || now - swept_at_ < kTimeBetweenLeaseSweeps)
    return;
  swept_at_ = now;
  for (auto& [heap, readers] : heaps_) {
    std::erase_if(readers.leases, [&](const auto& entry) {
      return now - entry.second.renewed_at >= RenewLease::kLeaseTime;
    });
  }
  std::erase_if(heaps_, [](const auto& entry) {
    return entry.second.leases.empty() && !entry.second.is_complete;
  });
}

void ReaderLeases::renew(protocol::HeapId heap, const protocol::ReaderName& reader, Instant now) {
  ByToken& leases = heaps_[heap].leases;
  if (leases.size() < kMostListedReaders || leases.contains(reader.token)) {
    leases[reader.token] = {reader.label.substr(0, protocol::kMaxNameBytes), now};
  } else {
    leases[0] = {"many others", now};
  }
}

void ReaderLeases::end(protocol::HeapId heap, std::uint64_t token) {
  const auto found = heaps_.find(heap);
  if (found != heaps_.end() && token != 0) found->second.leases.erase(token);
}

const ReaderLeases::ByToken& ReaderLeases::of(protocol::HeapId heap) const {
  static const ByToken kNone;
  const auto found = heaps_.find(heap);
  return found != heaps_.end() ? found->second.leases : kNone;
}

bool ReaderLeases::has_place(protocol::HeapId heap, std::uint64_t token,
                             std::size_t most_readers) const {
  std::size_t in_all = 0;
  for (const auto& [id, readers] : heaps_) in_all += readers.leases.size();
  return of(heap).contains(token) || (in_all < most_readers && of(heap).size() < most_readers / 2);
}

bool ReaderLeases::knows_all(protocol::HeapId heap, Duration silence) const {
  const auto found = heaps_.find(heap);
  return (found != heaps_.end() && found->second.is_complete) ||
         ticked_at_ - listening_since_ >= silence;
}

}  // namespace farheap::coordinator
