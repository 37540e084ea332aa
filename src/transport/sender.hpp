// One connection's frames on their way out: queued, sealed, and written to the wire.
//
// The loop queues. Sealing and writing are a role, which any thread may take for a slice, so a
// thread that stalls here delays this connection alone. That thread may be the last owner.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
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

/// Sealing a slice and writing it take about as long as each other.
enum class SendSteps : std::uint8_t { kAll, kOne };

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
  bool has_sealed_slice() const { return sealed_text_bytes_.load(std::memory_order_relaxed) != 0; }
  /// Sends at most so many of the queued bytes, unless another thread has the role. `buffer` is the
  /// caller's, so that it stays in that thread's cache. A step that only seals keeps it, and
  /// the one that writes gives it to its own caller.
  bool try_send(std::size_t most_bytes, std::vector<char>& buffer,
                SendSteps steps = SendSteps::kAll);
  /// Tells the peer that its bytes did not authenticate, if the role is free. That is the last
  /// record, so all frames are dropped from then on.
  void try_alert();
  /// Has the peer close the connection when it next reads, if the role is free. Later frames still
  /// go, though only its kernel sees them.
  void try_dismiss();

 private:
  friend class SendBoard;

  /// Whether there is anything to seal.
  bool refill();
  /// Then it goes at once, from any thread: somebody may be waiting for the answer.
  bool has_little_queued() const { return queued_bytes() < kRecordBytes; }
  void seal(std::size_t most_bytes, std::vector<char>& buffer);
  /// Returns the buffer.
  std::vector<char> write_sealed();
  void drop_queued();

  std::shared_ptr<Wire> wire_;
  std::function<void()> on_kernel_full_;
  std::atomic<std::size_t> queued_bytes_{0};
  std::atomic<bool> is_listed_{false};
  std::atomic<std::uint64_t> regular_{0};
  /// They still count as queued.
  std::atomic<std::size_t> sealed_text_bytes_{0};

  SpinLock arriving_lock_;
  SendQueue arriving_;

  /// Guards the rest, and the wire's output.
  Role role_;
  SendQueue leaving_;
  std::vector<char> buffer_;
  std::string_view sealed_;
  std::shared_ptr<RecordSealer> sealer_;  ///< Null after the alert.
};

}  // namespace farheap::transport
