// Copies of one heap's changed objects, on their way to the pool in numbered batches.
//
// An entry remembers the ticket of the last batch that carried it, and tickets are saved in order.
// So an acknowledgement touches no entry, and one comparison says whether an entry may be dropped.
// Each batch has a first part, and no ordinary part is sent until every earlier first part is
// saved. Small copies for a first part may wait in their thread's stage, but they belong to the
// open batch: it is not sealed without them.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <exception>
#include <functional>
#include <span>

#include "client/heap_session.hpp"
#include "client/write_batch.hpp"
#include "runtime/engine.hpp"
#include "runtime/heap/first_stage.hpp"

namespace farheap::runtime {

/// The credit that has been spent on an entry, and not yet named in a batch.
inline std::uint64_t charged_bytes(const Entry& entry) {
  return entry.has(State::kCharged) ? protocol::footprint(entry.key().size(), entry.value_bytes())
                                    : 0;
}

class Outbox {
 public:
  enum class Order : std::uint8_t { kOrdinary, kFirst };

  /// What has been copied out of one container. It changes only under the outbox's lock.
  struct Source {
    protocol::ContainerId container;
    std::atomic<Ticket> last_ticket{0};
    std::atomic<std::uint64_t> copies{0};
    std::atomic<std::int64_t> cleaned_bytes{0};
  };

  /// A pinned entry, and what can be worked out about it before the outbox is locked.
  struct Copy : Resident {
    Copy(const Resident& resident, Source& from);

    Source* source;
    std::uint32_t checksum;
  };

  /// `job` is what calls `pump`.
  Outbox(Engine& engine, Job& job, client::HeapSession& session);
  Outbox(const Outbox&) = delete;
  Outbox& operator=(const Outbox&) = delete;
  ~Outbox() = default;

  bool has_room(Saver saver) const;
  /// Copies entries out, and marks them clean. With `only_if_dirty`, it skips clean ones.
  void append(std::span<const Copy> copies, Saver saver, bool only_if_dirty);
  /// The same for one entry of a first part that its caller saves. It seldom takes the main lock.
  void append_first(const Copy& copy, std::uint32_t thread_number);
  /// Sends everything so far, and returns the ticket that covers it.
  Ticket seal();

  bool is_saved(Ticket ticket) const {
    const Ticket saved = saved_.load(std::memory_order_acquire);
    return ticket - saved - 1 >= open_ticket_.load(std::memory_order_acquire) - saved;
  }
  Ticket saved_ticket() const { return saved_.load(std::memory_order_acquire); }
  Ticket open_ticket() const { return open_ticket_.load(std::memory_order_acquire); }
  /// Why nothing more can ever be saved, or null.
  std::exception_ptr failure() const { return failed_.load() ? failure_ : nullptr; }
  bool has_failed() const { return failed_.load(); }

  /// The rest are for the background thread.
  Job::Progress pump(Instant now);
  bool has_unsent() const { return open_ticket() - saved_ticket() - 1 > fully_sent_; }
  /// Gives up on everything that is not yet saved.
  void fail(std::exception_ptr error);

 private:
  struct Batch {
    std::size_t bytes() const { return first.bytes() + ordinary.bytes(); }

    client::WriteBatch first;
    client::WriteBatch ordinary;
    WriteBackRoom::Bytes counted{};
    int unsaved_parts = 0;
    /// The first part, too, waits until every earlier one is saved.
    bool first_waits = false;
  };

  void append_locked(const Copy& copy, Saver saver, Order order);
  client::WriteBatch& part_for(Order order) {
    return order == Order::kFirst ? open_.first : open_.ordinary;
  }
  bool try_stage(const Copy& copy, FirstStage& stage);
  /// Needs both locks.
  void empty_stage(FirstStage& stage);
  void order_first_copy(bool dirty);
  void seal_locked();
  bool send(Batch& batch);
  void on_saved(Batch& batch, Order order, const std::exception_ptr& error);
  void retire_saved();

  Engine& engine_;
  Job& job_;
  client::HeapSession& session_;
  const std::uint32_t shard_count_;

  alignas(kCacheLineBytes) std::atomic<Ticket> saved_{0};
  std::atomic<Ticket> open_ticket_{1};
  std::atomic<bool> failed_{false};
  std::exception_ptr failure_;
  /// The container that may use the stages, because the open batch already orders a first copy of
  /// its. It is set under the main lock, and cleared under that and every stage's.
  std::atomic<Source*> staging_{nullptr};
  std::array<FirstStage, 16> stages_;

  alignas(kCacheLineBytes) SpinLock lock_;
  Batch open_;
  /// The last batch whose first part has a copy of an entry that was not dirty.
  Ticket last_referable_ = 0;
  std::deque<Batch> sealed_;

  // The background thread's own.
  alignas(kCacheLineBytes) std::deque<Batch> sending_;
  std::size_t fully_sent_ = 0;
  int unsaved_first_parts_ = 0;
  Instant open_since_ = Instant::max();
};

}  // namespace farheap::runtime
