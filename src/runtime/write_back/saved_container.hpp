// What a barrier needs of the containers whose objects it saves. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <span>
#include <string_view>

#include "runtime/memory/store.hpp"
#include "runtime/memory/write_back_room.hpp"
#include "runtime/write_back/save_requests.hpp"

namespace farheap::runtime {

class SavedContainer : public EntryOwner {
 public:
  virtual SpaceIndex index() const = 0;
  virtual std::uint64_t hash(std::string_view key) const = 0;
  /// Whether a barrier for the whole heap should save this container's entries.
  virtual bool is_flushed() const = 0;
  /// Its held erasures go only when their barrier has saved those of every earlier turn.
  virtual int erasure_turn() const { return 0; }

  /// Copies a pinned entry to the outbox.
  virtual void save(Entry& entry, std::uint64_t hash, Saver saver, bool only_if_dirty) = 0;
  /// The same for pinned, dirty entries of any of the heap's containers. False if it has left
  /// some dirty, because a thread has stopped in their way.
  virtual bool save(std::span<const Resident> dirty, Saver saver) = 0;

  /// The container must last while this count is above zero.
  virtual void count_references(std::int64_t change) = 0;
  /// It has a change that only a barrier which starts from now on will save.
  virtual void mark_unsaved() = 0;
  /// One of its held erasures has been copied to the outbox, or was cancelled.
  virtual void on_erasure_released() = 0;

  SaveRequests& save_requests() { return save_requests_; }
  /// Whether a pass for another container is to save this one too.
  bool shares_pass() const { return shares_pass_; }
  void set_shares_pass(bool shares) { shares_pass_ = shares; }

 private:
  SaveRequests save_requests_;
  std::atomic<bool> shares_pass_{false};
};

}  // namespace farheap::runtime
