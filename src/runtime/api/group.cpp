#include "farheap/group.hpp"

#include "farheap/detail/outside_group.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/groups/open_group.hpp"
#include "runtime/interface/caller.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap {

constinit std::atomic<bool> detail::any_group_has_run{false};

void detail::require_outside_group_slowly() { runtime::Caller::current().check_outside_group(); }

void detail::require_no_write_guard() {
  const runtime::Caller& caller = runtime::Caller::current();
  if (caller.group() == nullptr) caller.check_may_flush();  // A group lets go of its pins to save.
}

void detail::run_group(runtime::OpenHeap& heap, FunctionRef<void(Group&)> body) {
  if (!any_group_has_run.load(std::memory_order_relaxed)) any_group_has_run = true;
  {
    runtime::OpenGroup open(heap);
    Group group(open);
    open.run([&] { body(group); });
    if (!open.has_held_frees()) return;
  }
  heap.catalog().objects().wait_to_erase_last();
}

std::optional<std::string_view> Group::read_bytes(const ObjectSpace& space, std::string_view key) {
  return open_.read(unwrap(space), key);
}

std::optional<std::span<char>> Group::change_bytes(const ObjectSpace& space, std::string_view key) {
  return open_.change(unwrap(space), key);
}

void Group::put_bytes(const ObjectSpace& space, std::string_view key, std::string_view value) {
  open_.put(unwrap(space), key, value);
}

void Group::create_bytes(const ObjectSpace& space, std::string_view key, std::string_view value) {
  open_.create(unwrap(space), key, value);
}

bool Group::erase_bytes(const ObjectSpace& space, std::string_view key) {
  return open_.prepare_to_erase(unwrap(space), key) && open_.erase(unwrap(space), key);
}

bool Group::peek_bytes(const ObjectSpace& space, std::string_view key,
                       FunctionRef<void(std::string_view)> visit) {
  return open_.peek(unwrap(space), key, visit);
}

void Group::fail_for_nested_write() {
  const auto error =
      std::make_exception_ptr(UsageError("the callback of a group's update has written the object "
                                         "that it is updating; change its argument, "
                                         "or write once the update has returned"));
  open_.fail(error);
  std::rethrow_exception(error);
}

ObjectId Group::make_object(std::string_view bytes) { return open_.make_object(bytes); }

}  // namespace farheap
