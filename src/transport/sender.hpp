// One connection's frames on their way out: queued, sealed, and written to the wire.
//
// The loop queues. Sealing and writing are a role, which any thread may take for a slice, so a
// thread that stalls here delays this connection alone. That thread may be the last owner.
#pragma once

#include <atomic>
#include <cstddef>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/role.hpp"
#include "base/spin_lock.hpp"
#include "transport/send_queue.hpp"
#include "transport/tls_records.hpp"
#include "transport/wire.hpp"

namespace farheap::transport {

class Sender {
 public:
  /// These three are for the loop. Nothing is sent before `start`.
  void queue(std::span<const SharedBytes> frame);
  void start(std::shared_ptr<Wire> wire, std::shared_ptr<RecordSealer> sealer,
             std::function<void()> on_kernel_full);
  /// For a sender that has nothing to send.
  void release_memory();

  std::size_t queued_bytes() const { return queued_bytes_; }
  bool can_send() const;
  /// Sends at most so many of the queued bytes, unless another thread has the role. `buffer` is the
  /// caller's, so that it stays in that thread's cache.
  bool try_send(std::size_t most_bytes, std::vector<char>& buffer);
  /// Tells the peer that its bytes did not authenticate, if the role is free. That is the last
  /// record, so all frames are dropped from then on.
  void try_alert();

 private:
  friend class SendBoard;

  /// Whether there is anything to seal.
  bool refill();
  void seal_and_write(std::size_t most_bytes, std::vector<char>& buffer);
  void drop_queued();

  std::shared_ptr<Wire> wire_;
  std::function<void()> on_kernel_full_;
  std::atomic<std::size_t> queued_bytes_{0};
  std::atomic<bool> is_listed_{false};

  SpinLock arriving_lock_;
  SendQueue arriving_;

  /// Guards the rest, and the wire's output.
  Role role_;
  SendQueue leaving_;
  std::shared_ptr<RecordSealer> sealer_;  ///< Null after the alert.
};

}  // namespace farheap::transport
