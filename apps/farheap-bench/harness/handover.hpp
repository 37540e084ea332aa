// Carries a checker's state from a process that is about to be killed to the one that checks after
// it. Make it before forking either, so that its memory counts against neither's cap.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/file_descriptor.hpp"

namespace farheap::bench {

class Handover {
 public:
  explicit Handover(std::uint64_t bytes);

  void write(std::span<const std::byte> state) const;
  void read(std::span<std::byte> state) const;

 private:
  FileDescriptor file_;
};

}  // namespace farheap::bench
