// Notices a second leader that has another etcd, or another prefix.
//
// Leaders that share a store depose each other there. Two that do not would take the servers from
// each other for ever, so one gives way: the one that was elected last.
#pragma once

#include <utility>

#include "base/clock.hpp"

namespace farheap::coordinator {

class Rivalry {
 public:
  /// A server that followed this leader has gone over to another.
  void note_defection(Instant elected_at, Instant now) {
    if (now - std::exchange(defected_at_, now) > kLately) rounds_ = 0;
    is_contested_ = true;
    const int patience = now - elected_at < kLately ? kRounds : 2 * kRounds;
    if (rounds_ >= patience) gives_way_until_ = now + kPause;
  }

  /// That this has succeeded shows that the other leader has not written to this store.
  void note_stored_ballot() { rounds_ += std::exchange(is_contested_, false) ? 1 : 0; }

  void note_election() { *this = {}; }
  bool gives_way(Instant now) const { return now < gives_way_until_; }

 private:
  /// One or two can be the late word of leaders from before etcd was restored.
  static constexpr int kRounds = 3;
  static constexpr Duration kLately = std::chrono::seconds(10);
  /// It then tries again, since the other may have ended.
  static constexpr Duration kPause = std::chrono::minutes(1);

  int rounds_ = 0;
  bool is_contested_ = false;
  Instant defected_at_;
  Instant gives_way_until_;
};

}  // namespace farheap::coordinator
