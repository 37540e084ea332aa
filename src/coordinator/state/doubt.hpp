// Why a new leader cannot take etcd at its word, and the operator's command that ends the wait.
//
// Invariants:
//  - A leader in doubt publishes no record until `farheap pool recover` has run.
//  - A doubt about etcd is in the claim before any record is rebuilt, and leaves it only with the
//    first roll after that command. So no change of leader ends it.
//  - Neither one failure, nor a power cut with sound disks and etcd, raises a doubt.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/clock.hpp"
#include "protocol/heap_record.hpp"

namespace farheap::coordinator {

/// Claims hold these numbers. Of two, the higher is the one to tell.
enum class Doubt : std::uint8_t {
  kNone = 0,
  kWitnessesGone = 1,  // Never in a claim, since it ends if they return.
  kNoNote = 2,
  kRestored = 3,
  kBehind = 4,
};

inline const char* describe_doubt(Doubt doubt) {
  switch (doubt) {
    case Doubt::kNone:
      return "";
    case Doubt::kWitnessesGone:
      return "half of the servers that could vouch for etcd are gone";
    case Doubt::kNoNote:
      return "etcd has restarted, and this coordinator's `state_dir` has no note to check it by";
    case Doubt::kRestored:
      return "etcd has been restored from a snapshot";
    case Doubt::kBehind:
      break;
  }
  return "etcd has gone back or is empty";
}

inline constexpr const char* kAwaitsInit =
    "etcd is empty, and no server that is heard has been in a pool; if this pool is new, run "
    "`farheap pool init`, and otherwise let its earlier servers reach the coordinators";

/// What a leader's check and `farheap pool recover` tell each other.
struct Recovery {
  /// The command repeats its call, so its order lapses soon after it has ended.
  Instant ordered_until;
  bool gives_up_missing = false;

  Doubt doubt = Doubt::kNone;
  /// The servers that are known of, and not heard.
  std::vector<protocol::ServerAddress> missing;
  /// Whether records that etcd lacks are being taken from the servers.
  bool rebuilds = false;
  /// Why the order cannot be carried out without giving up servers, if so.
  std::string obstacle;
  /// Whether the pool has gone on without some record that it once had.
  bool has_lost_records = false;
};

}  // namespace farheap::coordinator
