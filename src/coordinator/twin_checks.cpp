#include "coordinator/twin_checks.hpp"

#include <utility>

namespace farheap::coordinator {
namespace {

constexpr Duration kWalkPause = std::chrono::milliseconds(200);
/// A twin whose count stays the same for this long has mended all that it can.
constexpr Duration kMendedAfter = std::chrono::seconds(3);
constexpr std::size_t kMostAwaited = 256;

}  // namespace

bool TwinChecks::has_passed(const Server& leaver, const Server& twin, HeapId heap,
                            ShardIndex index) {
  std::map<Copy, Walks>& copies = by_leaver_[leaver.id()];
  Walks& twins = copies[{twin.id(), heap, index}];
  if (twins.corrupt == 0) return true;
  if (twins.corrupt) {
    Walks& own = copies[{leaver.id(), heap, index}];
    if (own.corrupt && twins.last_at - twins.first_at >= kMendedAfter) {
      if (own.corrupt >= twins.corrupt) return true;
      // The twin can give up a corrupt write that the leaver lacks only once its acknowledgement of
      // it no longer counts.
      pool_.catalog.end_epoch(*pool_.catalog.find(heap), index);
      twins.first_at = twins.last_at;
    }
    ask(leaver, heap, index, own);
  }
  ask(twin, heap, index, twins);
  return false;
}

void TwinChecks::ask(const Server& server, HeapId heap, ShardIndex index, Walks& walks) {
  if (std::exchange(round_at_, pool_.now) != pool_.now) asked_in_round_ = 0;
  if (server.link == 0 || pool_.now < walks.ask_at || ++asked_in_round_ > kMostAwaited) return;
  if (std::exchange(walks.asked_on, server.link) == server.link) return;
  pool_.actions.send(server.link, protocol::WantDigest{heap, index});
}

void TwinChecks::digest_arrived(const Server& server, const protocol::Digest& digest) {
  for (auto& [leaver, copies] : by_leaver_) {
    const auto found = copies.find({server.id(), digest.heap, digest.shard});
    if (found == copies.end()) continue;
    Walks& walks = found->second;
    walks.asked_on = 0;
    walks.ask_at = pool_.now + kWalkPause;
    const bool has_walked = digest.steady || digest.owner_epoch != 0;
    if (!has_walked) continue;
    if (std::exchange(walks.corrupt, digest.corrupt) != digest.corrupt) walks.first_at = pool_.now;
    walks.last_at = pool_.now;
  }
}

void TwinChecks::tick() {
  std::erase_if(by_leaver_, [this](const auto& entry) {
    const Server* leaver = pool_.roster.find(entry.first);
    return leaver == nullptr || !leaver->up();
  });
}

}  // namespace farheap::coordinator
