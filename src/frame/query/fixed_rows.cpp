#include "frame/query/fixed_rows.hpp"

#include <algorithm>
#include <memory>
#include <utility>

#include "runtime/interface/space.hpp"

namespace farheap::frame {

FrameView FixedRows::of(const FrameView& rows) {
  View view = unwrap(rows);
  if (view.join) return rows;  // Its sides are fixed.
  Source now = view.snapshot();
  const std::scoped_lock lock(mutex_);
  auto first = std::ranges::find_if(
      frames_, [&](const Source& each) { return &unwrap(each.space) == &unwrap(now.space); });
  if (first == frames_.end()) first = frames_.insert(first, std::move(now));
  view.snapshot = [source = *first] { return source; };
  return FrameView(std::make_shared<View>(std::move(view)));
}

}  // namespace farheap::frame
