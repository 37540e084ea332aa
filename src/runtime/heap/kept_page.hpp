// What a scan keeps of a page. That is decided as the page arrives, so that the pages of any number
// of scans stay within one share of the budget, and no scan waits for another.
#pragma once

#include <cstddef>
#include <cstdint>

#include "client/heap_session.hpp"
#include "runtime/interface/buffer_share.hpp"

namespace farheap::runtime {

struct KeptPage : client::ScanPage {
  /// Of its keys and values, as it arrived.
  std::size_t whole_bytes = 0;
  /// It must be asked for again when its turn comes.
  bool is_dropped = false;
  BufferShare::Loan room;
  /// As it arrived.
  bool warns_of_large = false;
};

struct PageKeeper {
  enum class Purpose : std::uint8_t {
    /// Only to learn whether there are objects.
    kProbe,
    kAhead,
    /// The scan waits for it. With no room, it is cut short.
    kDue
  };

  KeptPage keep(client::ScanPage page) const;

  BufferShare* share;
  Purpose purpose;
  /// A larger page takes nothing from the share: see `PageSizes`.
  std::size_t most_small_bytes;
  std::uint64_t container_seed;
};

}  // namespace farheap::runtime
