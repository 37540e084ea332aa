// Scratch space for receiving datagrams, on loan from a pool of the process's.
//
// The pool grows with the number of threads that receive at the same moment, and not with the
// number that exist. A thread gets the buffer that it had last, if that is free. No call waits.
#pragma once

#include <cstddef>

namespace farheap::transport {

/// Use it with any number of channels, and keep it no longer than that takes.
class ReceiveBuffer {
 public:
  static constexpr std::size_t kSlots = 8;
  /// The most that UDP_GRO delivers at once.
  static constexpr std::size_t kSlotBytes = std::size_t{64} << 10;

  ReceiveBuffer();
  ReceiveBuffer(const ReceiveBuffer&) = delete;
  ReceiveBuffer& operator=(const ReceiveBuffer&) = delete;
  ~ReceiveBuffer();

  char* slot(std::size_t number) const;

 private:
  struct Pooled;

  Pooled* pooled_;
};

}  // namespace farheap::transport
