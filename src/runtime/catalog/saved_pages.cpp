#include "runtime/catalog/saved_pages.hpp"

#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/pending.hpp"

namespace farheap::runtime {

std::optional<client::ScanPage> SavedPages::next() {
  if (!objects_at_start_) {
    const Pending<std::uint64_t> count;
    heap_.session().count(request_.container, count.callback());
    objects_at_start_ = count.take();
  }
  if (objects_at_start_ == 0 || request_.shard == heap_.shard_count()) return std::nullopt;
  const Pending<client::ScanPage> asked;
  heap_.session().scan(request_, asked.callback());
  client::ScanPage page = asked.take();
  request_.from_hash = page.next_hash.value_or(0);
  if (!page.next_hash) ++request_.shard;
  return page;
}

}  // namespace farheap::runtime
