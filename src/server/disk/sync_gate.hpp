// The one rule of a server with a disk: nothing reports state that is not synced.
//
// Every change is logged before its lock is let go of. So a message that waits for all that was
// logged before it was composed says nothing that a power cut could take back. Only the answers to
// reads, and signs of life, go round the gate. Messages keep their order. For one thread.
//
// A server that has given up its failed disk talks to other nodes again, so that they can pull what
// it holds. It confirms no write and no fill, so that disk still has every saved write that any
// record credits it with.
#pragma once

#include <absl/functional/any_invocable.h>

#include <deque>
#include <utility>

#include "server/disk/archive.hpp"

namespace farheap::server {

class SyncGate {
 public:
  /// With no archive, it holds nothing back.
  explicit SyncGate(Archive* archive)
      : archive_(archive), log_(archive != nullptr ? &archive->log() : nullptr) {}

  /// Whether a message could go at once.
  bool is_open() const {
    return log_ == nullptr || (held_.empty() && log_->last() <= log_->synced());
  }
  /// Whether messages to servers and coordinators go round it.
  bool spares_nodes() const { return archive_ != nullptr && archive_->is_given_up(); }
  std::size_t held_count() const { return held_.size(); }

  void pass(absl::AnyInvocable<void()> send) {
    if (is_open()) return send();
    if (log_->health() == Log::Health::kFailed) return;
    log_->sync_through(held_.emplace_back(log_->last(), std::move(send)).first);
  }

  /// The same, but it waits for a whole sync even if nothing is unsynced.
  void pass_after_new_sync(absl::AnyInvocable<void()> send) {
    if (log_ != nullptr && log_->health() != Log::Health::kFailed) log_->add_padding();
    pass(std::move(send));
  }

  /// Call it after the archive's `on_progress`. Returns whether it sent anything.
  bool release() {
    bool sent = false;
    for (; !held_.empty() && held_.front().first <= log_->synced(); sent = true) {
      auto send = std::move(held_.front().second);
      held_.pop_front();
      send();
    }
    return sent;
  }

  /// For when their connection has ended.
  void drop_all() { held_.clear(); }

 private:
  const Archive* archive_;
  Log* log_;
  std::deque<std::pair<Log::Position, absl::AnyInvocable<void()>>> held_;
};

}  // namespace farheap::server
