// A connected TCP socket on an event loop, with injected faults applied to both directions.
// Bytes keep their order. With no fault and room in the kernel, nothing is buffered here.
//
// Unless faults are injected, one other thread at a time may write and push, and any may ask about
// the output.
#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <optional>
#include <span>
#include <string>

#include "transport/event_loop.hpp"
#include "transport/link_faults.hpp"

namespace farheap::transport {

class Wire {
 public:
  /// `on_ready` is called when reading (if its argument is true) or pushing may make progress.
  Wire(EventLoop& loop, FileDescriptor socket, const std::function<void(bool readable)>& on_ready);
  Wire(const Wire&) = delete;
  Wire& operator=(const Wire&) = delete;
  ~Wire();

  /// Until established(), a block in either direction holds the output, as it would a SYN-ACK.
  void inject(LinkFaults faults);
  void established() { established_ = true; }
  /// No on_ready follows, and any thread may then destroy it.
  void leave_loop();

  /// Returns the bytes that have arrived, in `buffer`. There may be none.
  std::string_view read(std::span<char> buffer);
  /// Takes all of `bytes`. Callers bound the backlog with has_room().
  void write(std::string_view bytes);
  /// Sends what it can of the backlog.
  void push();
  /// Arranges the next on_ready. Call it at the end of each turn.
  void await(bool reading);

  bool has_room() const;
  /// Whether bytes that found the kernel full could go now.
  bool can_push() const { return !is_injected_ && !kernel_full_ && outbound_.bytes != 0; }
  bool is_kernel_full() const { return kernel_full_; }
  std::size_t unsent_bytes() const { return outbound_.bytes; }
  /// Of those sent, what the peer's host has yet to acknowledge. It asks the kernel.
  std::size_t unacknowledged_bytes() const;
  void limit_probe_interval(std::chrono::milliseconds most) const;
  std::uint16_t local_port() const;
  std::uint32_t segment_bytes() const;
  std::uint64_t bytes_sent() const { return bytes_sent_; }
  std::uint64_t bytes_received() const { return bytes_received_; }
  /// Once all input has been read: the errno that ended the connection, or 0 for a plain close.
  std::optional<int> ending() const { return inbound_.chunks.empty() ? ending_ : std::nullopt; }

 private:
  struct Backlog {
    struct Chunk {
      Instant due;
      std::string bytes;
    };
    void add(std::string_view more, Instant due);
    /// The first chunk's remainder, if it is due.
    std::string_view ready() const;
    void consume(std::size_t count);

    std::list<Chunk> chunks;
    std::size_t offset = 0;
    std::atomic<std::size_t> bytes{0};
  };

  std::string_view receive(std::span<char> buffer);
  std::size_t send(std::string_view bytes);
  bool output_blocked() const;

  FileDescriptor socket_;
  std::optional<Watcher> watcher_;
  std::optional<Timer> fault_timer_;
  LinkFaults faults_;
  Backlog inbound_;
  Backlog outbound_;
  std::atomic<std::uint64_t> bytes_sent_{0};
  std::uint64_t bytes_received_ = 0;
  std::optional<int> ending_;
  std::atomic<int> send_error_{0};
  std::atomic<bool> kernel_full_{false};
  bool is_injected_ = false;
  bool established_ = false;
};

}  // namespace farheap::transport
