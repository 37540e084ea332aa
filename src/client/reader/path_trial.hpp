// Finds out whether a request was lost by chance, or because its path cannot carry it.
//
// The lost request itself is sent again and again, which tests whatever size it or its reply has.
// After a few tries with no answer the path is bad, and it stays so until one is answered.
// It has no I/O and reads no clock.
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
  Instant next_try_at() const { return is_running() ? next_try_at_ : Instant::max(); }

  /// `request` asks for what request `lost_id` did, under `kRequestId`.
  void start(std::string_view request, std::uint64_t lost_id, Instant now) {
    request_ = request;
    lost_id_ = lost_id;
    next_try_at_ = now;
  }
  /// Returns what to send. `patience` is how long a reply usually takes at most.
  const std::string& try_again(Instant now, Duration patience) {
    next_try_at_ = now + std::max(patience, kFirstPause * (1 << tries_));
    if (!path_is_bad()) ++tries_;
    return request_;
  }
  void note_reply(std::uint64_t id) {
    if (is_running() && (id == kRequestId || id == lost_id_)) *this = {};
  }

 private:
  static constexpr int kTriesOnASoundPath = 5;
  static constexpr Duration kFirstPause = std::chrono::milliseconds(2);

  std::string request_;
  std::uint64_t lost_id_ = 0;
  Instant next_try_at_;
  int tries_ = 0;
};

}  // namespace farheap::client
