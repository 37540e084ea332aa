// Gives the scans of another engine's query one state of each frame. Thread-safe.
#pragma once

#include <mutex>
#include <vector>

#include "frame/query/job.hpp"

namespace farheap::frame {

class FixedRows {
 public:
  /// The view, on the rows that its frame had when this was first asked for that frame.
  FrameView of(const FrameView& rows);

 private:
  std::mutex mutex_;
  std::vector<Source> frames_;
};

}  // namespace farheap::frame
