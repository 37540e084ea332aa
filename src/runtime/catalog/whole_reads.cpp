#include "runtime/catalog/whole_reads.hpp"

#include <algorithm>
#include <chrono>

#include "base/pause_point.hpp"
#include "farheap/errors.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/space.hpp"

namespace farheap::runtime {
namespace {

// It is bounded, since the group's body may be waiting for the reader.
constexpr Duration kLongestGivingWay = std::chrono::seconds(1);

}  // namespace

// Stores are refused until after it has closed, hence the second look.
void check_not_removed(const Space& space) {
  space.check_open();
  if (space.heap().catalog().owning_stores().are_refused(space.id())) {
    throw UsageError("this container has been removed");
  }
  space.check_open();
}

WholeReads::Read::Read(Space& space) : all_(space.heap().catalog().whole_reads()), space_(space) {
  wait_no_later_than(Clock::now() + kLongestGivingWay,
                     [&] { return !all_.should_give_way(space, reader_); });
  {
    const std::scoped_lock lock(all_.mutex_);
    all_.reads_.push_back(this);
    all_.has_any_ = true;
  }
  do {
    // After this, the groups that were admitted before have ended.
    space.read_between_changes([&] { drop_stamp_ = space.drop_gate().stamp(); });
    space.save_all();
  } while (is_spoiled_.exchange(false) || !space.drop_gate().is_undropped_since(drop_stamp_));
}

void WholeReads::Read::check() const {
  check_not_removed(space_);
  if (!space_.drop_gate().is_undropped_since(drop_stamp_)) {
    throw UsageError("the map was cleared during this query; run the query again");
  }
  if (!is_spoiled_) return;
  throw UsageError(
      "a group changed the map during this query, and could not wait because its caller holds a "
      "write guard; run the query again, or release that guard before the group");
}

void WholeReads::Read::End::operator()() const {
  WholeReads& all = read->all_;
  const std::scoped_lock lock(all.mutex_);
  std::erase(all.reads_, read);
  all.has_any_ = !all.reads_.empty();
}

WholeReads::Turn::Turn(Space& space) : all_(space.heap().catalog().whole_reads()), space_(space) {
  space.count_references(1);
  const std::scoped_lock lock(all_.mutex_);
  all_.awaited_.push_back(&space);
}

void WholeReads::Turn::await() const {
  pause_point("group.awaiting_query");
  const Caller& caller = Caller::current();
  space_.heap().wait_for_pool([&] { return all_.admits_group(space_, caller, /*can_wait=*/true); });
}

void WholeReads::Turn::End::operator()() const {
  const std::scoped_lock lock(turn->all_.mutex_);
  std::vector<const Space*>& awaited = turn->all_.awaited_;
  if (const auto own = std::ranges::find(awaited, &turn->space_); own != awaited.end())
    awaited.erase(own);
  turn->space_.count_references(-1);
}

bool WholeReads::admits_group_slowly(const Space& space, const Caller& caller, bool can_wait) {
  const std::scoped_lock lock(mutex_);
  for (Read* read : reads_) {
    if (&read->space_ != &space || &read->reader_ == &caller) continue;
    if (can_wait) return false;
    read->is_spoiled_ = true;
  }
  return true;
}

bool WholeReads::should_give_way(const Space& space, const Caller& caller) {
  const std::scoped_lock lock(mutex_);
  return std::ranges::count(awaited_, &space) > 0 && caller.write_pins() == 0 &&
         std::ranges::none_of(reads_, [&](const Read* read) { return &read->reader_ == &caller; });
}

}  // namespace farheap::runtime
