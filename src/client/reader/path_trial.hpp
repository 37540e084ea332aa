// Finds out whether a request was lost by chance, or because its path cannot carry it.
//
// The lost request itself is sent again and again, which tests whatever size it or its reply has.
// After a few tries with no answer the path is bad, and it stays so until one is answered.
// An overloaded server loses requests too, so the pause between tries goes on growing from one
// trial to the next, until losses stop. It has no I/O and reads no clock.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/clock.hpp"

namespace farheap::client {

class PathTrial {
 public:
  /// The ID of each try. Its reply is not used, since nobody waits for those objects any more.
  static constexpr std::uint64_t kRequestId = 1;

  bool is_running() const { return !request_.empty(); }
  bool path_is_bad() const { return tries_ > kTriesOnASoundPath; }
  /// When to look for a reply, and then call `take_turn`.
  Instant next_turn_at() const {
    return is_running() ? std::min(look_at_, tried_at_ + pause_) : Instant::max();
  }

  /// `request` asks for what request `lost_id` did, under `kRequestId`.
  void start(std::string_view request, std::uint64_t lost_id, Instant now) {
    request_ = request;
    lost_id_ = lost_id;
    if (now > tried_at_ + 2 * kLongestPause) pause_ = kFirstPause;
    tried_at_ = now;
  }
  /// Returns what to send now, if anything. `patience` is how long a reply usually takes at most.
  std::string_view take_turn(Instant now, Duration patience) {
    if (now >= look_at_) look_at_ = now + (now - tried_at_);
    if (!is_running() || now < tried_at_ + pause_) return {};
    if (!path_is_bad()) ++tries_;
    const Duration longest = path_is_bad() ? kPauseOnABadPath : kLongestPause;
    pause_ = std::max(patience, std::min(2 * pause_, longest));
    tried_at_ = now;
    look_at_ = now + patience;
    return request_;
  }
  void note_reply(std::uint64_t id) {
    if (!is_running() || (id != kRequestId && id != lost_id_)) return;
    request_.clear();
    tries_ = 0;
    look_at_ = Instant::max();
  }

 private:
  static constexpr int kTriesOnASoundPath = 2;
  static constexpr Duration kFirstPause = std::chrono::milliseconds(60);
  static constexpr Duration kLongestPause = std::chrono::milliseconds(500);
  static constexpr Duration kPauseOnABadPath = std::chrono::milliseconds(200);

  std::string request_;
  std::uint64_t lost_id_ = 0;
  Instant tried_at_;
  Instant look_at_ = Instant::max();
  Duration pause_ = kFirstPause;
  int tries_ = 0;
};

}  // namespace farheap::client
