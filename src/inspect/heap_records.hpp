// A heap's stored objects at one instant, in which no key that an import lacks passes for absent.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/api/heap_image.hpp"

namespace farheap::inspect {

/// Its calls throw `DataLost` if what was lost before an import could change their answer.
class HeapRecords {
 public:
  HeapRecords(const protocol::FindHeap& heap, const HeapOptions& options);

  protocol::HeapId heap() const { return image_.heap(); }
  /// The export that had lost a mirrored key may have restored it.
  enum class Mirrored : bool { kNo, kYes };
  std::optional<std::string> find(protocol::ContainerId container, std::string_view key,
                                  Mirrored mirrored = Mirrored::kNo);
  protocol::Tally tally(protocol::ContainerId container, const protocol::TallyFilter& filter);
  void for_each(protocol::ContainerId container,
                FunctionRef<void(const client::ScannedObject&)> visit);
  bool is_whole(protocol::ContainerId container) const { return !losses_.affect(container); }
  /// Whether `find` would throw for that reason.
  bool may_lack(protocol::ContainerId container, std::string_view key) {
    return losses_.affect(container, key, false) && !image_.find(container, key);
  }

 private:
  runtime::HeapImage image_;
  runtime::InheritedLosses losses_;
};

}  // namespace farheap::inspect
