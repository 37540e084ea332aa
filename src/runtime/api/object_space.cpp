// The public handle to a space, and its write pin. The two hot calls are in heap/space_pin.cpp.
#include "farheap/object_space.hpp"

#include <utility>

#include "runtime/heap/open_heap.hpp"
#include "runtime/heap/scan.hpp"

namespace farheap {

void WritePin::assign(std::string_view value) { space_->resize(*this, value.size(), value); }

void WritePin::resize(std::size_t size_bytes) {
  space_->resize(*this, size_bytes, view().substr(0, size_bytes));
}

void WritePin::erase() { space_->erase(*this); }

void WritePin::save_first() {
  space_->wait_for_outbox();
  space_->save_first(*this);
}

void WritePin::erase_last() { space_->erase_last(*this); }

void WritePin::release() noexcept { space_->end_write(*this); }

void ObjectSpace::put(std::string_view key, std::string_view value, Access access) const {
  space_->overwrite(key, value, access);
}

bool ObjectSpace::insert(std::string_view key, std::string_view value) const {
  return space_->assign_if(/*exists=*/false, key, value);
}

bool ObjectSpace::replace(std::string_view key, std::string_view value) const {
  return space_->assign_if(/*exists=*/true, key, value);
}

void ObjectSpace::erase(std::string_view key) const {
  space_->overwrite(key, std::nullopt, Access::kOnce).erase();
}

void ObjectSpace::put_first(std::string_view key, std::string_view value, Access access) const {
  space_->check_open();
  space_->wait_for_outbox();
  WritePin pin = space_->overwrite(key, value, access);
  space_->save_first(pin);
}

void ObjectSpace::erase_last(std::string_view key) const {
  space_->heap().barrier().pace_erasures(*space_);
  space_->overwrite(key, std::nullopt, Access::kOnce).erase_last();
}

std::uint64_t ObjectSpace::prefetch(std::span<const std::string_view> keys, Access access) const {
  space_->watch().stop(keys.size());
  return space_->prefetch(keys, access);
}

bool ObjectSpace::is_local(std::string_view key) const { return space_->is_local(key); }

void ObjectSpace::evict(std::string_view key) const { space_->evict(key); }

std::uint64_t ObjectSpace::count() const { return space_->count(); }

ObjectScan ObjectSpace::scan(bool keys_only) const {
  return ObjectScan(std::make_unique<runtime::Scan>(*space_, keys_only, space_));
}

void ObjectSpace::clear() const { space_->clear(); }

std::uint64_t ObjectSpace::new_id() const {
  space_->check_open();
  return space_->heap().catalog().new_id();
}

ObjectSpace ObjectSpace::make_temporary() const {
  return space_->heap().catalog().make_temporary();
}

std::size_t ObjectSpace::local_budget_bytes() const {
  return space_->heap().engine().store().arena.limit_bytes();
}

std::shared_ptr<void> ObjectSpace::reserve_local(std::size_t bytes) const {
  runtime::OpenHeap& heap = space_->heap();
  using Held = std::pair<std::shared_ptr<runtime::OpenHeap>, std::shared_ptr<void>>;
  return std::make_shared<Held>(heap.shared_from_this(),
                                heap.engine().reserve(bytes, heap.timeout()));
}

std::chrono::nanoseconds ObjectSpace::round_trip() const {
  return space_->heap().fetcher().reader().round_trip();
}

std::shared_ptr<SpaceAttachment> ObjectSpace::attachment(
    FunctionRef<std::shared_ptr<SpaceAttachment>()> make) const {
  return space_->attachment(make);
}

ObjectScan::ObjectScan(std::unique_ptr<runtime::Scan> scan) : scan_(std::move(scan)) {}
ObjectScan::ObjectScan(ObjectScan&& other) noexcept = default;
ObjectScan& ObjectScan::operator=(ObjectScan&& other) noexcept = default;
ObjectScan::~ObjectScan() = default;

bool ObjectScan::next() { return scan_->next(); }
std::string_view ObjectScan::key() const { return scan_->key(); }
std::string_view ObjectScan::value() const { return scan_->value(); }

}  // namespace farheap
