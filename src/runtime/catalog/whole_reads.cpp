#include "runtime/catalog/whole_reads.hpp"

#include "base/pause_point.hpp"
#include "farheap/errors.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/pending.hpp"
#include "runtime/interface/space.hpp"
#include "runtime/interface/traces.hpp"

namespace farheap::runtime {
namespace {

Queries& queries_of(const Space& space) { return space.heap().catalog().groups().queries(); }

void feed_existing(const OldValues::Entries& entries, WholeRead::Feed feed) {
  for (const auto& [key, value] : entries) {
    if (value) feed(key, *value);
  }
}

}  // namespace

// Stores are refused until after it has closed, hence the second look.
void check_not_removed(const Space& space) {
  space.check_open();
  if (space.heap().catalog().owning_stores().are_refused(space.id())) {
    throw UsageError("this container has been removed");
  }
  space.check_open();
}

WholeRead::WholeRead(Space& space, bool may_read_again)
    : space_(space), old_values_(std::make_shared<OldValues>(space, may_read_again)) {
  space.check_open();
  space.heap().catalog().unfinished_clears().await(space);
  space.read_between_changes([&] { drop_stamp_ = space.drop_gate().stamp(); });
}

WholeRead::WholeRead(Space& space) : WholeRead(space, /*may_read_again=*/false) {
  while (true) {
    queries_of(space).add({&old_values_, 1});
    save_earlier_writes();
    if (space.drop_gate().is_undropped_since(drop_stamp_)) return;
    const WholeRead again(space, /*may_read_again=*/false);
    old_values_ = again.old_values_;
    drop_stamp_ = again.drop_stamp_;
  }
}

std::array<std::shared_ptr<const WholeRead>, 2> WholeRead::of_both(Space& a, Space& b) {
  WholeRead first(a, /*may_read_again=*/true);
  WholeRead second(b, /*may_read_again=*/true);
  const std::array both{first.old_values_, second.old_values_};
  const std::size_t on_first_heap = &a.heap() == &b.heap() ? 2 : 1;
  queries_of(a).add(std::span(both).first(on_first_heap));
  queries_of(b).add(std::span(both).subspan(on_first_heap));
  first.save_earlier_writes();
  second.save_earlier_writes();
  return {std::make_shared<WholeRead>(first), std::make_shared<WholeRead>(second)};
}

// A group that keeps no old values has made its changes by the time of the first step.
void WholeRead::save_earlier_writes() {
  space_.read_between_changes([] {});
  space_.save_all();
}

void WholeRead::scan(Feed feed) const {
  if (space_.is_wholly_resident()) return scan_resident(feed);
  space_.heap().catalog().collector().stop_pass();  // It does not see these pages.
  for (protocol::ShardIndex shard = 0; shard < space_.heap().shard_count(); ++shard)
    scan_shard(shard, 0, feed);
}

void WholeRead::scan_resident(Feed feed) const {
  for (ObjectScan scan = space_.unowned_handle().scan(); scan.next();) {
    pause_point("query.scanned");
    const std::optional<OldValues::Value> old = old_values_->pass(scan.key());
    check();
    if (!old || *old) feed(scan.key(), old ? std::string_view(**old) : scan.value());
  }
  feed_existing(old_values_->pass_rest(), feed);
  check();
}

void WholeRead::scan_shard(protocol::ShardIndex shard, std::uint64_t from_hash, Feed feed) const {
  for (std::optional<std::uint64_t> from = from_hash; from;) {
    const Pending<client::ScanPage> pending;
    space_.heap().session().scan({space_.id(), shard, *from}, pending.callback());
    const client::ScanPage page = [&] {
      const TracedWait traced(space_, 1);
      return pending.take();
    }();
    pause_point("query.scanned");
    const OldValues::Page hashes{shard, *from, page.next_hash};
    const OldValues::Entries old = old_values_->of(hashes);
    old_values_->pass(hashes);
    check();
    for (const auto& [key, value] : page.objects) {
      if (!old.contains(key)) feed(key, value);
    }
    feed_existing(old, feed);
    from = page.next_hash;
  }
}

void WholeRead::read(std::string_view key, Feed feed) const {
  OldValues::Value value;
  if (const ReadPin pin = space_.read(key, Access::kOnce)) value = pin.bytes();
  if (auto old = old_values_->of(key)) value = *std::move(old);
  if (value) feed(key, *value);
}

void WholeRead::check() const {
  check_not_removed(space_);
  if (!space_.drop_gate().is_undropped_since(drop_stamp_)) {
    throw UsageError("the map was cleared during this query; run the query again");
  }
}

}  // namespace farheap::runtime
