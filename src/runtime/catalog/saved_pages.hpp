// Goes through what the pool has saved of a container, with one page on its way at a time. Unlike
// a `Scan`, it saves nothing first and ignores what is resident, so it works under any guard.
#pragma once

#include <cstdint>
#include <optional>

#include "client/heap_session.hpp"

namespace farheap::runtime {

class OpenHeap;

class SavedPages {
 public:
  enum class Content : bool { kKeysAndValues, kKeys };

  SavedPages(OpenHeap& heap, protocol::ContainerId container, Content content)
      : heap_(heap), request_{.container = container, .keys_only = content == Content::kKeys} {}

  /// Nothing at the end. If it throws, it can be called again.
  std::optional<client::ScanPage> next();

 private:
  OpenHeap& heap_;
  client::ScanRequest request_;
  std::optional<std::uint64_t> objects_at_start_;
};

}  // namespace farheap::runtime
