// The public handle to a space. The two hot calls are in heap/space_pin.cpp.
#include "farheap/object_space.hpp"

#include <utility>

#include "base/fork.hpp"
#include "farheap/detail/steps.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/catalog/lost_keys.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/scan.hpp"

namespace farheap {
namespace {

runtime::CoreHeap& open_heap_of(const ObjectSpace& handle) {
  unwrap(handle).check_open();
  return runtime::core_of(handle).heap();
}

runtime::CoreSpace& whole_in_turn(const ObjectSpace& handle) {
  runtime::DroppedWrites::await({.space = &unwrap(handle)});
  return runtime::core_of(handle);
}

}  // namespace

void detail::throw_partly_done(const Error& cause, std::size_t steps) {
  throw PartlyDone(
      std::string(cause.what()) + "; the call has made some of its changes, and they stay", steps);
}

void detail::throw_empty_handle() {
  throw UsageError(
      "this farheap handle or guard is empty: it was default-constructed, moved from or reset, or "
      "its object does not exist");
}

void ObjectSpace::put(std::string_view key, std::string_view value, Access access) const {
  runtime::core_in_turn(*this, key).overwrite(key, value, access);
}

std::optional<WritePin> ObjectSpace::write_if_local(std::string_view key) const {
  if (runtime::DroppedWrites::precede({.space = &unwrap(*this), .key = key})) return std::nullopt;
  return runtime::core_of(*this).write_if_local(key);
}

bool ObjectSpace::insert(std::string_view key, std::string_view value) const {
  return runtime::core_in_turn(*this, key).assign_if(/*exists=*/false, key, value);
}

bool ObjectSpace::replace(std::string_view key, std::string_view value) const {
  return runtime::core_in_turn(*this, key).assign_if(/*exists=*/true, key, value);
}

void ObjectSpace::erase(std::string_view key) const {
  runtime::core_in_turn(*this, key).overwrite(key, std::nullopt, Access::kOnce).erase();
}

void ObjectSpace::put_first(std::string_view key, std::string_view value, Access access) const {
  runtime::core_of(*this).check_open();
  runtime::core_of(*this).wait_for_outbox();
  WritePin pin = runtime::core_in_turn(*this, key).overwrite(key, value, access);
  runtime::core_of(*this).save_first(pin);
}

void ObjectSpace::erase_last(std::string_view key) const {
  runtime::core_of(*this).check_open();
  runtime::core_of(*this).wait_to_erase_last();
  runtime::core_in_turn(*this, key).overwrite(key, std::nullopt, Access::kOnce).erase_last();
}

std::uint64_t ObjectSpace::prefetch(std::span<const std::string_view> keys, Access access) const {
  runtime::core_of(*this).watch().stop(keys.size());
  return runtime::core_of(*this).prefetch(keys, access);
}

bool ObjectSpace::is_local(std::string_view key) const {
  return runtime::core_of(*this).is_local(key);
}

void ObjectSpace::evict(std::string_view key) const {
  runtime::core_in_turn(*this, key).evict(key);
}

std::uint64_t ObjectSpace::count() const {
  const std::uint64_t objects = whole_in_turn(*this).count();
  unwrap(*this).check_open();  // It may have been emptied meanwhile, since it is ending.
  return objects;
}

bool ObjectSpace::empty() const {
  const bool is_empty = whole_in_turn(*this).is_empty();
  unwrap(*this).check_open();
  return is_empty;
}

ObjectScan ObjectSpace::scan(bool keys_only) const {
  return ObjectScan(std::make_unique<runtime::Scan>(whole_in_turn(*this), keys_only, space_));
}

void ObjectSpace::clear() const { whole_in_turn(*this).clear(); }

std::uint64_t ObjectSpace::new_id() const {
  runtime::Catalog& catalog = open_heap_of(*this).catalog();
  return runtime::first_sound_id(runtime::core_of(*this), [&] { return catalog.new_id(); });
}

ObjectSpace ObjectSpace::make_temporary() const {
  return open_heap_of(*this).catalog().make_temporary();
}

std::size_t ObjectSpace::local_budget_bytes() const {
  return open_heap_of(*this).budget().limit_bytes();
}

std::shared_ptr<void> ObjectSpace::reserve_local(std::size_t bytes) const {
  runtime::CoreHeap& heap = open_heap_of(*this);
  using Held = std::pair<std::shared_ptr<runtime::CoreHeap>, std::shared_ptr<void>>;
  return make_shared_in_process<Held>(heap.shared(), heap.engine().reserve(bytes, heap.timeout()));
}

SpaceAttachment::SpaceAttachment(const ObjectSpace& space)
    : space_(unwrap(space).unowned_handle()) {}

std::shared_ptr<SpaceAttachment> ObjectSpace::attachment(
    FunctionRef<std::shared_ptr<SpaceAttachment>()> make) const {
  // Nothing tells when the program's own container has changes that only its attachment knows of.
  open_heap_of(*this).barrier().plain_writes().lose_track();
  return runtime::core_of(*this).attachment(make);
}

ObjectScan::ObjectScan(std::unique_ptr<runtime::Scan> scan) : scan_(std::move(scan)) {}
ObjectScan::ObjectScan(ObjectScan&& other) noexcept = default;
ObjectScan& ObjectScan::operator=(ObjectScan&& other) noexcept = default;
ObjectScan::~ObjectScan() = default;

runtime::Scan& ObjectScan::scan() const {
  if (!scan_) detail::throw_empty_handle();
  return *scan_;
}

bool ObjectScan::next() { return scan().next(); }
std::string_view ObjectScan::key() const { return scan().key(); }
std::string_view ObjectScan::value() const { return scan().value(); }
bool ObjectScan::still_exists() const { return scan().still_exists(); }
bool ObjectScan::confirm(std::string_view value) { return scan().confirm(value); }

}  // namespace farheap
